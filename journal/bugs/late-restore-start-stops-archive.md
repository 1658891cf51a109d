# A paused copy of a restore's or a move's first request replaced the running archive

**Found by** a model tester of the operator's procedures.

**How it showed.** A host froze inside the first request of `cluster restore`, which finished through another node. When the host resumed, the cluster was restoring again and archived nothing. A webhook was sent twice after the next restore.

**Cause.** The handler acted on the archive setting that it had read before the pause. Both copies were one command, so the cluster map accepted both.

**Fix.** Each write depends on what its step has read.
- A new archive replaces only the archive that the request saw. Otherwise the status is 503.
- `stop-archive` stops the archive that its command's commit saw.
- A shard restore changes the archive setting by compare-and-set, and keeps a `resume-outbox` or an escrow directive that was committed while it read the location.
- `--keep` counts from the command's own backup, in the prune's one listing.

**Tests.** `paused_steps.rs` pauses a restore, a move and a recovery of the settings at a FIFO. No test pauses `stop-archive`, the prune or the correction of the archive setting.

**Cost.** One more read of the cluster map in a repeated restore, and for each shard in a shard restore.
