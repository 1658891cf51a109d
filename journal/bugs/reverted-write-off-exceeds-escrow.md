# A reverted write-off exceeded the escrow cap

**Found by:** a model tester of the gate's fixes.

**Symptom:** With an escrow of 1,000, a written-off watch returned while an offline phone held 1,000. `escrowed` was
2,000, and each spent 1,000 offline.

**Cause:** `revert_write_off`, from [an earlier fix](write-off-ignores-returning-holder.md), added to the share with no
check of the cap.

**Fix:** Each settlement reverts at most the cap minus the outstanding shares.

**Test:** `write_off_is_reverted_only_within_the_escrow_cap` in `crates/homestate/tests/actions`. Before the fix it
failed with 1,200 in an escrow of 600.

**Cost:** The excess stays in `spent` until the holder settles with room under the cap, or the period ends. Freeing it
at once would risk `limit`: a holder settles before it downloads the write-off, so after a lost link it may still spend
its old share.
