# After a cloud restore, a forgotten effect stayed pending

**Found by.** A model's reading of the code, as a lead. The test reproduced it.

**Symptom.** A store was rolled back past the start of a `local` effect, and a peer had its record. After a cloud restore the
effect never became `unknown`.

**Cause.** The store's `audited_position` belonged to the lost log, and the record came back at a lower position.

**Fix.** The first step after a rewind lowers that position to the fork.

**Test.** `effect_that_a_rollback_made_the_store_forget_is_unknown_in_a_shorter_log`, which failed without the fix.

**Cost.** One more document write for each rewind.
