# A copy that was damaged before its first open ended a repair's wait

- **Found by:** the model that fixed [peer-copy-ends-repair-wait](peer-copy-ends-repair-wait.md), as a lead.
- **Symptom:** a repair uploaded a write without the damaged one before it, which the original had.
- **Cause:** the copy's own repair answered with the stored holder id, which was the original's.
- **Fix:** a repair answers for its holder only if that holder's guard belongs to the store.
- **Test:** `a_copy_that_is_damaged_before_its_first_open_does_not_end_the_wait` failed without the fix.
- **Cost:** a peer that has lost both the write and its guard must be removed.
