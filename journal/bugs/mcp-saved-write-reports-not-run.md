# MCP reported that a saved write had not run

**Found by** a model tester of clients.

**Symptom.** While a daemon's memory budget was in use, `remember` saved a large value and answered "this one did not run". The retry
conflicted with that write.

**Cause.** The tool returned the error of the reads that follow the write, and did not record the write as the model's own.

**Fix.** A failure of those reads postpones the renewal to the start of the next write or action, which fails unsaved if it must.
`conflict` is then `null`. `submit_action` had the same mistake. `device/list` and `budget/list` no longer wait for a page's memory.

**Test.** `a_saved_write_succeeds_although_the_daemon_has_no_memory_for_its_read` failed without the fix.

**Cost.** None.
