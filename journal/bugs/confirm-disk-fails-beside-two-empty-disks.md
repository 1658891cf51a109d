# `confirm-disk` ended no stall beside two empty disks in a second zone

- **Found by:** a model tester of the cluster fixes.
- **Symptom:** One zone was lost, the second returned empty, and the third had restarted. `confirm-disk` named every shard, and all stayed stalled.
- **Cause:** A restarted node that has not heard all its peers gives an empty disk no map, without which that node does not abstain. Only the confirmation of a takeover waived this.
- **Fix:** Every confirmation of the disk waives it. A node that has heard a member of another incarnation still refuses.
- **Test:** `remaining_half_that_has_restarted_continues_once_its_disks_are_confirmed`.
