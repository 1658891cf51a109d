# After a change of the policy every session resent the actions without a slot

**Found by** a model tester of the gate.

**Symptom.** With 900 of them and a rate of 100 a second, no sync completed again.

**Cause.** A new session compared the policy's position with that of the submission, because the position of the answer was not stored.

**Fix.** The entry stores that position (`Shortage`), with the restore that it follows. Each change repeats a request once.

**Siblings.** Groups, and the answers that 0.4.0 has stored, were also tried in every session.

**Test.** `new_policy_repeats_the_actions_without_a_slot_in_one_session_only`.
