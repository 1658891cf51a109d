# A disk from before a cluster restore overwrote the restored cluster

**Found by** a model tester of backups.

**How it showed.** One node of three started with its earlier disk. Confirmed writes read their old values on all nodes, no webhook was sent, and backups were refused.

**Cause.** A restored cluster starts again at term 1 and map version 1, with the same replica ids. Nothing said that the old disk belonged to another history, so its higher terms and map won.

**Fix.** The first committed map gets a random incarnation id (`incarnation.rs`). Raft protocol 3 carries it, and both the transport and the node refuse another one. An empty disk installs no snapshot before it has a map. A refused node without a leader exits and keeps its data.

A map of the previous release is identified by its `cluster_id` record, which every cluster that was backed up or restored has. The upgraded metadata leader also lists the members, and each leaves that list once it has stored the id. Only a listed member may appear without an id.

Two designs were rejected without being built. Starting a new cluster's terms from the wall clock makes safety depend on that clock. Rebuilding the refused node by itself would destroy what may be the only copy, and neither disk shows which history is the later one.

**Test.** In the consensus simulation, `disk_from_before_a_cluster_restore_is_refused_until_it_is_emptied` failed without the fix: the old disk led the metadata group in term 22. The unit tests of `incarnation.rs` and `upgraded_cluster_admits_an_unmarked_disk_only_until_its_node_has_had_the_lineage` cover disks without an id. On real processes, a cluster restored under fd4c218 was upgraded one node at a time, in both orders. It then refused disks from before and after the lost cluster's first backup, under either binary.

**Cost and limits.** Raft protocol 3, negotiated with 2; packets keep their size, and the WAL and the map keep their encodings. A node cannot return to the previous release once it has the id. A disk copy from before both the upgrade and the first backup is refused, where it would have been caught up.

Not covered: a disk copied before a cluster's first map was committed, and nodes that still run the previous release, which check nothing. Later fixes cover [a member that missed the upgrade](unmarked-disk-after-missed-upgrade.md) and [an empty disk](empty-disk-adopts-superseded-map.md).
