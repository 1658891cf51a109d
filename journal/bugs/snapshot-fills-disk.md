# A lagging replica filled its disk with a snapshot again and again

- **Found by:** a model tester of the cloud node.
- **How it showed:** A node that lacked 4 MB of a 140 MB shard, with 97 MiB free, never caught up.
- **Cause:** The receiver staged the whole shard beside its outdated copy, and never read the free space.
- **Fix:** An import claims its space when it has the header, and is refused if that is not free. No repair runs beside a
  snapshot of its shard. If the snapshot would fit without the outdated copy, the refusal says so. The leader then commits the
  replica's removal, which deletes that copy, and adds it again as a learner. It does so only if its log can no longer catch the
  replica up, its own copy is intact, and at least two other voters exist and are all current.
- **Failed attempt:** The receiver deleted households of its old copy while it was a voter. That
  [lost a household](paused-replicas-discard-their-copies.md), and was undone. Sharing files between the copies is not possible,
  because each node writes its own.
- **Tests:** `snapshot_without_room_for_both_copies_is_refused_and_deletes_no_acknowledged_entry` covers the refusal.
  `follower_without_room_for_two_copies_is_rebuilt` failed without the removal.
  `outdated_copy_stays_if_the_snapshot_cannot_fit_or_another_voter_is_down` guards its conditions.
- **Cost:** The shard has two voters during the rebuild. With a replication factor of 2, or beside a dead voter, the replica
  still needs room for both copies.
