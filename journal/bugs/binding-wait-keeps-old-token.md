# The bindings' `wait_for_changes` kept its old token at a timeout

**Found by** a model tester of clients, in the code.

**Symptom.** The token of a prefix without changes never advanced. By the code, a purge then resets the watch.

**Cause.** A timeout returned the caller's token.

**Fix.** It returns the token of a last read of the changes.

**Test.** `test_wait_that_times_out_advances_its_token` failed before the fix.
