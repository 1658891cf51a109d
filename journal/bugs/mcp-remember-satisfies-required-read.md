# An MCP `remember` satisfies a required read of a conflict that was never recalled

- **Found by** a model tester of the clients. It was a regression since fd4c218.
- **Symptom.** The model remembered a key that had two versions, and an action that wrote the key then committed.
- **Cause.** The token that lets the model's next write supersede its own had the present read point, which covers the unseen versions.
- **Fix.** Without an earlier read that token has an empty read point, so the action is stale.
- **Test.** `remember_is_no_read_of_the_versions_that_it_keeps` failed without the fix. The tester's script passes.
- **Cost.** None.
