# Groups without room leaked their sync waits

**Found by** a model tester of reconnect storms.

**Symptom.** 1,000 groups with `fresh_from` at a gate with one free slot made a sync download 78 MB.

**Cause.** Each member's wait was stored before the gate knew whether the group had room.

**Fix.** Waits are stored once, when the actions are held.

**Siblings.** A submission that is returned for its overtaken writes.

**Test.** `group_without_room_opens_no_sync_wait`.
