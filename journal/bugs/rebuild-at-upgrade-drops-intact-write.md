# A rebuild at the first open after the upgrade dropped an intact write

**Found by** a model tester of the device store, with separate processes. It is a remainder of [the fix at the first open](repair-drops-transaction-that-fd4c218-split.md).

**Symptom.** Under fd4c218 a tablet received the positions of a part of a merged transaction, and saved a write. An unrelated page was lost before the
upgrade. The repair dropped the tablet's intact write, and reported it as lost.

**Cause.** Only an intact store with free disk space had its transactions' boundaries restored, and only at its first open.

**Fix.** Every rebuild restores them among the salvaged rows, and so does a repair that fd4c218 began. The state, the actor table and the index
of the pending rows show which writes were destroyed. A gap in which none of those can lie is no damage.

**Test.** `a_split_transaction_survives_damage_to_any_other_page` and `a_repair_that_an_earlier_release_began_keeps_a_split_transaction` failed
without the fix. `a_split_transaction_with_a_destroyed_write_is_not_intact` checks that no part of a damaged transaction returns. The tester's script passes.

**Cost.** A rebuild and its prediction read each page once more.

**Limits.** A gap still counts as damage, and its transaction is reported as lost, if that evidence is gone: the state or the actor table is
destroyed together with another page, or the rebuild by fd4c218 was incomplete.
