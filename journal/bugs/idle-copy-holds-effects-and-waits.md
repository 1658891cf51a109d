# A copy of a store that never returned left its effect pending and held `fresh_from`

**Found by.** Models' readings of the code. The test reproduced both.

**Symptom.** One of two coexisting stores started an effect and died. The effect stayed pending until the device was removed, and
a wait that had begun within 8 days of its last sync lasted until its action expired.

**Cause.** Only a new holder replaced the device's other stores.

**Fix.** A store also replaces those that have been idle for 8 days by the cloud's clock.

**Test.** `copy_that_became_idle_holds_neither_its_effect_nor_an_earlier_wait` failed without the fix.

**Cost.** The effect is pending for those 8 days, because a dead store cannot be told from an offline one. Replacing a store reads
every action record once.
