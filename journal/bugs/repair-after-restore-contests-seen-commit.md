# A repaired store's offline write contested a commit that it had seen

**Found by** a model tester of recent fixes, with separate processes.

**Symptom.** A phone received a commit and wrote offline under its reads. A restore lost the commit, and the phone repaired an unrelated page.
The action became `contested`.

**Cause.** The repair put unsent writes back outside any reupload, where a `read_position` counts as one of the restored log. A put's was
lowered to the fork. A delete kept that of the lost log.

**Fix.** If an unsent write has read past the fork, the repair starts a reupload, and the writes that follow no lost unsent write travel
in it unchanged.

**Test.** `reports::contested::write_whose_author_saw_the_commit_does_not_contest_although_a_store_is_repaired` failed without the fix.

**Cost.** Such a repair takes a second session. A put still gets the fork, and [needs a note](write-after-destroyed-one-contests-seen-commit.md), if it follows a destroyed unsent write or
the restored log has purged a delete after the fork.

**Failed attempts.** Leaving those writes out of a reupload that passes a damaged write cost a second reupload. So did the writes whose gap the
first had passed, in simulator seed 1299965. They now cause at most one reupload for each restore.
