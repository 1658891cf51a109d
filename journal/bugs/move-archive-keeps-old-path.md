# `move-archive` to another path of the same directory kept the old path

- **Found by:** a model tester of backups.
- **How it showed:** The command exited 0, and the archive stopped when the old path was removed.
- **Cause:** `start_backup` continued the archive under any name of its location.
- **Fix:** A move to another name starts a new archive there, as any move does.
- **Test:** `archive_moves_to_another_name_of_its_directory`.
- **Cost:** Each shard has no archive until its incremental upload is complete.
