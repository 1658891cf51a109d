# An effect started after a slow disk sync had outlasted its permit

**Found by** a model tester.

**Symptom.** A handler started later than its permit allows, without a recheck.

**Cause.** The permit was checked before the start record and the guard were synchronized to disk.

**Fix.** The device checks the expiry again directly before it calls the handler, and otherwise renews the permit. A permit that arrives
in its last 2 s gets 2 s for those writes, so that a slow link does not end an effect.

**Test.** `effect_whose_permit_expires_after_its_start_record_runs_only_with_a_new_one`. Its first version, which expected `not_run`,
failed without that check.

**Cost.** A round trip for such an effect. See `slow-guard-sync-drops-effects.md`.
