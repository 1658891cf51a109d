# Two healthy nodes of three stall (K55)

- **Found by:** the model of `../witnesses.md`, and then a model tester of nodes.
- **Symptom:** Node 1 pauses and is demoted, node 2 dies, and node 1 resumes. The shards stalled until node 2 returned, and `confirm-disk` did not help.
- **Cause:** The two voters that remain after a demotion need each other.
- **Fix:** Only in part. No automatic rule is safe: [the counterexample](../limits/demoted-node-as-second-voter.md). `confirm-disk` on the two running nodes now ends the stall, with every confirmed write. The script stays an expected failure.
- **Siblings:** The survivor has restarted too, the demoted node has the longest log or needs a snapshot, the demotion is uncommitted, and both voters are confirmed across a partition.
- **Test:** `confirmed_survivors_replace_the_lost_voter_and_lose_nothing` and the four after it in `two_voters.rs`, and `takeovers_at_any_time_lose_nothing_and_heal`.
- **Cost:** After the confirmation the lost node counts as the shard's one old disk, until it has caught up or is removed.
