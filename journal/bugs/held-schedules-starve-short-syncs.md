# Every sync resent the actions that the gate holds

**Found by** a model tester of limits.

**Symptom.** With 100 schedules each sync sent 208 KB ahead of a new action, which syncs of 5 s at 32 kbit/s never reached.

**Cause.** What an answered action waits for was known only to the session that had got the answer.

**Fix.** `RepetitionFilter` (`action/session/repetitions.rs`) derives that from the stored cause and the replica, in every session. It replaces four kinds of wait. An action that the replica shows waiting at the gate is not sent, nor one for which it shows no room. One whose hold the download has not reached follows all others.

**Siblings.** Approvals, `fresh_from`, dependencies, groups, the outbox. Everything is still resent during a restore hold and by a restored store.

**Test.** `new_session_sends_neither_the_actions_at_the_gate_nor_those_without_room`, `new_action_precedes_the_held_ones_that_the_replica_does_not_show`.

**Cost.** A decision that the gate made while the device was away arrives with the download. Only behind more than 256 writes does the device ask for it, after its other requests (`decision_on_a_held_action_is_requested_ahead_of_a_long_download`). A stale read of a waiting action is found when its wait ends, not at the next sync.
