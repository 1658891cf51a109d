# An export took the leader's disk to 0 bytes

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With 110 MiB free and a reserve of 100 MiB, an export filled the disk of the WAL, and then failed.
- **Cause:** Its temporary files had no limit.
- **Fix:** Each reads the free space after every MiB, and fails before it would take a part of the reserve.
- **Siblings:** A restore's sort may take half of the reserve.
- **Test:** `file_takes_nothing_of_the_disk_reserve`.
