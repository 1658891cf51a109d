# `move-archive` discarded a deleted household's last writes

- **Found by:** a model tester of the backup fixes.
- **How it showed:** A deletion waited during an outage. After `move-archive` or a shard restore it exited 0, and
  `restore --household` returned an older value.
- **Cause:** The end of a session discarded the deleted logs.
- **Fix:** They stay for the next session, which archives them from their start, as does one that is deleted between two
  sessions. A move replaces the setting without the phase `Stopped`. Only in that phase does a leader discard them, by
  an entry that earlier releases ignore.
- **Test:** `the_next_session_archives_the_log_of_an_unarchived_deletion` failed before the fix. The script passes.
- **Cost:** After `stop-archive` a deletion takes two Raft entries.
