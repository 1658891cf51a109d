# An added shard's map named the wrong boot of a voter

- **Found by:** simulator seeds 990058052 and 994006787, and a suspicion from reading the code.
- **How it showed:** Beside a dead node, an idle node was safe to stop and restarted while a delayed addition committed. Both became
  voters of the new shard, which got no leader. In a simulation of that case, an emptied voter revived the shard from an outdated replica.
  In the second seed the addition waited 2.2 s for its commit. Three of five voters restarted in that time, two without a stored map.
  Those two counted as emptied, and each waited for the other's replica, with every node up.
- **Cause:** The metadata leader recorded the boot that it had last heard: one that had just ended, or none.
- **Fix:** Each voter registers its boot and a disk id in the map before it creates its replica. On another disk it counts as emptied.
  A recreated metadata group marks pending registrations as lost, because its predecessor may have completed them.
- **Test:** `voter_that_was_safe_to_restart_starts_a_shard_that_is_added_during_its_restart` and
  `emptied_voter_that_was_not_heard_at_the_addition_revives_no_outdated_replica` failed before the fix. The seeds and 1,200 further
  seeds of `random_faults_lose_nothing_and_heal` pass.
  `shard_starts_although_a_majority_restarted_or_was_emptied_before_its_addition_committed` repeats the second seed's trace. Before
  the fix it ends in the same state: two followers in term 0, one recovering replica and two absent ones.
- **Cost:** `RegisterVoter` in Raft protocol 3, and `disk_id` in a node's stored map. An added shard needs a second metadata commit.
- **Limits:** A voter of fd4c218 does not register. It still counts as late if it is emptied under that release, or was not heard at the
  addition and is emptied.
