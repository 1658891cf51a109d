# MCP's `remember` superseded an unread delete of a rule

**Found by:** a model tester of the clients.

**Symptom:** The model recalled a rule, another device deleted it, and `remember` brought it back unflagged. A booking then committed on it.

**Cause:** For a key under `required_reads`, the server's own fresh read replaced the model's token.

**Fix:** For an absent key the model's token stays, so the delete is a conflict. The fresh read is used only for a value equal to the written one, or if the model has no read.

**Siblings:** `overwrite`, and reads by a prefix, a key or an own write. An action declares the model's read, and is stale.

**Test:** `an_unread_delete_of_a_required_read_is_not_superseded`.
