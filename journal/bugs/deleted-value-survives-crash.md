# A crash just after an erase left the deleted value on disk

- **Found by:** a model tester of the cloud node.
- **How it showed:** After a SIGKILL between the checkpoint of an erase and the deletion of the replaced files, an idle
  household kept the value for 30 days and more.
- **Cause:** The queue of deletions is only in memory, and a start deleted unnamed directories but no unnamed files.
- **Fix:** After a start, the maintenance thread first deletes every household file that the catalog does not name. That
  needs no checkpoint and no free space.
- **Test:** `start_deletes_the_files_that_a_crash_during_an_erasure_has_left` in the storage tests crashes at each step
  of an erase. It failed before the fix.
- **Cost:** Each start lists every directory and reads every manifest, in the background.
