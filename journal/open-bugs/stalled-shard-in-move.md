# A shard that is cut off during `move-archive` stops the service's writes in every shard

The move closes the old location, and the new one becomes active once every shard is uploaded. In between neither can be
restored without a waiver, so a write that was confirmed then would not survive the loss of every disk.

| Option, by reading | Why not |
|---|---|
| Let the uploaded shards answer after a timeout, as in a first backup | Their confirmed writes are then in no restorable location. That trades a lost write for availability |
| Check every shard's quorum before the old location is closed | The partition can begin after the check, as it does in the script |
| Activate the new location with a list of the shards that are still at the old one | It is the fix. A restore, a prune and an export would then read two locations, and the archive's model must check it first. Not built |
