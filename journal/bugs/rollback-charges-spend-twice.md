# The unsynchronized spends of a backup were charged twice

**Found by** model testers of the gate and of restored stores.

**How it showed.** A backup had spends that the cloud lacked, over 32 later processes spent, and the store was restored, with or without its
guard. `spent` and `overdraft` counted the backup's spends again.

**Cause.** A holder lists 32 histories and archives or combines older ones. The merge added each history that only one version listed,
although the other had archived or combined it.

**Fix.** The merge adds only the histories that the other version provably lacks. While the counters have concurrent versions, the
overlap of the counter ranges in the action records supplies the rest. A first attempt missed an action that both histories
committed with equal records.

**Test.** `unsynchronized_spends_of_a_backup_are_charged_once` failed without the fix. The script passes.

**Cost.** While a holder's counters have concurrent versions, which its next sync ends, each ledger update and budget status reads
every action record. In a fork of over 30 histories, an action that both committed is charged once if its two records were
merged first. A replica of an earlier release still merges in the old way.
