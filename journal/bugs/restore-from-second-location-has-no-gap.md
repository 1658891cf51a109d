# A restore from a second location ignored a readable archive

- **Found by:** a model tester of backups.
- **How it showed:** It exited 0 with no gap, lost a confirmed write and a deletion, and a webhook repeated.
- **Cause:** A second location was never compared.
- **Fix:** Its households and deletions are compared with each known archive that opens. One that is gone, empty or silent
  at its opening is no gap, because a second location exists for that case. Its own cluster is always ahead of it, so
  `verify-backup` compares only from another cluster.
- **Test:** `restores_refuse_a_second_location_that_is_behind_a_readable_archive` and
  `second_location_is_outdated_by_a_deletion_and_not_by_an_idle_archive`.
- **Cost:** Such a restore needs `--allow-gaps`.
