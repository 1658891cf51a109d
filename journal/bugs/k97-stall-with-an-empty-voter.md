# A shard stalled with two voters, one of them empty (K97)

Already fixed: both seeds were traced after the entry was written.

| Seed | Cause and fix | Test |
|---|---|---|
| 74303175 | [A leader whose map lacked its shard removed the other voters](leader-without-map-removes-voters.md) | `node_whose_map_lacks_a_shard_removes_none_of_its_voters` |
| 994006787 | [An added shard's map named the wrong boot of a voter](added-shard-records-wrong-boot.md) | `shard_starts_although_a_majority_restarted_or_was_emptied_before_its_addition_committed` |

The state itself heals too: an empty one of two voters abstains and is rebuilt (`second_of_two_voters_is_rebuilt_from_the_first`,
`disk_loss_during_a_change_from_or_to_two_voters_heals`). Seeds 1000 to 2499 of `successive_rollbacks_during_an_outage_lose_nothing_and_heal`, a fifth
of which empty one of two voters at random times, and of `random_faults_lose_nothing_and_heal` had no stall.
