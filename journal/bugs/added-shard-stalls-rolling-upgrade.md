# A shard that was added during the upgrade waited for an upgraded metadata leader

- **Found by:** a model tester of recent fixes. It came from [voter registration](added-shard-records-wrong-boot.md), and no release had it.
- **How it showed:** A voter restarted during an addition, and an fd4c218 node then led the metadata group. The shard had no leader,
  so `safe-to-stop` refused each of its voters and the upgrade could not finish.
- **Cause:** `RegisterVoter` is never sent to such a leader, and an unregistered voter creates no replica.
- **Fix:** The voter sends that leader an `InsertRecord` with its disk id and boot id. The first such record completes its pending
  registrations. An upgraded leader merges the record into `added_shards` with its next change.
- **Rejected:** Creating the replica without a registration. An emptied disk could then register later, skip recovery and vote twice.
- **Test:** `voters_register_with_a_metadata_leader_of_protocol_2` failed before the fix. The script
  `operator/added-shard-stalls-rolling-upgrade` runs fd4c218, so CI keeps it and requires a pass.
- **Cost:** The temporary map record `voter_registration/NODE`.
