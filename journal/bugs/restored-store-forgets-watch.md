# A restored store did not watch a commit that was not resubmitted

**Found by** a model tester of the core.

**Symptom.** A concurrent write under the commit's reads did not set `contested`.

**Cause.** Only the store had the reads.

**Fix.** The guard file logs each submission with its exact reads, outside the quota. After its first sync a restored or repaired store watches
those that have committed, and the others when they do. Storing them as items failed.

**Test.** The four tests of watches in `restores/lost_submissions.rs` failed before the fix. The script passed, and now deletes the guard.

**Cost.** One unsynced append for each such action, and up to 8 MiB in the guard file. The log keeps its last 4 MiB, and is not written with
less than 32 MiB free, or by a guard that a platform implements without it.

This is the state at 0.3.0. The manual and the [known issues](../../README.md#known-issues) have the limits that remain.
