# fd4c218 committed a copy's action that the original had refused

**Found by** a model developer, from the code of [a fix](crash-holds-unsent-refuse-action.md). No release had it.

**Symptom.** A process was killed while an action with `on_unavailable: refuse` waited to be sent, and its store was copied. The original
refused the action at its next open. fd4c218 opened the copy and committed it.

**Cause.** Only the marker said that the action must not be submitted.

**Fix.** While the marker exists, the stored phase is `Cancelling`, and the marker has the actual phase. So fd4c218 sends a cancellation,
as does a store whose marker is destroyed. The release stores the actual phase.

**Test.** `copy_that_ignores_the_marker_does_not_commit_an_action_that_its_original_refuses` failed before. The two tests after it check
that a released action is not cancelled, and that a real cancellation stays.

**Cost.** One more document in two commits, and no new format version. If fd4c218 opens a snapshot of a running store from those seconds,
it sends the cancellation also if the original has sent the action since.
