# A failed restore blocks backups to its location

- **Found by:** a model tester of backups.
- **How it shows:** After a fallback to another location, backups to the first are refused as another cluster's. The restore that
  the error advises exits 0 and changes nothing. No data is lost, and a new location works.
- **Cause:** The failed restore took the ownership, so `start_restore` counts it as finished. The shards' last manifests are still
  the previous cluster's.
- **Not attempted yet:** `start_restore` could run again while any last manifest is another cluster's. A backup must not supersede
  those, because they may have writes that the fallback lacked.
