# A restore accepted a copy from before an earlier restore

- **Found by:** a model tester of backups.
- **How it showed:** The restore exited 0 without a gap, and a webhook repeated.
- **Cause:** The copy was compared only with a location of the same owner, and each restore changes the owner.
- **Fix:** A former owner of either location counts too, as does an archive that another cluster directory has started since.
  The streams that the restoring cluster has written itself are left out, so a failed restore can continue from a current copy.
- **Tests:** `restore_refuses_a_copy_from_before_an_earlier_restore`,
  `failed_restore_continues_from_a_current_copy_and_not_from_an_outdated_one`.
