# A repair after a restore missed a contesting write

**Found by** a model tester of recent fixes, with separate processes.

**Symptom.** A restore lost a commit, and a device that had not seen it wrote under its reads. The submitter repaired an unrelated page and
reported. `contested` stayed false, also for a commit of the cloud service in that report.

**Cause.** The repair rewinds the log that it has downloaded, so the store and the authority took that log's writes as checked by the lost
one. If another store had reported the commit, the repair recorded no rewind at all.

**Fix.** The repair records the rewind that the intact store would have, with the sequences and record positions of its former log, also
without a reupload. The authority uses `\0former-knowledge` for its own watches.

**Test.** `reports::contested::concurrent_write_contests_although_a_store_is_repaired` and
`repaired_submitter_follows_a_commit_that_another_store_has_reported` failed without the fix.

**Cost.** One more scan of the former log.
