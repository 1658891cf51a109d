# A deletion discarded writes that were not archived

- **Found by:** a model tester of open leads.
- **How it showed:** A put just before `household delete` was missing after `restore --household`, with no fault.
- **Cause:** Applying the deletion removed the log, up to a second before the archive would have read it.
- **Fix:** With an archive, the deletion only hides the log. The collector archives it under the index before the
  deletion, and the Raft entry that marks the deletion as archived discards it on every replica. A damaged log is not
  awaited, and the end of the session discards it. Waiting before the deletion was rejected: access must end at once,
  also during an outage.
- **Test:** `a_deletion_archives_a_backlog_of_several_segments_and_then_discards_the_log` in the tests of
  `homestate-backup` failed before the fix. The script passes.
- **Cost:** During an outage of the location a deletion frees no disk space. No format changes: the log is hidden by a
  reserved `restore_attempt`.
