# After a partition, a node found no leader for about as long again

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A node answered 503 for a healthy shard, 26 s after a partition of 30 s had healed.
- **Cause:** Only the connections of monitored peers were replaced, so a lookup waited for TCP's backoff.
- **Fix:** Every peer connection ends once its data is unacknowledged for 10 s (`TCP_USER_TIMEOUT`, Linux only).
- **Siblings:** Status requests, accepted connections and the background lane.
- **Test:** `unacknowledged_data_ends_a_connection` checks the option. Only the script drops packets.
