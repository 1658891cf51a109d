# A test that repeated its submission while it waited

`a_held_action_of_the_service_supersedes_a_commit_before_any_number_of_refusals` failed in 2 of 24 runs with a conflict of the first and the last action's writes.
It polled by submitting the last action again. It now polls `action/status`, asserts the same, and passed 144 of 144 runs.

A repeated submission committed ahead of the held actions that the gate was still resuming. That false conflict is [fixed](../bugs/repeated-request-overtakes-held-actions.md).

## Second check

Model-labelled, by a model that did not write the change. **Looser, and corrected.** The test was right, and the change removed the trigger of a real bug.
`a_repeated_held_action_of_the_service_supersedes_…` has the original steps again. The variant that polls the status stays, because it shows that the gate resumes without a request.
