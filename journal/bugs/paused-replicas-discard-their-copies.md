# Paused replicas on nearly full disks deleted their intact copies

- **Found by:** a model tester of the fixes to the cloud node.
- **How it showed:** With all three disks inside the reserve, two nodes were paused for 13 s each, and the third then
  restarted with an empty disk. A household that all three had stored was lost, and its reads returned 500.
- **Cause:** The first fix of [snapshot-fills-disk](snapshot-fills-disk.md) deleted live households at a snapshot's header
  to make room. A leader change abandoned the transfer. The replica caught up from the log, and voted and led without the
  household.
- **Fix:** That part is undone. An import frees only the households that a snapshot at or after the local applied index
  lacks. Their deletion is committed, so the replica applies it before it can serve as leader. They are freed also if the
  snapshot is then refused. A repair frees nothing. A node that has no room for a repair hands over its leaderships until
  the household is repaired, so that an intact replica serves it.
- **Test:** `snapshot_without_room_for_both_copies_is_refused_and_deletes_no_acknowledged_entry` and
  `refused_snapshot_frees_only_the_households_that_were_deleted_before_its_index` in the storage tests, and
  `node_without_room_for_a_repair_does_not_lead_until_it_is_repaired` in the consensus simulation. Each failed before the
  fix.
- **Cost:** A repair waits until the disk has room for both copies.
