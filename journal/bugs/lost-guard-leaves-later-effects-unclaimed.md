# After one lost guard, every forgotten effect stayed pending

**Found by** a model tester of the fixes.

**Symptom.** A device had once lost its guard or had a copy. A later restore lost a held action, whose spend stayed charged until the expiry.

**Cause.** Any second holder, however old, counted as a store that might have the payload.

**Fix.** The guard's log shows that this holder submitted the action, and at which position. Only a later copy can have it.

**Test.** `store_that_once_lost_its_guard_ends_a_forgotten_effect_unless_a_later_copy_has_it` failed before the fix.

**Cost.** None. A store without its guard needed [another fix](moved-store-leaves-effect-unclaimed.md).
