# The staging files of a killed node stayed in a backup directory

- **Found by:** a model review of the archive.
- **How it showed:** No prune deleted them, so they could keep a deleted value beyond 37 days.
- **Cause:** A listing omits them.
- **Fix:** A prune deletes those that are older than a day and have the name of an object.
- **Test:** `a_prune_deletes_only_the_staging_files_that_no_process_writes` failed before the fix.
- **Cost:** A prune lists every directory of the location once more.
