# An MCP server kept a copy of all reads for each action

**Found by** a model tester of the service and the clients.

**Symptom.** With 2,000 reads, each action added 0.4 MiB. Beyond 10,000 reads, the error named no remedy.

**Cause.** A retry must have the reads of its first submission, so each attachment copied them.

**Fix.** An attachment has the number of a snapshot. Each read is stored once, with the range of the snapshots that have it. The error tells the model to recall a prefix.

**Test.** `snapshots_share_their_unchanged_reads_and_keep_the_replaced_ones`.
