# `household export` returned erased values of a deleted household

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The export of an earlier location had an erased key.
- **Cause:** It read erasures only from that location, and allowed gaps.
- **Fix:** It reads the running archive, or follows the location's successors, until one shows the end of the household's last log. Otherwise it fails.
- **Siblings:** A stopped archive, a pruned one, a second move, an unarchived deletion and a cluster that awaits its restore.
- **Test:** `export_applies_the_erasures_of_later_locations_or_fails`.
- **Cost:** Once no location shows the deletion, only `restore --household --allow-gaps` reads the household.
