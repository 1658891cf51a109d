# The webhook drain test terminates the wrong node

- **Found by** a model that ran the tests under load. `terminated_leader_records_the_outcome_of_its_running_webhook` failed
  in 1 of 19 runs: the terminated node did not wait for the webhook.
- **Reproduction.** It failed in 1 of 112 runs with 16 at once on 2 cores, and in none of 586 with 32 at once on 32 cores.
- **Cause.** The test was wrong. It looked up the leader after the webhook had arrived. In the failed run's logs, node 1 lost
  the leadership 43 ms after the webhook arrived, and the test terminated node 2, which had no webhook to wait for.
- **Fix.** The test terminates the node that has the connection to the receiver, with the same assertions. If that node was
  not the leader, the assertions still apply, and the test repeats on a new cluster, so that a pass includes a leader.
- **Test.** With a temporary `cluster prefer-leaders` after the webhook's arrival, terminating the leader failed at the same
  assertion in 8 of 8 runs, and terminating the sender passed 37 of 37. With 16 at once on 2 cores, the fixed test passed
  382 of 382 runs, of which 2 had such a leader change.
