# `verify-backup` accepted an outdated copy, and a silent original was not compared

- **Found by:** a model review of the backup fixes, as a lead.
- **How it showed:** `verify-backup` exited 0 for a copy that a restore refused. The restore exited 0 too if the original failed,
  was an empty mount point, or took over 3 s.
- **Cause:** Only a restore compared, and it took each error for the absence of an original.
- **Fix:** Both call `find_copy_gap`. Only a directory that does not exist, or a store without an owner, counts as gone. Every other
  failure is a gap, unless the location shows a later archive than the recorded one.
- **Tests:** `verification_refuses_a_copy_that_is_behind_the_running_archive` and `original_that_is_silent_or_unmounted_is_a_gap`.
- **Cost:** `verify-backup` exits 1 for an intact copy of a busy archive, and says why under `gaps`. A restore from a copy needs
  `--allow-gaps` while the original is unreachable or needs over 5 s. The verification request has an optional `known_archive`.
