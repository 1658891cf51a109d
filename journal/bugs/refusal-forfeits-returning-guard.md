# A refusal kept a store from taking its guard back

**Found by:** a model tester of the core.

**Symptom:** An action was refused while the guard was missing. The guard returned before any sync, and the store stayed a new holder with no share. At the limit of 5,000 refusals, `explain` returned a refusal and `submit` an error.

**Cause:** The refusal advanced the successor's guard, which was taken for a sign of a sync. `explain` did not check the room for a refusal.

**Fix:** The store records the sequence that refusals, cancellations and requests have reached. The reinstated holder finds them among its [related guards](second-restore-repeats-effect.md). `explain` and `submit` share one check.

**Test:** `store_returns_to_its_guard_after_a_refusal_which_stays_final`, `explanation_fails_like_the_submission_if_the_guard_has_no_room_for_a_refusal`.

**Cost:** None.
