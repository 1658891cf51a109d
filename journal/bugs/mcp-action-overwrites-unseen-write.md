# An MCP action overwrote a write that arrived after `list_conflicts` or `remember`

**Found by** a model tester of clients.

**Symptom.** The model saw a conflict, the user resolved it on the phone, and the model's action replaced the user's value.

**Cause.** Only `recall` declares a read, so the action's write had no basis and took the blind rule.

**Fix.** An action also declares the model's last sight of each key that it writes, unless a recall covers that key.

**Test.** `an_action_does_not_overwrite_a_key_that_changed_after_the_model_wrote_it` failed before the fix.

**Cost.** Such an action is refused as `stale_read` or `conflict`, and names the key to recall.
