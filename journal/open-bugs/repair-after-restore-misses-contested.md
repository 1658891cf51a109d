# `backup/repair-after-restore-misses-contested`

Found by a model tester of recent fixes. Rank 2. Also in 72a7d44c.

**Promise.** ACT-19, docs/contracts.md: `contested` becomes true for a write under the reads whose author had not seen the commit. DEV-1.

**Trigger and result.** One restore loses a laptop's commit. A phone that never saw it uploads a write under its reads. The laptop has one
damaged page of an unrelated, archived value, and its next sync repairs it without loss and reports the commit. The laptop shows the write, and `contested` stays false.

**Cause (from the code).** The repair downloads the restored log and only then calls `rewind(fork)` (`start_reupload`, store/integrity/lost_log.rs). So
`Rewind::versions` includes the restored log's new writes, and `take_contested` (action/contested.rs) drops them as already checked.
