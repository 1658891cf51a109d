# An old disk from just after a shard restore led alone

**Found by** a model tester of the operator's tools, in two scripts.

**How it showed.** A survivor's disk was copied while it was the only voter. When the node later returned to that copy, it confirmed writes
behind a partition, or kept an entry of its own in place of a confirmed one.

**Cause.** A sole voter ended its recovery without an answer, although the group could have grown since.

**Fix.** Unless the operator has recreated the group in this boot, or the replication factor is 1, it waits for its learners and for the
shard's targets, in a map that no peer has a successor of.

**Test.** `old_disk_from_when_it_was_the_only_voter_leads_nothing_alone` found two leaders in one term before the fix.

**Cost.** A sole survivor that restarts beside absent nodes needs `confirm-disk`, as [any other node](../limits/old-disks.md) does.
