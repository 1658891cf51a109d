# A leaf dropped the only record of its held action

**Found by** simulator seed 2700002453 (K93), with `--all-features --add-kinds leaves,erasure,archive-gap,restore-cycle,device-damage`.

**Symptom.** The status of a held action became "no action has request_id".

**Cause.** Damage had destroyed the action's entry, which is no loss while the gate holds it. A gap then lost the gate's record. The leaf's reload
saved only its decided records again, because an entry sends a held action.

**Fix.** It also saves a held record that has no entry. The gate then asks for the content, and the action expires as usual.

**Siblings.** A leaf that is restored from a backup without the entry, and a reload after an override.

**Test.** `leaf_returns_a_held_action_that_it_cannot_send_again` failed without the fix. The seed's history is the same up to the former failure.
