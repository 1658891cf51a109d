# A copy that was already open repeated an effect of its original

**Found by:** a model tester of the core.

**Symptom:** A copy on the same machine was opened once. The original ran a `local` action offline, and the copy ran it again after its first sync.

**Cause:** The copy read the original's guard only at its first open, and the original never read the copy's.

**Fix:** Both read the [related guards](second-restore-repeats-effect.md) at each submission, and hold the lock of the index until their own guard has the decision.
Before a store sends a held action that another has committed locally, it writes the duplicate record, so the gate refuses it.

**Test:** `open_copy_and_its_original_repeat_no_effect`, `gate_does_not_commit_what_a_copy_holds_and_its_original_has_run`, `copy_fetches_the_record_of_a_gated_commit_of_its_original`.

**Cost:** Submissions to two stores of one device on one machine run in turn, so a process that is paused in one delays the other.
