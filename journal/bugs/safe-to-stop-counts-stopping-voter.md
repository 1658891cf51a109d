# `safe-to-stop` said yes while another voter was stopping

**Found by** a model tester of nodes.

**How it showed.** During one node's shutdown delay after SIGTERM, the other two voters were safe to stop.

**Cause.** The stopping node reported its replicas as usual.

**Fix.** From SIGTERM on, its report has its followers as learners, and its leaders without their own vote. The report's format is unchanged.

**Test.** `no_node_is_safe_to_stop_during_the_shutdown_delay_of_another_voter` failed without the fix.

**Cost.** The status shows a shard as degraded or stalled from the signal on, and not only from the exit.
