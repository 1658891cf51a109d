# A lagging replica filled its disk with a snapshot again and again

- **Found by:** a model tester of the cloud node.
- **How it showed:** A node that lacked 4 MB of a 140 MB shard, with 97 MiB free, never caught up.
- **Cause:** The receiver staged the whole shard beside its outdated copy, and never read the free space.
- **Partial fix:** An import claims its space when it has the header, and is refused if that is not free. So the disk does
  not fill. No repair runs beside a snapshot of its shard.
- **Still open:** The replica does not catch up until it has room for both copies.
- **Failed attempt:** The receiver deleted households of its old copy to make room. That
  [lost a household](paused-replicas-discard-their-copies.md), and was undone. A safe version has to take the replica out
  of the voters before it deletes anything. Sharing files between the copies is not possible, because each node writes its
  own.
- **Test:** `snapshot_without_room_for_both_copies_is_refused_and_deletes_no_acknowledged_entry` in the storage tests
  covers the refusal. The script `node/snapshot-fills-disk.py` shows the open part.
