# After a daemon restart, a caller's put conflicted with the write of its own action

**Found by** a model tester of the clients' fixes. The fix of `second-put-overwrites-unseen-write` caused it, and had wrongly
accepted it as a cost.

**Symptom.** A named caller's action wrote a key, the daemon restarted, and that caller's put left the key in conflict.

**Cause.** The stored authorship covered puts, deletes and imports, but not actions and reports.

**Fix.** It covers every local write of a user's key, and the request ids of a caller's last 8 actions that write each key.

**Test.** `a_caller_that_the_daemon_has_forgotten_supersedes_only_its_own_writes` failed with its action case before the fix.
Its report case was added with the fix.

**Cost.** A named caller's action updates one more row for each write.
