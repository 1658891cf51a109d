# Scheduling a spend took the device's transferred share

**Found by:** a model tester of the gate.

**Symptom:** `local_share` fell at once for a spend of the next month.

**Cause:** Each of three callers released the share for any spend that it sent.

**Fix:** `request_release` takes the submission, and skips one with `not_before`.

**Siblings:** Live actions, the backlog and groups.

**Test:** `schedule_leaves_its_devices_transferred_share_alone`.
