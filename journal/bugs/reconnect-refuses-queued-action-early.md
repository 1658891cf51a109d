# A reset connection refused a queued action before its send deadline

**Found by** a model tester of [the fix for a disconnect](disconnect-holds-unsent-refuse-action.md), which caused it. No release had it.

**Symptom.** An action with `on_unavailable: refuse` was refused although the daemon reconnected within 0.4 s.

**Cause.** The end of a link made every deadline due, because no timer ran without a session.

**Fix.** The end of a link starts a timer for the remaining deadlines. Only `Device::close` makes them due. A new session releases the action
after `Welcome`, so that a node which accepts only the connection does not make it a held one.

**Tests.** `queued_action_is_refused_only_if_no_reconnect_precedes_its_send_deadline` and `action_does_not_leave_on_a_new_link_before_the_welcome`
failed without the fix.

**Cost.** In an outage the refusal takes the rest of the 5 s. After a reconnect the action waits one round trip.
