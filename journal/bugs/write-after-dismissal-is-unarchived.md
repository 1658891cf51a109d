# A write just after the dismissal of a replacement was confirmed unarchived

- **Found by:** a model tester of backups.
- **How it showed:** For about 2 s after `move-archive` to the same location, answers did not wait, and a restore lost a write.
- **Cause:** The writer counted the segments that a replacement refused as an outage of the store, until its backoff ended.
- **Fix:** Such a refusal starts neither an outage nor a backoff.
- **Test:** `first_write_after_a_dismissal_is_archived_before_its_answer` failed in 2 of 3 runs of the previous program.
- **Cost:** An operator's change to a household of a replaced cluster waits 5 s each time, not only the first.
