# `backup` said that it held the cluster directory, and did not

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `recover-directory` failed.
- **Cause:** The upload was skipped by a status from before the start, and the message did not depend on it.
- **Fix:** The status after the start decides. A skipped upload is a warning, and the message needs a stored copy.
- **Siblings:** A partial or outdated directory.
- **Test:** `backup_prints_the_recovery_key_only_if_it_holds_the_directory`.
