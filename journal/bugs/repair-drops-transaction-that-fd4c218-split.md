# A repair lost the intact rest of a transaction that fd4c218 left partly positioned

- **Found by:** a model review of [the fix for this release's stores](repair-drops-partly-ordered-transaction.md).
- **How it showed:** Under fd4c218 a new hub received two authors' writes as one transaction, and then the position of the first. After
  its upgrade, damage to an unrelated page made it drop the other author's writes, and report them as lost.
- **Cause:** fd4c218 deleted the positioned rows without restoring the boundary flags and consecutive ids of the rest.
- **Fix:** The first open by this release restores them.
- **Test:** `the_first_open_restores_the_boundaries_of_transactions_from_which_an_earlier_release_deleted_rows` failed without the fix.
- **Cost:** That open scans the pending writes.
- **Limits:** It needs intact pending rows and disk space at that open. Otherwise [the rebuild](rebuild-at-upgrade-drops-intact-write.md) restores them.
