# A forked worker kept the store of a killed program locked

**Found by** a model tester of clients.

**Symptom.** A Python program with a `ProcessPoolExecutor` was killed. Every later open failed with `locked` while the orphaned worker lived.

**Cause.** A `flock` belongs to the open file description, which the worker shared. Only a close unlocked it explicitly.

**Fix.** The store's lock and the rollback guard's use one `LockFile`. A fork handler replaces its descriptor in the child with a read-only
`/dev/null`. A child that drops an inherited store therefore no longer unlocks its parent's either.

**Rejected.** POSIX record locks, which a child does not inherit. They do not exclude fd4c218, and end when any descriptor of the file
closes, as in a backup by the same process.

**Test.** `a_forked_child_does_not_keep_the_lock_of_its_killed_parent` failed without the handler.

**Cost.** A fork waits for a running `open` of such a file. A Rust program cannot commit to a store that it opened before a fork, which
SQLite forbids too.
