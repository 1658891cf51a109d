# A restore accepted the location from before `move-archive`

- **Found by:** a model tester of the backup fixes.
- **How it showed:** The restore of a cluster, a shard or a household exited 0, and lacked what the new location had archived.
- **Cause:** A stopped archive was not compared. A copy from before a restore and a move shared no owner with the new location,
  and so passed for another cluster's. A cluster directory from before the move knew only the old location.
- **Fix:** A stopped archive is compared too, and a copy must have the original's stop. Locations are also related by a common
  household. The old location names the next one in `successors/<archive>`, and the comparison follows those names.
- **Tests:** `restores_refuse_the_location_before_a_move`, `restore_refuses_a_copy_from_before_a_restore_and_a_move` and
  `restore_refuses_a_stopped_archive_that_has_a_successor_and_accepts_a_second_location`.
- **Cost:** One new object for each move, which fd4c218 ignores. While the new location exists, a cluster restore from the old one
  needs `--allow-gaps`, even without a later write. A new archive waits up to 4 s for a stopped one's silent location.
