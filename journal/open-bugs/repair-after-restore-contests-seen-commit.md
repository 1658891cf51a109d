# `backup/repair-after-restore-contests-seen-commit`

Found by a model tester of recent fixes. Rank 2. Also in 72a7d44c.

**Promise.** ACT-19, docs/contracts.md: `contested` is for a write "whose author had not seen the commit". DEV-1.

**Trigger and result.** A phone receives a laptop's commit and writes offline under its reads. One restore loses the commit, and the laptop reports it.
The phone has one damaged page of an unrelated value, which its sync repairs without loss. The laptop's action becomes `contested`.

**Cause (from the code).** The repair (store/integrity/completion.rs) replays unsent writes outside any reupload, with their `read_position` of the lost log.
`Reuploads` assumes that such a position "enters this one only in a reupload", so it is compared with the commit's position in the restored log.
A lost log that is longer should hide a concurrent write instead (not run).
