# Failed commits replaced a saved write

**Found by** a model tester of device stores.

**Symptom.** Two commits of a daemon failed in `fsync`, a smaller one succeeded, and the daemon was killed. No byte was
damaged. The open declared the store damaged, and the repair lost the saved write and uploaded the first failed import.

**Cause.** A failed commit's frames stay behind the next, shorter commit, and pass their checksums. Two such commit frames
counted as damage, and the salvage took the last one by offset for the newest. Also, SQLite itself recovers a single failed
commit if the process is killed before the next.

**Fix.** The witness in `store.lock` names the WAL's salt and its last confirmed frame. The VFS writes and syncs it inside
SQLite's sync of the commit, so a failure of either sync fails the commit before any reader sees it. An open cuts off the
commits behind that frame, and a salvage reads no frame behind it. A checkpoint records that the WAL is obsolete.

A witness of the previous release names no frame. The commit counts in the frames decide then: a failed commit counts at
most one more than the last confirmed one.

**Not built.** Syncing the witness after `COMMIT` returns: the commit is then visible, and cannot fail any more.

**Tests.** `failed_commits_behind_the_last_one_are_no_damage` and `a_commit_whose_sync_failed_does_not_appear_after_a_kill`
failed before the fix. `a_commit_fails_unsaved_if_the_lock_file_cannot_be_synced`, `an_outdated_lock_file_loses_no_commit`
and `no_damaged_frame_makes_a_repair_upload_a_failed_commit` guard the new code.

**Cost.** A second disk sync for each commit and one more for each checkpoint; not timed. The new field is in the padding
of `store.lock`, so the format version is the same.
