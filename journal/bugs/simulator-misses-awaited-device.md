# The simulated operator no longer saw which device a repair awaits

- **Found by:** a model developer, by reading, while narrowing the simulator's exemptions.
- **Symptom:** None seen. A seed whose repair awaits a store without its guard would have failed as a hang.
- **Cause:** `find_awaited_lost_guard` read the device from the error of `get_status`, which [now succeeds](repair-ends-status-search-and-changes.md).
- **Fix:** It reads the guard's `problem`, as `status` shows it.
- **Siblings:** No other code of the simulator reads that error.
- **Test:** None. No seed of about 4,200 reached that wait.
