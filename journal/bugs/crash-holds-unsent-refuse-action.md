# A crash held an unsent action with `on_unavailable: refuse`

**Found by** a model tester of [the fix for a disconnect](disconnect-holds-unsent-refuse-action.md).

**Symptom.** The daemon was killed while the action waited behind a large one. The next sync committed it, however late. From reading: any
failed step, such as an invalid submission, had the same result, because it reloads the entries.

**Cause.** The send deadline was only in the entry's memory, and the stored phase was already `Sent`.

**Fix.** The action is saved with the document `action/unreleased/<id>`. Its deletion is durable, and counted in the guard, before the request
leaves; if that fails, nothing leaves. A later process that finds it refuses the action, unless another process is among the senders, as
fd4c218 would be. Within a process the deadlines outlive a reload. A restored or copied store with the document first downloads the log, and
cancels the action if the gate lacks it: otherwise the original could refuse what its copy has run.

**Tests.** `action_that_has_not_left_at_a_crash_is_refused`, `send_deadline_outlives_a_failed_step` and
`action_whose_release_the_guard_lacks_is_not_sent` failed without the fix. `action_that_has_left_is_not_refused_after_a_crash_or_a_restore` and
`copy_does_not_commit_an_action_that_its_original_refuses_after_a_crash` check that no refusal is false.

**Cost.** One more store commit and guard write for each such action. No format version changes. A crash between the deletion and the socket
leaves the action held, since it may have left. A copy that fd4c218 opens ignores the document, which needed [another fix](fd4c218-copy-commits-refused-action.md).
