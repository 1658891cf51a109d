# A new guard was taken for one of an earlier release

- **Found by:** a model tester of the fixes. [An earlier fix](restore-misses-fd4c218-holder.md) had caused it.
- **Symptom:** a restored store did not run an action that another device had run before its first sync.
- **Cause:** a guard had no download count until that sync.
- **Fix:** a new guard stores the count 0, and its presence decides.
- **Test:** `guard_of_a_device_that_never_synchronized_is_not_from_an_earlier_release` failed without the fix.
- **Cost:** none.
