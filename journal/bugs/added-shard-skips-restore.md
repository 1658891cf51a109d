# Two empty disks revived an added shard from an outdated replica

- **Found by:** a model tester of the cluster and backup fixes.
- **How it showed:** A node stopped just after `add-shards`, and the other two later lost their disks. The shard resumed by
  itself, `restore --stalled-shards` skipped it, and its households were gone.
- **Cause:** The [start with a quorum](node-death-stalls-new-shard.md) took every voter in another boot for a late one. The
  survivor's map still listed the shard as added.
- **Fix:** A node that had a map at the addition, and has booted with an empty disk since, creates no initial replica unless
  every other voter has one in term 0. It stores that fact with its map, so a restart keeps it.
- **Test:** `empty_disks_form_no_quorum_with_a_voter_that_stopped_during_the_addition`. The script and 3,000 seeds of
  `random_faults_lose_nothing_and_heal` pass.
- **Cost:** A flag for each voter in `added_shards`, and the record `forgotten_shard_count` in a node's stored map.
- **Failed attempts:** Treating every node that booted with the shard in its map as emptied stalled 49 of 1,900 seeds.
  Without the flag, a node that had never stored anything passed for emptied, which stalled 9 of 1,200.
- **Limits:** A voter that had no committed map at the addition, or that the metadata leader had not heard, still counts as
  late.
  [A later fix](added-shard-records-wrong-boot.md) replaced the flag and the record.
