# A compaction filled every disk and stopped the cluster

- **Found by:** a model tester of the cloud node.
- **How it showed:** A household that had reached the disk reserve deleted half of its items. All three disks then had 0
  bytes free, and a restart did not help.
- **Cause:** A job wrote all of its output before it deleted any input. The output of a failed job was deleted only
  after a checkpoint, which needs space.
- **Fix:** A compaction runs in steps of an eighth of the free space, counted over all households, with a checkpoint
  between them. No file takes more than half of the free space, and a failed step deletes its output at once. An
  unfinished compaction makes the household due for an erase, which survives a restart. A start deletes what an earlier
  release has left. The scrub closes its files while it pauses, and a reader of the current manifest delays no deletion,
  because both kept replaced files on the disk.
- **Test:** `compaction_and_erasure_of_more_than_the_free_space_complete` and
  `compaction_without_room_leaves_the_free_space_and_resumes_later` in the storage tests failed before the fix. The
  script passes.
- **Cost:** More checkpoints on a nearly full disk, where a snapshot that keeps replaced files also postpones
  compaction.
- **Also run:** A cluster that the previous release had filled wrote again after a rolling upgrade, with 150 of 256
  MiB free.
