# A failed guard write reported a saved commit as a plain I/O error

**Found by:** a model tester of the core, by reading. A model auditor reproduced it.

**Symptom:** With a guard that could not be written, a submission returned only the guard's error, although the store had the commit and
its debit. A caller that then chose a new request id would spend twice.

**Cause:** A step commits to the store before it writes the guard.

**Fix:** The error says that the request is saved and must be repeated with its request id. The call cannot succeed instead: a restore could
undo a commit that the guard lacks. As after a crash or a timeout, the repetition returns the one commit, no effect has run, and no other
action commits meanwhile.

**Test:** `failed_guard_write_names_the_saved_step_and_its_retry_commits_once` in `crates/homestate/tests/actions/guard_failures.rs`.
Only its check of the message failed before.
