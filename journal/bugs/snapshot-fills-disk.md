# A lagging replica filled its disk with a snapshot again and again

- **Found by:** a model tester of the cloud node.
- **How it showed:** A node that lacked 4 MB of a 140 MB shard, with 97 MiB free, never caught up.
- **Cause:** The receiver staged the whole shard beside its outdated copy, and never read the free space.
- **Fix:** An import claims its space when it has the header. If both copies do not fit, it deletes households of the
  old one first. They stay as damaged households with their heads, so an interrupted transfer ends in another snapshot
  or in repairs. Repairs follow the same rule, and none runs beside a snapshot of its shard. Sharing files between the
  copies is not possible, because each node writes its own.
- **Test:** `snapshot_replaces_an_outdated_copy_that_leaves_no_room_for_it` in the storage tests failed before the fix.
- **Cost:** During such a transfer the node has no copy of the deleted households. A majority without it has every entry
  of that copy.
