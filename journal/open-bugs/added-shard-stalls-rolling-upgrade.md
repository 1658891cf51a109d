# `operator/added-shard-stalls-rolling-upgrade`

Found by a model tester of recent fixes. Rank 2. A regression of "Register the voters of an added shard before they create it": 72a7d44c and 225c0eee pass.
Needs FD4C218_HOMESTATE. The kill must precede the registration, so the script makes up to 14 attempts (1 to 3 were needed).

**Promise.** RAF-1. CHANGELOG.md: "Replace one node at a time ... The Raft protocol is at version 3 and works with version 2".
docs/consensus.md: an added shard starts with a quorum, "and otherwise with all of them".

**Trigger and result.** Two of three nodes are upgraded from fd4c218, and one of them leads the metadata group. A shard is added, an upgraded
voter restarts just then, and meanwhile the old node becomes the metadata leader (the script uses `prefer-leaders`; random runs with kills showed the
same stall twice without it). With every node up, the shard has no leader for as long as the old node leads, the cluster is
unhealthy, and `safe-to-stop --wait` fails for each of its voters, the old node included. So the documented rolling upgrade cannot finish.
Upgrading the old node against `safe-to-stop` ends it. No data is lost.

**Cause.** The map has the voter as `Pending`. `RegisterVoter` is of protocol 3, so it is dropped on the way to the old leader, and
`complete_bootstrap` never creates a replica with `Origin::Unregistered`. The fd4c218 voter waits for that replica, so the group stays in term 0.
The `may_register` fallback in `join_added_shard` helps only once the shard has a leader.
