# A location of 0.1.0 was never compared with the archive

- **Found by:** a model tester of the operator's tools.
- **How it showed:** A restore of the cluster or of a household from there exited 0 without a gap, and lacked every write since
  the upgrade.
- **Cause:** The comparison needed an owner, which such a location lacks.
- **Fix:** It is compared by its households, as a second location is, unless the archive has none of them. A gap can now be
  recorded there.
- **Test:** `backups_without_a_cluster_id_are_outdated_only_by_the_archive_of_their_own_cluster` failed with the previous program.
  The script passes.
- **Cost:** Such a restore needs `--allow-gaps`, and `verify-backup` exits 1 there.
