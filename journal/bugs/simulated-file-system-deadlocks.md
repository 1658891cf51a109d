# The simulator deadlocked on a quarantined WAL

- **Found by:** a model that audited the tests.
- **How it showed:** One thread of a run of seeds 600 to 3599 never ended. Its stack was in `remove_old_quarantine`.
- **Cause:** `MemoryFileSystem::get_modified_time` locked its mutex twice if the path existed. The real file system is not affected.
- **Fix:** It locks once.
- **Test:** `modified_time_of_an_existing_file_is_the_current_time` hangs without the fix.
