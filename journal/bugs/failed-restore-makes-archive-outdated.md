# A failed restore from a second location made the archive pass for outdated

- **Found by:** a model tester of backups.
- **How it showed:** The restore from the intact archive was refused as an outdated copy of the older, damaged location.
- **Cause:** The failed restore had started an archive there, and replaced the cluster directory's record.
- **Fix:** The comparison ignores a restore whose cluster has archived no change. The record keeps the earlier archives until
  the restore has finished, so a copy is still compared with those.
- **Test:** `failed_restore_from_a_second_location_neither_outdates_nor_hides_the_archive`.
- **Cost:** `archive.json` and `known_archive` have an optional `previous`.
