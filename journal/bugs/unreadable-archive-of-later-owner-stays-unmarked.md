# An unreachable archive with a later owner never got the record of a restore

- **Found by:** a model tester of backups.
- **How it showed:** A cluster was restored from its archive, and later from its second location while the archive was unmounted. With an
  old cluster directory, the next restore from the archive listed no gap, and lacked confirmed writes.
- **Cause:** The retry wrote the record only for the owner of the second location.
- **Fix:** It writes it for any related owner whose archive began before the restore.
- **Test:** The new case of `restore_is_recorded_at_an_archive_that_returns` failed with the previous program. The tester's script passes.
- **Cost:** None.
