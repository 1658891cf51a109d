# `confirm-disk` ended no stall beside a demoted node with a damaged catalog or a lost WAL

- **Found by:** a model tester of the cluster fixes.
- **Symptom:** Both commands succeeded, and the shards stayed stalled.
- **Cause:** A node accepted `StartLearner` only if it had nothing of the shard.
- **Fix:** It deletes the state of a damaged replica or of an orphan, and starts the empty learner when that is durable. The survivor's snapshot would replace that state anyway.
- **Siblings:** A damaged log. A damaged replica that knows a later membership than the survivor is left alone.
- **Test:** `confirmed_survivor_replaces_the_lost_voter_with_a_learner_that_has_lost_its_log_or_its_state`.
