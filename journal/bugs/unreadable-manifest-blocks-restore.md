# A bad sector in a backup directory failed every restore and backup

- **Found by:** a model tester of disk faults.
- **How it showed:** One manifest failed with EIO. `--backup OLDER`, `--allow-gaps` and `backup --full` all failed.
- **Cause:** Only a missing object or a wrong checksum counted as damage.
- **Fix:** A file is damaged if three reads in a row, 250 ms apart, fail with an error of the medium.
- **Test:** `a_manifest_with_a_bad_sector_is_damaged` fails if that error is not damage. The tester's script passes.
