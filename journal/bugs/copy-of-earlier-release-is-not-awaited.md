# `fresh_from` did not await a copy that first synchronized under an earlier release

**Found by.** The model that fixed [fresh-from-satisfied-by-old-store](fresh-from-satisfied-by-old-store.md), as a remainder.

**Symptom.** Either store answered for the device alone.

**Cause.** Only a copy's first sync wrote the record through which the stores find each other.

**Fix.** Each store of an earlier release writes `\0upgraded-store/` at its first sync. A store that finds two for its device
writes its record, and the other follows at its next sync.

**Test.** `fresh_from_awaits_a_copy_that_first_synchronized_under_an_earlier_release` failed without the fix.

**Cost.** One small item for each upgraded store. A [later fix](upgraded-copy-skips-original.md) awaits a store from its announcement.
