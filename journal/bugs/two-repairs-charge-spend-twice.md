# A spend that two repairs wrote again was charged twice

**Found by** simulator seed 1100091826 on e361adef.

**How it showed.** A store with an unsent escrow spend was copied, and damage destroyed an earlier unsent write in both. The ledger
counted the spend twice, once as an overdraft.

**Cause.** Each repair wrote the action's record under a new version. Two equal records counted as two commits, which they are after a
rollback of a store with its guard.

**Fix.** A repair marks such a record with a reserved `read_position`, and an equal marked record is no further commit.

**Test.** `spend_that_two_repairs_write_again_is_charged_once` failed without the fix.

**Cost.** No format changes. After a rollback of store and guard with a fork of over 30 histories, an action that both sides committed
with equal records is charged once if a repair has also written one of them again.
