# A committed webhook had no start record after 45 s (K24)

**Found by** a model's [audit of restores](../audit-restore.md), once in about 5,000 effects, a second after its leader's pause.

**Probable cause.** A new leader's sweep could wake before the node was published as the leader, and then never returned to the shard. Its pending webhooks
waited for the next commit with a webhook or the next leader, exactly as the audit describes. 5f87fd17 fixed that a minute after the audit was recorded,
and the audited build lacked it. The run was not traced, so this is no proof.

**Test.** `leader_is_published_before_a_watcher_of_the_led_shards_wakes`. With that fix, 1,920 webhooks under the same faults were [all sent](../status-by-area.md).
