# A repeated submission overtook its submitter's earlier held actions

**Found by** a model developer, in 2 of 24 runs of [a test that polled by submitting](../replaced-tests/0.5.0-service-backlog.md).

**Symptom.** The service had several held actions that wrote one key, and repeated the last when their hold had ended. The key was in conflict.

**Cause.** A round evaluates its requests first, and then resumes up to 32 held actions in order. The repeated one committed ahead of the others.

**Fix.** If the action has writes and is due, and so is an earlier one of its submitter, the request is answered with the hold. The gate then resumes both in order.

**Siblings.** Groups, and the requests of devices. An earlier action that waits for a recall delays nothing. A new action still
[overtakes held ones](../limits/reordered-held-actions.md).

**Test.** `repeated_request_does_not_overtake_the_earlier_actions_that_are_due`.

**Cost.** Such a request is answered with `held` for a few more rounds.
