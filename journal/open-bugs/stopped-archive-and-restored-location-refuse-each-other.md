# A stopped archive and the restored location each count as outdated

- **Found by:** a model tester of backups.
- **How it shows:** A cluster is restored from a current second location while the archive is unmounted. That returns, and the replaced
  cluster runs `stop-archive`. A later restore from either location is refused as an outdated copy of the other.
- **Cause:** Not traced. A late record voids `has_replaced`, so `is_behind` runs, whose `is_dismissed` has no exception for `stop-archive`.
- **Attempts:** None.
