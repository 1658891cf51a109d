# A forbidden write stayed unflagged if the operator had replaced the reported policy

**Found by.** The simulator's kind `policy` (seeds 104, 124 and 797 of its first version, with `restore-cycle`).

**Symptom.** A restore lost an owner's `writers` rule, and a member replaced the owner's value during the hold. After a second
restore the owner reported the rule, the operator set the policy again, and the member reported. The owner's value was gone,
with no flag.

**Cause.** A reported write of an earlier hold was judged only by the live policy, and only if that preceded the restore.

**Fix.** A policy change during a hold keeps the versions that it replaces, in system items. The latest one that precedes the
restore and that the uploader has not seen applies.

**Test.** `forbidden_write_of_an_earlier_hold_is_flagged_although_the_operator_has_replaced_the_reported_policy`, which failed
without the fix, and `policies_that_restores_lose_flag_the_writes_that_they_forbid`.

**Cost.** One copy of the policy for each change during a hold. Each batch of a reupload reads those copies.
[Such a change also flagged a confirmed write](later-rule-flags-accepted-write.md).
