# A backlog with `writes_on_success` stalled its shard

**Found by** a model tester of reconnect storms.

**Symptom.** While a device uploaded 2,500 such commits, another household's puts timed out or got 503.

**Cause.** The authority deletes each commit's stored writes, and each delete dropped the cached answer of `may_have_items`. The next call listed the
prefix, which loaded each key that the round had written, and each load scanned the batch. That was 99% of a dev build's profile, and cubic in the batch.

**Fix.** A prefix that the round has written may have items until the round ends, without a listing. A listing loads only as many written keys as it needs.

**Siblings.** Every prefix of `may_have_items`, such as the relations.

**Result.** With a dev build on a loaded machine, 0 of 20 puts fail. `backlog-during-restore-is-quadratic` archives 1.3 MB for an upload of 1.0 MB.

**Test.** `prefix_that_a_round_has_written_is_listed_only_by_the_next_round`.
