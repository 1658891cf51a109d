# A successor from an outdated directory reused removed node ids

**Found by** a model tester of the operator's tools.

**How it showed.** Nodes 4 to 6 were added and removed. `init --from` an earlier copy of the directory gave those ids again, the restore
exited 0, and a device refused every node.

**Cause.** Neither that copy nor the backup had the ids.

**Fix.** The backup's cluster state lists the members and the revoked nodes. A restore into a cluster with the same node issuer revokes
the used ids. If a member has one, it refuses before it takes the location over. `init --from` the refused cluster then gives unused ids.

**Rejected.** Ids from the clock need no record, but change the ids of every successor, which scripts and `{node}` addresses depend on.

**Test.** `restore_refuses_a_successor_with_a_used_node_id_and_revokes_the_other_used_ids` failed before the fix. The tester's script
requires the first restore to succeed, so it stops at the refusal.

**Cost.** The record `deployment` in a backup, and a second `init --from` in this case.

**Limit.** A location that only fd4c218 has written has no such record.
