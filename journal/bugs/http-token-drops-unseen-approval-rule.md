# `http-token` replaced an approval rule that its daemon had not downloaded

**Found by:** a model tester of the gate.

**Symptom:** During a stall of 2 s, `policy/set` returned 200, and the next order needed no approval.

**Cause:** The daemon checked the rights against its own replica.

**Fix:** The request says that its caller lacks an approver's rights, and the authority checks it against its own policy. The
check on the device is gone. A repetition of an applied request still succeeds.

**Siblings:** `device/remove`, `member/remove`, and the bindings' `call`. During a restore hold a budget can still be changed
if only an awaited store has the rule.

**Test:** `authority_refuses_a_caller_without_approver_rights_under_its_own_approval_rule`.

**Cost:** A change of the sync protocol.
