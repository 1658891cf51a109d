# `backup/repaired-report-drops-replaced-value`

Found by a model tester of recent fixes. Rank 1 (a forbidden write removes a confirmed value). A gap in 96be7935. 72a7d44c loses the value too.

**Promise.** docs/restore.md: a reported policy flags the hold's forbidden writes, "and the values that they replaced return beside them". ACT-15, DEV-1.

**Trigger and result.** A restore loses a `writers` policy. In the hold a member overwrites an owner's archived value twice. A second restore loses those writes, and the member
reports them. The laptop with the policy repairs one page of an unrelated value, without a reported loss, and reports. The item is the forbidden write beside a delete, and the owner's
value is on no replica. Without the damage it returns. No override is needed.

**Cause (from the code).** The member's report omits its first write, so the second does not name the owner's value. The recheck (reupload/recheck.rs) then relies on that value being
live on the reporter (`is_live_on_device`), but a repair has already downloaded its retirement. `copy_replaced_values` (store/integrity/reported_rules.rs) skips puts with `position <= fork`.
