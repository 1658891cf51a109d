# `backup/late-report-applies-outranked-policy`

Found by a model tester of recent fixes. Rank 3. **Regression** of 96be7935: 72a7d44c passes.

**Promise.** docs/restore.md: "A policy ... that is set after a restore outranks a lost one", and a reported policy flags only "the writes of the hold". REP-8.

**Trigger and result.** A restore loses a strict `writers` policy, and an owner sets a permissive one after an override. After a second restore and override the strict
one is reported, and is outranked. A member overwrites an item, which the cloud allows and confirms. Another store's late report then brings the overwritten value back as a conflict.

**Cause.** `Recheck::start_for_later_rules` (reupload/recheck.rs) now also runs after the hold. It starts at the fork with an empty policy, so it misses the winning
live policy at or below the fork and applies the outranked live one above it. `may_be_misjudged` then counts every put that is live on the reporter.
