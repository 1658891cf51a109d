# An idempotency key forgot an action whose failure was later overturned

**Found by** a model tester of the core.

**How it showed.** The cloud service reported an `unknown` action as `failed`, and its retry failed too. An offline report then made the
first action `succeeded`, and a third action still committed with the same key.

**Cause.** Each commit replaced the key's item, so the gate considered only the last action that had taken the key.

**Fix.** A commit adds a version to that item, as a report after a restore already did. The gate considers all of them.

**Test.** `action_whose_failure_is_overturned_has_its_idempotency_key_again` failed without the fix. The script passes.

**Cost.** A submission reads one record for each failed action with its key. No format changes.
