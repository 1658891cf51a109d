# An MCP session took its own `writes_on_success` for another writer's

**Found by** a model tester of the clients.

**Symptom.** The next action was stale, and `remember` left a conflict.

**Cause.** The session knew only the versions of `writes`.

**Fix.** `remember` and `forget` also supersede the session's own versions. A read is renewed if its key has this device's version with the model's value, because a status does not name these versions. The last 32 unreported actions are followed.

**Siblings.** Deletes, groups and private scopes take the same path.

**Test.** `a_success_write_of_a_model_renews_its_reads`.
