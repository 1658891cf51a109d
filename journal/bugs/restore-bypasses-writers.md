# After a restore, a forbidden write replaced an owner's rule unflagged

**Found by.** A model tester of upgrades and restores, on real processes.

**Symptom.** A restore lost a policy that restricted `rule/` to owners. A member and the cloud service wrote there
before the owner's store reported. The policy came back, and the owner's values were gone on every replica.

**Cause.** `writers` was checked only at ingestion, against the restored log's older policy. A reported removal
re-examined the hold's puts, but it did not bring back what they had replaced, and it ignored deletes.

**Fix.** A reupload that brings a policy or a removal ends with a recheck (`authority/reupload/recheck.rs`) of the
writes since the restore that the reporter has not seen with a position. It copies the replaced values from the log, in
bounded rounds, so storage compacts no held household. Copying each replaced value to a private item was considered and
not built: a batch of deletes could exceed a Raft entry, and the copies would count against the quota.

**Test.** `restore_rules::reports::lost_policy`, and `superseded_values_stay_until_a_restore_hold_ends` in the storage
crate. All failed without the fix, except `flag_brings_back_no_value_that_an_owner_has_replaced`, which guards the fix
itself. The simulator does not change the policy in a lost period.

**Cost.** A held household's files grow with its writes, and its deleted values are erased only after the hold. Such a
report scans the log up to three more times. A policy that is reported after an override applies only to later writes. A value from before the fork cannot return
if a node of an earlier release has compacted it during the hold. A put is then flagged with a delete.
