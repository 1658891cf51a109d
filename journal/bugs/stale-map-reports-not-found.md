# A node that missed `add-shards` answered 404 for an existing household

**Found by** a model tester of the operator's commands.

**How it showed.** A partitioned, draining node answered 404 to a read and to a deletion.

**Cause.** The node compared the shard with the count in its own map.

**Fix.** For a shard that its map lacks, a node reads the metadata group's map, and answers 503 if it cannot.

**Test.** `node_that_missed_added_shards_does_not_deny_their_households` got 404 from the previous release's binary.

**Cost and limits.** A request for a shard that does not exist costs a read of the metadata group.
