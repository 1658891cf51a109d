# A restore failed over a slow link

- **Found by:** a model tester of deployment faults.
- **How it showed:** Each attempt to read 140 MB at 12 Mbit/s failed after 62 s.
- **Cause:** The client's timeout of 30 s covered the whole of each of 16 concurrent downloads.
- **Fix:** A download fails only after 30 s without data.
- **Test:** `slow_transfers_are_not_aborted` in the tests of `homestate-backup` failed before the fix. The script
  passes.
