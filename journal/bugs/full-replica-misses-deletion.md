# A replica that a household had filled never applied its deletion

- **Found by:** a model tester of the cloud node.
- **How it showed:** A node with a smaller disk caught up until 0 bytes were free. After `household delete` it kept the
  files and never rejoined.
- **Cause:** A follower took entries with no regard to its free space. Once a write had failed it took neither entries
  nor snapshots, and files were deleted only after a checkpoint, which needs space.
- **Fix:** A follower leaves a quarter of the reserve while the other voters have a quorum, and a leader in that state
  hands over. The leader offers such a follower a snapshot every 10 s. The follower frees the files of the households
  that were deleted before it, and refuses it if it does not fit then. (It also deleted live households at first, which
  [lost data](paused-replicas-discard-their-copies.md).) A checkpoint that fails on a full
  disk deletes the files of the removed households.
- **Test:** `replica_takes_no_more_than_its_disk_holds_and_catches_up_once_it_has_room` and
  `replica_that_can_write_no_entry_takes_a_snapshot_that_fits` in the consensus simulation, and
  `full_replica_refuses_a_larger_snapshot_and_takes_one_without_the_deleted_household` and
  `deletion_of_a_household_frees_a_disk_that_has_no_room_for_a_checkpoint` in the storage tests. Each failed before the
  fix.
- **Cost:** A replica stops following up to 256 MiB earlier, and needs a snapshot to rejoin after 10 s of that. No
  message has a new form: a refusal is a reply with the largest offset, which a sender of the previous release lets time
  out.
- **Also run:** The script passes. A node that the previous release had filled rejoined after the upgrade, with the
  deletion before or after that. A node with only 12 MiB free beside a foreign file refused other shards that did not
  fit above its limit, and rejoined once that file was removed.
