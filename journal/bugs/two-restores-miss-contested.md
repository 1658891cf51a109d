# After two restores, a concurrent write did not set `contested`

**Found by** a model developer, as the remainder of [a fix](two-restores-contest-seen-commit.md).

**Symptom.** A commit was in one lost log, and a phone read another beyond that position. Its offline write under the reads left `contested` false.

**Cause.** The write was compared with the commit's position in the wrong log. `\0seen-commits/` could only show that an author had seen a commit.

**Fix.** A note has its fork, and says whether it lists every commit after that. A commit that a complete list lacks was not seen. A noted position
replaces the inferred one, unless compaction may have removed an earlier version of the record. A repair notes its unsent writes too.

**Test.** `write_between_two_restores_contests_only_if_its_author_had_not_seen_the_commit` (14 of 32 cases) and
`write_whose_author_read_an_earlier_lost_log_contests_the_commits_of_a_later_one` failed without the fix. The script passed, and now runs
fd4c218 on the phone, to show what remains.

**Cost.** Every rewind with a write that has read past the fork stores a note, of about 14 bytes for each actor and commit.

The same change fixed `repair-contests-seen-held-action`, in which a model tester of the core saw a needless flag after two restores and a repair.

This is the state at 0.3.0. The manual and the [known issues](../../README.md#known-issues) have the limits that remain.
