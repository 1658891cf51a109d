# The console hid part of what an approval releases

**Found by:** a model tester of the console.

**Symptom:** A long payload was clipped, and a group's actions that needed no approval were missing.

**Cause:** The gate's list had only the actions that wait for an approver.

**Fix:** Each approval has `group_actions`, with their kinds and spends. The page shows them with their total, and clips
no payload.

**Siblings:** `action approvals` prints them too. The payloads of a group's other actions are not shown, and the
bindings' record lacks the list.

**Test:** `console_shows_all_that_an_approval_releases_and_the_real_charge`.
