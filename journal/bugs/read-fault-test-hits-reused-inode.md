# A test's read fault hit a new file

- **Found by:** a CI run, in which `an_unreadable_identity_file_is_written_again_and_prevents_no_rebuild` failed once.
- **How it showed:** The setup of its second case got `EIO`.
- **Cause:** The injected fault names an inode and outlived the first case. A file of the next store reused that inode.
- **Fix:** `create_killed_store` clears the fault. No assertion changed.
