# A restore from a second location was not recorded at every other location

- **Found by:** a model tester of backups, in five histories.
- **How it showed:** A later restore from the former archive, with an old cluster directory, listed no gap and lacked confirmed writes.
- **Causes and fixes:**

| Cause | Fix | Test |
|---|---|---|
| The archive had a later owner than the second location, so it was neither pinged nor marked | Every location with a common owner or household counts | `restore_is_recorded_at_an_archive_with_a_later_owner` |
| A failed restore had made the new cluster the archive's owner | The same | `fallback_is_recorded_at_the_archive_whose_restore_failed` |
| The archive had moved since the second location's backup | Successors are followed | `restore_is_recorded_at_both_locations_of_a_move` |
| The successor of a move hid the record | A comparison follows both | The same |
| A trailing slash made the location pass for a copy | Names are compared by `has_name` | `restore_under_another_name_of_the_second_location_is_recorded` |

- **Tests:** Each failed with the previous program. The tester's scripts pass.
- **Cost:** A location that hangs delays the restore by 3 s more.
