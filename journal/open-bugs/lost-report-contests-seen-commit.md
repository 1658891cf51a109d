# `backup/lost-report-contests-seen-commit`

Found by a model tester of recent fixes. Rank 2. Also in 72a7d44c. Related to two-restores-contest-seen-commit, but outside both of that entry's conditions.

**Promise.** ACT-19, docs/contracts.md: `contested` is for a write "whose author had not seen the commit".

**Trigger and result.** A phone receives a laptop's commit and writes under its reads. A restore loses the commit. The laptop reports, then the phone.
A second restore loses only the phone's report. The commit becomes `contested`, although the laptop synchronized between the restores and they end at different points.

**Cause (from the code).** The write's `read_position` is of the first lost log. Its second reupload has the second fork, so
`MovedCommits::translate_position` (action/contested/moved_commits.rs) compares it with the commit's position in the second log.
