# A resubmission with a handler answered `no_handler`

**Found by** a model tester of reconnect storms.

**Symptom.** After a sync without a handler, `action submit --exec` neither connected nor ran the action.

**Cause.** `run_stored_action` skipped the sync for the stored cause, which was another process's.

**Fix.** It asks whether this process can send the action.

**Siblings.** Every interface submits through that function.

**Test.** `resubmission_with_a_handler_sends_an_action_that_a_sync_found_without_one`.
