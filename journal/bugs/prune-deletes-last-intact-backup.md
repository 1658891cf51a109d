# `backup --keep` deleted the last intact backup of a large shard

- **Found by:** a model tester of the fixes of restores.
- **Symptom:** A pack was damaged after its upload. The next backup shared it, and the prune deleted the only backup without it.
- **Cause:** The first [fix](later-backups-share-damaged-pack.md) trusted any scrub since the first kept backup.
- **Fix:** A prune also reads the packs that every kept backup has and the oldest deleted one lacks. On damage it deletes nothing, and the next backup scrubs.
- **Siblings:** Incremental and full backups, and scheduled ones.
- **Test:** `prune_keeps_the_last_intact_predecessor_of_a_damaged_pack`.
- **Cost:** The pruning node reads each pack of a large shard once. It was not timed.
- **Limit:** Damage to a pack that every backup shares is found only at the next scrub. No prune makes that worse.
