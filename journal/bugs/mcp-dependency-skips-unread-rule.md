# An MCP model skipped a rule by naming another caller's action in `depends_on`

**Found by:** a model tester of the clients.

**Symptom:** A booking committed against a rule that a person's action had written after the model's recall.

**Cause:** The gate treats a dependency's writes as read. Request ids belong to the device, so the model could name any caller's action.

**Fix:** A dependency must be an action for which this session has had a status from a submission. The error tells the model to wait, recall and submit without it. Checking only the keys that overlap was rejected: no operation shows the writes of a held action, and `writes_on_success` may come at any time.

**Siblings:** Groups and `explain_action`. A retry of a saved action still works after a restart. In the cloud a dependency has the same writer, because each has its own request ids. The commands, the library, the bindings and the daemon keep the documented rule: a program supplies its own reads and may pass `overwrite`, so naming a dependency is its declaration. It must also be able to continue a sequence after a restart, as a new writer. `docs/http-api.md` now says so.

**Test:** `a_dependency_must_be_an_action_of_the_session`.

**Cost:** After a restart of the server, the model cannot depend on its earlier actions.
