# A library subscription got no reset after its store was restored

**Found by** a model tester of clients.

**Symptom.** The subscriber kept a value that the store had lost.

**Cause.** `read_changes` checked the token's cursor, but not its unpositioned writes.

**Fix.** It calls `has_seen`, as the daemon's change feed does.

**Test.** `changes_are_reset_if_the_store_lacks_a_write_that_the_token_covers` failed before the fix.
