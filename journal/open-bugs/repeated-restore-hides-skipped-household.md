# A repeated `restore --allow-gaps` lists no gap and no skipped household

**Found by** a model tester. [Its script](../../tests/known_bugs/scripts/backup/repeated-restore-hides-skipped-household.py) shows it.

**Trigger.** A household's data object is damaged. `restore --allow-gaps` gets SIGTERM after that shard, and is run again.

**Result.** The only output is exit 0 with `gaps: []` and `skipped_households: []`, and the household is 404. The operator does not learn that it needs an older backup before `--keep` prunes that.

**Cause.** The report exists only in the step's reply. `restore_shard` (homestate-backup/src/restore.rs) returns just `existing_count` for a finished shard, and `run_restore` prints only at its end. By the code, a first run that fails on another shard loses the list too (`run_shard_steps`).
