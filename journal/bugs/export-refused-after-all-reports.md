# An export missed a report in a later archive session

- **Found by:** a model tester of the cluster and backup fixes.
- **How it showed:** After a move or a second restore during a hold, the last state before the first restore was refused for
  good.
- **Cause:** The check for missing reports replayed only the restore's session.
- **Fix:** It follows later sessions, also to the next location, until one has the last report in a segment.
- **Test:** `export_finds_the_report_that_follows_a_second_restore_and_a_move`.
- **Cost:** One replay for each session.
- **Limits:** A report that only a later manifest has does not count, because compaction may have removed that store's
  writes.
