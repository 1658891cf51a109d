# A shard's second deletion left its events

**Found by** a model tester of plain use.

**Symptom.** `--wait` succeeded, and the feed and the files still had the request id.

**Cause.** After one drop a segment's `live_bytes` exceeded its `raw_bytes`, so a later drop did not select it.

**Fix.** The count is capped first. `--wait` scans the feed again after a drop.

**Siblings.** A household's deletion takes the same path.

**Test.** `each_deletion_drops_its_events_from_a_segment`.
