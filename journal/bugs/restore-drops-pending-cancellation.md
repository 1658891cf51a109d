# A restore dropped the cancellation of an action that the gate held

**Found by:** a model tester of the core.

**Symptom:** A laptop cancelled a held action offline, and its store was restored. The action committed, without `not_cancelled`.

**Cause:** The guard listed only the cancellations of unsent actions.

**Fix:** It also lists that of an action which the gate may have, or whose effect is pending. A restored store applies it to the entry, to a resubmission, and to the record that its first sync delivers.

**Test:** `cancellation_of_an_action_that_the_gate_holds_survives_a_restore`, `cancellation_of_a_pending_webhook_survives_a_restore`.

**Cost:** Such a cancellation syncs the guard once.
