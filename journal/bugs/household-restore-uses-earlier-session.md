# A second household restore returned the state of the first deletion

- **Found by:** a model tester of backups.
- **How it showed:** After a cluster restore and a household restore, an export and the next household restore had the
  old value, and a webhook was sent twice.
- **Cause:** Both skipped every manifest that listed the household as deleted, although its session had the later log.
- **Fix:** `replay_household` replays each session, newest first, until one has the household.
- **Test:** `a_household_that_returned_in_a_later_session_is_exported_and_restored_from_that_session` in the tests of
  `homestate-backup` failed before the fix. The script passes.
