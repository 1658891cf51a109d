# `stop-archive --new-lineage` exited 0 beside a partitioned shard

- **Found by:** a model tester of the operator's tools.
- **Symptom:** That shard accepted the replaced token, and sent webhooks.
- **Cause:** The command skipped stalled shards silently.
- **Fix:** It completes the waiver, names those shards and exits 1.
- **Siblings:** `move-archive` already exits 1 for a missed shard.
- **Test:** `waiver_fails_while_a_shard_is_stalled`.
