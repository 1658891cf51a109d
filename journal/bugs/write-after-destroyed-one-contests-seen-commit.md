# A write that followed a destroyed one contested a commit that its author had seen

**Found by** a model developer, as the remainder of [a fix](repair-after-restore-contests-seen-commit.md).

**Symptom.** A phone received a commit and saved two writes offline, the second under its reads. A restore lost the commit, and damage destroyed the
first write. The action became `contested`. The test also showed that a concurrent delete in that place was missed.

**Cause.** The repair puts such a write back outside its reupload. A put got the fork as its `read_position`, and a delete kept one of the lost log.

**Fix.** Both get the fork. Before that, the repair notes their original read positions and the lost log's commits in `\0seen-commits/`. It names
a write by its device and key, since it may get a new version. If damage has destroyed the commit's record too, the watch's own position counts.

**Test.** `write_that_follows_a_destroyed_one_contests_only_if_its_author_had_not_seen_the_commit` failed without the fix. The script passes.

**Cost.** Two more scans of the former log, and about 14 bytes for each key. The note has the last 2,048 keys, and a write of another still contests.
A round of the authority reads the notes only if it would contest an action.

**Failed attempts.** A second reupload for such writes exceeded the bound on a repair's restarts in simulator seed 1299965. Leaving out each key that a
confirmed write had read at the fork left out the common case, so the note lists those writes.
