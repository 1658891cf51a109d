# Release 0.4.0 restored the archive of an upgraded cluster

- **Found by:** a model tester of the operator's tools.
- **Symptom:** It ignored the new parts of the logs, and a retried action sent its webhook twice.
- **Cause:** No format of a location had a new version.
- **Fix:** The stored cluster state has version 2. Every restore decodes the latest state before it claims or reads anything else, whichever backup it names.
- **Siblings:** `restore --household`, `--allow-gaps`, `--drill` and `recover-directory` decode the same state. A new version of every object was rejected: the register's hashes cover it, and 0.4.0 takes an unknown version for damage, which `--allow-gaps` skips.
- **Test:** `earlier_release_refuses_the_state_and_its_own_is_read`. The fixtures of earlier releases have version 1.
- **Cost:** To return to 0.4.0, keep a backup from before the upgrade at a second location.
