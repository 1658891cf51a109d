# After a purge every new key of a named caller was a conflict

**Found by** a model tester of sync.

**Symptom.** Each had a delete beside it.

**Cause.** A key that the caller had never read counted as read at position 0.

**Fix.** Such a write supersedes the caller's own versions, at the device's position.

**Siblings.** New keys under an erased prefix had the same conflict.

**Test.** `new_key_of_a_named_caller_is_no_conflict_after_a_purge_or_an_erasure`.

**Cost.** If the daemon has forgotten a caller's read, and the item was since erased or purged, its put is a new item without a flag.
