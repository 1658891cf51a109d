# A refused creation bound its external id to the full shard

- **Found by:** a model tester of nodes.
- **Symptom:** Every retry of that customer's creation was refused, while other shards had room.
- **Cause:** The id is reserved before the creation, and the probe that chose the shard did not ask for room.
- **Fix:** The probe is `CheckCreation`, which applies the creation's own check. Full shards are skipped. If all are full, nothing is reserved, and only the retry of an id that has a reservation proceeds.
- **Siblings:** Creations without an external id, and `POST /household-ids`, skip full shards too. A shortage of inodes counts as one of bytes.
- **Test:** `external_id_is_bound_only_to_a_shard_that_has_room`.
- **Cost:** A shard that fills between the probe and the creation still keeps the id until it has room. Releasing the id would be unsafe: a concurrent request may have read it, and create the household later.
