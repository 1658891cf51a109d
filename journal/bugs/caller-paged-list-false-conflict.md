# A put conflicted with the version that a middle page had returned

**Found by** a model tester of clients (`clients/caller-paged-list-false-conflict`).

**Symptom.** A write arrived after page 1 of a list, page 2 showed it, and the caller's put of that key conflicted with it.

**Cause.** Only the caller's last read of a key counted. The last page records the list's token, which has page 1's knowledge.

**Fix.** A write supersedes what the last read of the key and the last listing saw together.

**Test.** `a_put_supersedes_the_version_that_a_middle_page_returned` failed before the fix.

**Cost.** None.
