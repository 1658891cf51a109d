# A copy of a store flagged a commit for an unrelated key

**Found by** a model tester of regressions.

**Symptom.** A device continued from a copy that preceded a commit. A concurrent write to any key made that commit `unverifiable`.

**Cause.** The copy is a new holder, and read only its own guard's log of submissions. Without reads it watched every key.

**Fix.** It watches the reads that a related guard has logged for the same content. Such a watch stays `unverifiable`, because the original may still write.

**Siblings.** A store whose guard was replaced or moved. Reads under an erasure are not copied, so every key is watched then.

**Test.** `copy_watches_only_the_reads_that_the_guard_of_its_original_has_logged`.
