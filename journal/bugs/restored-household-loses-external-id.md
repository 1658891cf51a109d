# A restored household lost its external id to a deleted one

- **Found by:** a model tester of open leads.
- **How it showed:** The next creation with the id made a second live household.
- **Cause:** A stalled directory had missed the first household's release, and the restore took its entry for a
  conflict.
- **Fix:** The restore releases an owner that does not exist, as a creation does.
- **Test:** `restored_household_takes_its_external_id_from_a_deleted_one` in the `server` tests failed before the fix.
  The script passes.
