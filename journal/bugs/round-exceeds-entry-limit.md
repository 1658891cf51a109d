# A round larger than a Raft entry failed on every retry

**Found by** a model tester of the node.

**How it showed.** A member's upload of 2 KB deleted 35 protected values of 1 MB, and its sync never ended. Removing a device
for which five held actions of 7 MB waited always returned 503. Concurrent large writes got the same 503.

**Cause.** A round bounded only its uploaded bytes. Consensus rejected the entry above 32 MiB, the host restarted, and the
authority built the same round again.

**Fix.** The overlay counts the round's bytes. From 4 MiB on, a round takes no further message, marker, held or deferred action
or stored prefix. The largest single step then still fits an entry. If messages fill a round before its held actions, the next
round takes no message, so neither starves. [Markers](forbidden-deletes-break-sync.md) span rounds.

Two steps had no bound of their own: marking the service's contested actions (1,100 with results of 16 KB gave 17.7 MB), and
applying the reported writes of lost commits after a restore. They stop when the round is full, and the next rounds continue
them before any message or decision.

**Tests.** `markers_of_one_transaction_may_exceed_an_entry`, `concurrent_requests_may_exceed_an_entry`,
`new_leader_continues_to_mark_the_actions_that_one_write_contests` and
`writes_of_large_lost_commits_take_several_rounds_and_precede_the_next_decision` failed before the fix.

**Cost.** More rounds for more than 4 MiB, and two more lookups when a household becomes active. The private item
`\0contested` is new, and an older leader ignores it. A plain read between the rounds that follow a restore hold may lack the
writes of some lost commits, as a read during the hold does.
