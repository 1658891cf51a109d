# A repair dropped an action's intact writes, and did not name their keys

**Found by** the simulator, in seeds 100263 and 930036490.

**Symptom.** A store had only the reply to a commit when a restore lost it. Damage destroyed one of the action's two local documents.
The action stayed committed without its writes, and the report named no key.

**Cause.** The content, which has the writes, was deleted if the progress was missing.

**Fix.** If the log has the commit's record, the progress is built from it, and the writes are reported to the gate. If it has no record,
the report names the action and its keys. In 930036490 the content itself was destroyed, which is [a limit](../limits/destroyed-copies.md).

**Tests.** `writes_of_a_lost_commit_return_if_only_its_progress_is_destroyed` and
`report_names_the_keys_of_an_action_whose_decision_is_destroyed`. Both failed before the fix.
