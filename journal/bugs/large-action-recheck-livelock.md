# The recheck of a large action blocked its household for good

- **Found by:** a model tester of the core.
- **How it showed:** An action listed a prefix and wrote 380,000 keys under it. Its webhook was never sent, and each put of the
  household took about 30 s.
- **Cause:** The recheck searched the action's own writes linearly for each change. It outlasted the dispatch, which began again.
- **Fix:** The own writes are a hash set. A device's permit uses the same recheck.
- **Test:** `recheck_ignores_many_own_writes_and_finds_another_write`. Without the fix it had not ended after 100 s.
- **Cost:** The set's memory during a recheck.
