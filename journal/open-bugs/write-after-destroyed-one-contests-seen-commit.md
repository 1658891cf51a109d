# `backup/write-after-destroyed-one-contests-seen-commit`

Found by a model developer, as the remainder of [a fix](../bugs/repair-after-restore-contests-seen-commit.md). Rank 2.

**Promise.** ACT-19, docs/contracts.md: `contested` is for a write "whose author had not seen the commit".

**Trigger and result.** A phone receives a commit, and saves two writes offline, the second under the commit's reads. A restore loses the commit, and
damage destroys the first write. The action becomes `contested`.

**Cause.** A write that follows a destroyed one is put back only at the end of the repair, outside its reupload, and a put then gets the fork as its
`read_position` (`decode_salvaged_header`). From the code, and not run: a put also gets the fork if the restored log has purged a delete after it,
and a delete outside the reupload keeps its position of the lost log, which may hide a concurrent write.

**Attempt.** A second reupload for such writes exceeded the bound on a repair's restarts in simulator seed 1299965. Left to try: put them back within the
first reupload when they wait for no device, and keep the list of losses until the repair ends.
