# A restore reused a household's generation and skipped its hold

- **Found by:** a model tester of backups.
- **How it showed:** After `restore --household`, `move-archive` and a cluster restore, a stale action committed and an
  effect ran twice.
- **Cause:** The household's claim was at the first location, so the restore claimed the same number, and took the
  generation for already begun.
- **Fix:** A rebuilt household begins a generation above the one in its own log, and a claim exceeds those of a
  survivor's households. Adding the number to the manifest would not have covered existing locations.
- **Test:** `a_restore_exceeds_a_household_generation_that_the_location_has_no_claim_for` in the tests of
  `homestate-backup` failed before the fix. The script passes.
