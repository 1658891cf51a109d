# An action for which the gate had no room stayed held after its cause had ended

**Found by** a model tester of the gate.

**Symptom.** With 256 held actions and 256 pending webhooks, a further webhook action stayed `queue_full` after the outbox had emptied.

**Cause.** The device sent it again only when the gate had room to hold it.

**Fix.** It also does when its replica shows room in the outbox or the end of the restore hold. After a wait for a recall, whose end the
replica does not show, it retries with a delay that doubles from 1 s to 60 s.

**Test.** The two tests in `full_gate.rs`, which failed without the fix.

**Cost.** Those retries.
