# A node that died before a new shard's first election stalled that shard

**Found by** a model tester of the operator's tools.

**How it showed.** A node answered the check of `add-shards` and died. The new shard had no leader beside two live voters.

**Cause.** A node without a replica could not tell a new shard from a lost disk, so it waited for every initial voter.

**Fix.** The map that adds a shard names the boot id of each initial voter, as the metadata leader has heard it. That boot began
before the shard existed, so a node that is still in it has forgotten nothing: it creates its replica and skips recovery. A voter in
another boot creates its replica once the group has left term 0. That replica equals an old disk, and recovers as one. The record goes
when every initial voter has acknowledged or is removed.

**Rejected.** Letting the metadata group choose other voters needs a fence for the first group, and leaders of protocol 2 would not
obey it. Treating the late voter as an empty disk leaves the shard with two voters, so that one lost disk would stall it for good.

**Test.** The four simulations in `added_shards.rs` failed before the fix. `new_shards_start_although_an_initial_voter_died` runs real
processes. The script and 6,000 further seeds of `random_faults_lose_nothing_and_heal` pass.

**Cost.** The map record `added_shards`, and the change `MarkReplicated` in Raft protocol 3. If the metadata leader does not monitor
every node, it contacts each once, which delays an addition by 0.7 s.

**Limits.** The shards of a new cluster, and those that a metadata leader of fd4c218 adds, still need all their voters. So does a shard
of which a majority restarts before creating it, as in [a restart beside a dead node](../limits/old-disks.md).
