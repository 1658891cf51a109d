# A node that missed `add-shards` gave an external id a second household

**Found by** a model tester of the operator's commands.

**How it showed.** A retried creation took that node's 404 for a deletion, and released the live household's external id.

**Cause.** The node compared the shard with the count in its own map.

**Fix.** For a shard that its map lacks, a node reads the metadata group's map, and answers 503 if it cannot.

**Test.** `node_that_missed_added_shards_does_not_deny_their_households` got 404 from the previous release's binary.

**Cost and limits.** A request for a shard that does not exist costs a read of the metadata group.
