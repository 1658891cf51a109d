# `gate/reconnect-refuses-queued-action-early`

Found by a model tester of recent fixes. Rank 3. A regression of "Enforce a send deadline at a disconnect": 72a7d44c and bf9561f3 commit the action.

**Promise.** ACT-3: an action whose contract is met commits. docs/contracts.md: the device refuses one "that has not left 5 s after it was saved".
The early refusal is deliberate in the code, so the fix may be to the document.

**Trigger and result.** An action with `on_unavailable: refuse` (without `offline`) waits behind a large one, and the connection is reset.
The daemon has reconnected and completed a sync 0.4 s after the submission, but the action is already refused as `unavailable`, for good.
By the code, the same call made during the gap waits for the connection, and every leader change or rolling restart resets sessions in this way.

**Cause.** `DisconnectGuard` calls `refuse_unsent_actions` whenever a link ends, and that calls `expire_now` on deadlines with seconds left,
also while `run_action` holds the connection and would enforce the deadline itself.
