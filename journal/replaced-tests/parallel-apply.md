# Second check of the parallel apply and of admission

Each verdict is model-labelled, by a model that did not write the change. It read the code and ran no test.

| Test | Verdict |
|---|---|
| `length_follows_the_entry_rate` | As strict. Its case at 50,000 entries a second follows the shorter cycle, and new cases cover 4 ms and the cap |
| `write_waits_for_the_peers…` | As strict: the same cycle and steps |
| `the_share_of_new_handshakes_falls_before_sessions_are_refused` | Follows a [change of design](../handshake-backpressure.md), with exact counts at four limits instead of two |
| `long_handshake_queue_serves_the_newest_and_drops_the_oldest` | Stricter: the same assertions at the new limit, and two more |

Log truncation needs no barrier, because it follows the state machine's durable index. Two leads were closed later:

- After a panic in a shard's task, a snapshot could start on the partly applied shard. The event loop now panics when it next waits for that shard.
- A watcher could see a new cluster map before the earlier entries of other shards were applied. The map now waits for them, which has no test.

`tests/cluster.rs` fails a large batch through the event loop. No test covers `report_apply_failure` on a frozen replica, and the simulator
does not run the parallel path. The listener's wait before TLS has had no second reading.
