# A repeated creation between two shard restores made a second household

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The new, empty household took the external id from the restored one.
- **Cause:** A creation awaited the archive of its household, and not that of the id's directories.
- **Fix:** It awaits both at once.
- **Test:** `confirmed_external_id_is_in_the_archive_of_its_directory`.
- **Cost:** Such a creation makes the leaders of up to 15 directories write a segment at once.
