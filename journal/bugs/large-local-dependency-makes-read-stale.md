# A local dependency's overwrite of over 64 unsent values made a read stale

**Found by:** a model tester of the gate.

**Symptom:** The dependent was refused after a compaction, although its read had seen all of them.

**Cause:** The fix of `compaction-hides-change-from-dependent` gave an omitted version without a position the greatest one.

**Fix:** A version vector covers those versions, and is compared with the reader's.

**Siblings:** The receipt of `writes_on_success` has the same type.

**Test:** `local_dependency_may_overwrite_any_number_of_unsent_values_that_the_reader_has_seen`.
