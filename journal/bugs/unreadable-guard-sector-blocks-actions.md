# One bad sector in the rollback guard suspended every action for good

**Found by.** A model tester of device faults, on real processes.

**Symptom.** A read of one of the guard's four copies failed with `EIO`. Every submission failed, and no sync changed that.

**Cause.** The first read error ended the load, although the other copy was intact.

**Fix.** An unreadable copy counts as a damaged one, and a write needs only one copy to succeed. A slot without a readable copy
is damage if a second pass confirms it. If no slot can be read, the error stays, because the disk may return.

**Test.** `one_unreadable_block_loses_nothing_and_an_unreadable_slot_is_damage`, which failed without the fix. The tester's script passes.

**Cost.** While a block is bad, its slot has one copy.
