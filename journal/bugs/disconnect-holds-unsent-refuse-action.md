# A disconnect held an unsent action with `on_unavailable: refuse`

**Found by** a model tester of [the send deadline](refuse-action-held-after-its-acceptance.md). fd4c218 also commits the action.

**Symptom.** The connection ended, or the daemon stopped, while the action waited behind a large one. It stayed held, and ran after a restart.

**Cause.** Only a session or a waiting call enforced the deadline, which is in memory.

**Fix.** The end of a cloud link and `Device::close` refuse each such action that has not left.

**Test.** `action_that_has_not_left_at_a_disconnect_stays_refused_after_a_restart` covers the new call, so it could not fail before.
Only the tester's script, which failed and now passes, has checked that the link makes that call.

**Cost.** A [reconnect within the 5 s](reconnect-refuses-queued-action-early.md) and a [kill during that wait](crash-holds-unsent-refuse-action.md) needed further fixes.
