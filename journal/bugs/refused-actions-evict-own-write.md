# Refused actions evicted the record of a caller's live write

**Found by** a model tester of [the new basis](../write-basis.md).

**Symptom.** After 16 refused actions on a key, a lone script's put conflicted with its committed one.

**Cause.** A bucket keeps 16 actions, and dropped the oldest.

**Fix.** If that action has written a live put, the put's entry replaces it.

**Siblings.** Commands, sessions, named callers and handles share the buckets.

**Test.** `put_supersedes_the_write_of_its_callers_action_after_any_number_of_refused_ones`. The tester's script failed before the fix.
