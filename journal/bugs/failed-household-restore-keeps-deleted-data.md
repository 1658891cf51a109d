# A failed household restore left the deleted household's data on every node

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After the failure, `household delete` exited 0, and 8.4 MB stayed on each node.
- **Cause:** The hidden, partial household counted as deleted, so the deletion proposed nothing.
- **Fix:** It proposes the deletion again while a partial restore exists.
- **Test:** `deletion_removes_what_a_failed_household_restore_left` in the `server` tests failed before the fix. The
  script passes.
