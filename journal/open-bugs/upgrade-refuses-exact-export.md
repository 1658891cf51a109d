# After the upgrade, `household export --at` refuses a time between an old backup and the next write, which fd4c218 exported correctly

Found by a model tester, and open. Its script is `tests/known_bugs/scripts/backup/upgrade-refuses-exact-export.py`.

- Rank: 3
- Regression: yes

**Promise.** BAK-15; backup.md: an export fails only if the next change was made without an archive, or was unarchived at a leader change or after 2,000 commits. None applies. Here the backup's time, which the error names, has the same state, but the operator cannot know that.

**Trigger.** No fault. An fd4c218 cluster with 3 nodes and 3 shards takes a backup, archives one write, and is upgraded. In another run, times before and after a clean restart with nothing unarchived were refused too.

**Cause.** 85a8a3b: replay.rs knows the shard's first stream only if the session has a single stream. Otherwise `previous_stream` is `None`, and `LateIncrement::get_next_time_ms` assumes a leader change.

**Repeats.** 3 of 3. The control, without the upgrade, and fd4c218 pass.
