# One failed read made a store unusable offline

**Found by** a model tester of the repair's fixes.

**Symptom.** After one EIO during an open, every call failed as damaged until the next sync.

**Cause.** SQLite reports EIO as corruption, and the open rebuilt after any corruption. An unreadable lock file counted as missing.

**Fix.** The VFS records the failed read, and the open [confirms it](transient-read-error-discards-writes.md) first. A read of the
lock file is repeated, and then fails the open unless the copy has the witness.

**Test.** `a_database_that_cannot_be_read_for_a_while_is_not_replaced` covers the open. Only the tester's script covers a failure
inside SQLite.
