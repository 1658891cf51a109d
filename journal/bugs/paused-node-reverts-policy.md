# A paused node undid a confirmed policy or budget change

**Found by:** a model tester of the gate.

**Symptom:** An owner set a limit of 500,000 and then 5,000 while the relaying node was paused. The node resumed and
delivered its copy of the first request, and a spend of 400,000 committed.

**Cause:** An owner's requests had no id or order, so the last arrival won.

**Fix:** `Request::Change` has a random id and the id of the household's previous change, and applies only directly
after that one. A system item lists the last 64 ids, so a retry learns that it has applied. A sender that still waits
names the new last change and tries again. It covers the policy, budgets, splits, revocations and write-offs.

**Test:** `change_whose_reply_was_lost_is_not_applied_again` in the server tests failed before the fix.
`actions/owner_changes.rs` covers each request, with the first copy applied or not. It uses the new request, so it could
not run before the fix.

**Rejected:** Closing a device's older sessions misses a repetition on its newest session. An id alone misses the late
first copy of a request that had timed out.

**Cost:** One more round trip unless the device is already synchronized. The request is extension bit 0 of sync protocol
2, so a device or leader of the previous release keeps working, without the protection.
