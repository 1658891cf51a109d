# A second restore lost the report of the service's commit, and a write that had seen it contested it

**Found by** a model developer, as the remainder of [a fix](two-restores-contest-seen-commit.md).

**Symptom.** `contested` was set needlessly. The test also showed the opposite: a concurrent write was missed if the second fork followed the
commit's first position.

**Cause.** The authority compared the write, and the fork, with the commit's position in the first lost log.

**Fix.** It translates that position with `\0seen-commits/`, as a device does, and compares the fork with the position of the watch's own write.

**Test.** `write_between_two_restores_contests_only_if_its_author_had_not_seen_the_commit` failed without the fix. The script passes.

**Cost.** One listing of the notes for each reupload.
