# A webhook was charged and never sent after a node had turned its session away (K38)

- **Found by:** a model tester of restores.
- **Symptom:** A device sent a queued action to a node that could not serve yet. After a restore without a complete archive it ended as `unknown`.
- **Cause:** The node answered `Unavailable`, as does a leader that has lost its term with a commit in flight.
- **Fix:** A node that has given no input of a session to an authority closes it with `NotEvaluated`, and the device records that no gate has the action. Callers still see `Unavailable`. Later sessions send their actions after the welcome, because a session that is cut off unanswered would void the record.
- **Siblings:** No leader, a shard that is being restored, groups, and a restart of the device. A first session that ends with `Overloaded` or without an answer proves nothing, and its webhooks stay `unknown`.
- **Test:** `webhook_is_sent_only_if_a_node_has_proved_that_it_evaluated_no_request`. The tests of an isolated leader in `sessions.rs` check the node's answer.
- **Cost:** One write for each queued webhook action at the first refusal, and one round trip before the actions of the next session. Actions with `on_unavailable: refuse` do not wait.
