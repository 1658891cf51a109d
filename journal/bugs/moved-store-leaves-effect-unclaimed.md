# A store on a new machine left a forgotten effect pending (K14)

**Found by** a model tester of the gate.

**Symptom.** A backup from before a held action was restored without its guard. The action committed, and stayed pending and charged until its expiry.

**Cause.** The store could not exclude that its original was offline and would claim the effect, so it waited.

**Fix.** It cannot exclude that, but its first sync replaces the other stores, and already ends their claimed effects. It now also asks the gate to end
their unclaimed ones as `not_run`. The gate does that only without a permit, so the effect never runs. The store still waits if another one has
synchronized since, or if the submission follows the replacement.

**Siblings.** A lost guard, a repair without a guard, and a group's effects take the same path.

**Test.** `store_ends_the_unclaimed_effect_of_a_forgotten_action_unless_another_coexists` failed without the fix.
`store_keeps_the_unclaimed_effect_that_a_replaced_store_submits_after_the_replacement` checks the bound.

**Cost.** An original that stays offline from its copy's first sync until after the commit finds its effect `not_run` and refunded. So does a
resubmission after that sync, as on a restored store.
