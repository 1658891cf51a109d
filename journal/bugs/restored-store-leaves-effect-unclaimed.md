# A restored store neither ran nor ended the effect of an action that it had forgotten

**Found by** a model tester of the gate.

**Symptom.** A store was restored from before an action that the gate held and later committed. The spend stayed charged until the expiry.

**Cause.** Only an entry makes a store claim a permit, and the payload was lost with the entry.

**Fix.** A process with a handler writes a stop cause into the record of an unclaimed commit that has no entry. The gate ends the effect of
such an uploaded record as `not_run` if it has issued no permit. That also applies `action cancel` of such a commit at once.

**Test.** `store_ends_the_unclaimed_effect_of_a_forgotten_action_unless_another_coexists` failed before the fix.

**Cost.** A resubmission after that sync gets `not_run`. A device that has had a copy needed [another fix](moved-store-leaves-effect-unclaimed.md).
