# A backup omitted a household that was damaged on the leader alone

- **Found by:** a model tester of backups. Release fd4c218 did not have it.
- **How it showed:** One bit flipped in the leader's log. The backup listed the household under `skipped_households`, although
  two replicas were intact.
- **Cause:** `upload_households` wrote a placeholder as soon as its own replica was damaged.
- **Fix:** It waits until the replica is repaired, and the shard's step is then repeated. It writes the placeholder only after
  four failed attempts for each reachable member, or if the disk has no room for a repair.
- **Test:** `backup_awaits_the_repair_of_a_household_that_is_damaged_on_the_leader_alone`.
- **Cost:** A backup waits a few seconds for a household that it is the first to find damaged on every replica.
