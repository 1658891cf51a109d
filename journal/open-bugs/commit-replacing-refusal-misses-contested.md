# `backup/commit-replacing-refusal-misses-contested`

Found by a model tester of recent fixes. Rank 2. Also in 72a7d44c.

**Promise.** ACT-19. docs/restore.md: "When the first decision is reported, a commit replaces a refusal."

**Trigger and result.** The gate commits a held action while its submitter is offline, and a restore loses the commit. After an override the submitter receives a refusal (here by
a cancellation). A late store reports the commit, and `action status` shows `committed`. A write under its reads by a device that never saw the commit leaves `contested` false.

**Cause (suspected, not traced).** `Watches::add_action` (action/contested.rs) runs when the submitter's entry is decided, and adds nothing for a refusal. The later commit starts no watch.
