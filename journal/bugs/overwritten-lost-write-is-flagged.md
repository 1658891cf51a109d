# After two restores, a later rule returned a value that an accepted write had replaced

**Found by** a model tester of the core, with separate processes.

**Symptom.** A restore lost a member's overwrite, which a phone had. A policy then reserved the key for owners, and a second restore followed. The phone
edited the key offline and reported. The value from before the member's overwrite returned as a conflict.

**Cause.** A reupload judged an accepted write by each unseen rule from before the last restore, and retired the needless markers afterwards. It retires
one only if the item has no later write.

**Fix.** Ingestion omits the rules that were set in a later log than the one which accepted the write.

**Test.** `rule_of_an_earlier_hold_returns_no_value_beside_the_overwrite_of_an_accepted_write` failed without the fix. The script passes.

**Cost.** Each batch of a reupload reads `\0rule-origins` and lists `\0positioned/`.
