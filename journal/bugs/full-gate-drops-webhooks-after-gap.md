# After a restore with a gap, webhooks that a full gate had not stored were never sent

**Found by** a model tester of reconnect storms.

**Symptom.** Of 300 webhook actions that first left their device during the hold, 44 committed as `unknown`, and stayed charged.

**Cause.** An action counted as new only in the first session that sent it, or if the gate had stored it then.

**Fix.** If that session's answer is `Full`, the device durably records that no gate has the action. Its next request clears that record before it leaves.

**Siblings.** Groups, and a session whose `Hello` was refused, whose proof now survives a restart. A copy of the store leaves such an action to the original, as it does an unsent one.

**Test.** `webhook_that_a_full_gate_has_not_stored_is_sent`, and for the opposite error `webhook_whose_reply_was_lost_after_that_of_a_full_gate_is_unknown`.

**Cost.** Each repeated request of such an action needs a durable write on the device.
