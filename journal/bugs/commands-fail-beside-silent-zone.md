# Admin commands give up after two unresponsive nodes

- **Found by** a model tester of the operator's tools.
- **Symptom.** With two of six nodes paused, `pause-outbox` sometimes exited 1, although every group had a leader.
- **Cause.** Two attempts of 10 s used up the retry timeout of 20 s before a third node was tried.
- **Fix.** Until every node has been tried, an attempt without a response does not count against that timeout.
- **Test.** `unresponsive_node_does_not_use_up_the_retry_timeout` failed without the fix.
- **Cost.** If no node responds, a command fails after up to 10 s for each node.
