# A restore undid a cancellation beside a full guard

**Found by** a model developer, as a lead from the code.

**Symptom.** With 10,000 unsynchronized commits, a held action was cancelled. The store was restored, and the action committed.

**Cause.** A full guard silently omitted cancellations, and requests for actions that could also run locally.

**Fix.** Those have 4,000 more entries. Beyond them `action cancel` saves the cancellation and returns an error that asks for a sync.

**Test.** `cancellation_beside_a_full_guard_survives_a_restore_of_its_store` failed before the fix.

**Cost.** A guard that also has 5,000 refusals then has less room for the amounts of its spends.
