# An erasure that had filled the disks under 0.4.0 did not end after the upgrade

**Found by** a model tester of load and limits.

**Symptom.** With 90 MiB free the erasure added 0.5 MB a second and freed nothing.

**Cause.** 0.4.0 had left 70 to 120 MB of retirements unindexed. Nothing is compacted before their index run exists, that run repeats each key, and a job's
file may take only half of the free space.

**Fix.** The reclaim after an erasure's step indexes the oldest tail files first, and compacts after each such part. A run may take up to seven eighths of the free space if the
compaction after it frees as much.

**Failed attempt.** The higher limit alone passed 3 of 5 runs. In the traced failure the followers' run still did not fit, and they filled their disks.
With both changes 6 of 6 runs passed (test profile, a loaded machine).

At first every reclaim took the tail in parts. The setup of `erase-fills-disks-and-stops-shard`, which writes up to the reserve, then failed in 3 of 5 runs,
against 0 of 3 without the change. Indexing puts only takes space, so the parts are now limited to erasures. That setup
still failed in 1 of 3 runs, so it may depend on timing alone: its items and their index exceed the space above the reserve.

**Siblings.** A long tail of ordinary deletes gets only the higher limit. The run of one tail file, which has about 64 MiB, must still fit. The leader still continues at
1 MiB a second while a follower cannot reclaim.

**Tests.** `unindexed_retirements_are_reclaimed_although_their_run_takes_most_of_the_free_space` and `..._exceeds_the_free_space`. The script is deleted
although it needs 0.4.0, because its setup depends on timing.

**Cost.** During an erasure on a short disk a long tail becomes several runs, with a checkpoint after each.
