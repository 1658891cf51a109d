# A directory from `cluster init --from` accepted an outdated copy

- **Found by:** a model tester of backups.
- **How it showed:** A restore on new hosts from an old copy exited 0 without a gap, and a webhook repeated.
- **Cause:** `create_successor` did not copy `archive.json`.
- **Fix:** It copies the record before it writes the manifest.
- **Test:** `successor_keeps_the_record_of_the_archive`.
- **Cost:** A drill from such a directory must delete `archive.json`, or pass `--allow-gaps`.
