# A removed submitter's `writes_on_success` all became conflicts

**Found by:** a model tester of the gate.

**Symptom:** An owner reported the success of a lost phone's effect, and its writes were flagged although no rule forbade
them.

**Cause:** The fix of `cloud-applies-forbidden-success-write` took a removed submitter for a violation of every write.

**Fix:** They are checked with the removed record's member and role. All are flagged only if they reached the cloud after the
removal, as an upload would be.

**Siblings:** A webhook in flight at the removal, and a removed signed-in member.

**Test:** `success_write_of_a_removed_device_is_a_conflict_only_if_it_arrived_after_the_removal`.
