# `confirm-disk` ended no stall beside a demoted node with an empty disk

- **Found by:** a model tester of the operator's procedures.
- **Symptom:** Two of three nodes failed in turn, and the first returned empty. `confirm-disk` named the shards, which stayed stalled.
- **Cause:** The takeover needs the learner's vote, and only a leader could create that replica. A restarted survivor also gave the empty node no map.
- **Fix:** The confirmed voter creates the learner with an empty log under its id. It recovers and votes as an old disk does. Counting its abstention instead would let two confirmed voters lead one term.
- **Siblings:** A restarted survivor, a truncated log, the metadata group, and both voters confirmed across a partition. If the survivor's log has a promotion or an unfinished demotion, the lost disk may have committed entries with the dead voter, so the stall remains. [Leftover data of the shard](confirm-disk-fails-beside-damaged-catalog.md) is deleted.
- **Test:** `confirmed_survivor_replaces_the_lost_voter_with_an_emptied_learner` and `confirmation_of_both_voters_beside_an_emptied_learner_loses_nothing`, which failed before, and `emptied_learner_that_may_have_been_promoted_replaces_no_lost_voter`.
- **Cost:** One message in peer protocol 5.
