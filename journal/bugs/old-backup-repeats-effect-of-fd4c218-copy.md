# An upgraded original repeated an effect of its deleted fd4c218 copy

- **Found by:** a model tester of the fixes.
- **Symptom:** a `local` action that the copy had run offline ran again.
- **Cause:** only a store that had replaced its holder read [the guards of deleted stores](restore-misses-fd4c218-holder.md).
- **Fix:** any upgraded store reads those whose generation and sequence fit a holder that replaced another. A held action is compared with them before it is sent, which has no test.
- **Test:** `upgraded_original_tells_its_deleted_copy_from_a_deleted_device` failed without the fix.
- **Cost:** a copy that was also moved can look like a first holder, and is then missed. A first holder with several changes in one step looks like a copy.
