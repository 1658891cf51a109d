# A restore used a copy that was behind the intact location

- **Found by:** a model review of the archive, as known bug K8.
- **How it showed:** The restore exited 0, and a resubmitted action sent its webhook again.
- **Cause:** Nothing that survives the disks named the archive's location.
- **Fix:** `backup`, `move-archive` and `restore` write the archive's id and location to `archive.json` in the cluster
  directory. A restore from elsewhere compares the stream lengths and the last backup with that location, if it has the same
  owner. A copy that is behind is a gap, and with `--allow-gaps` its households await every device.
- **Test:** `restore_refuses_a_copy_that_is_behind_the_location`.
- **Cost:** Such a restore waits up to 3 s for the recorded location.
- **Limits:** [A copy whose original is gone](../archive-register.md).
