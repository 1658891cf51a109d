# A repeated restore demanded the lost archive, and then stopped its own

- **Found by:** a model tester of backups. It was a regression of [an earlier fix](repeated-restore-skips-comparison.md).
- **How it showed:** A restore from the second location ended after shard 0 while the archive was unmounted. Its repetition was refused,
  and after `--allow-gaps` every household counted as a snapshot.
- **Cause:** With shard 0's new manifest the location no longer counted as a second one, and an accepted gap stops the running archive.
- **Fix:** If that archive is the unfinished restore's own, a location that does not open is no gap, and a gap does not stop it.
- **Test:** `repeated_restore_needs_no_archive_and_does_not_stop_its_own` failed with the previous program. The tester's script passes.
- **Cost:** None.
