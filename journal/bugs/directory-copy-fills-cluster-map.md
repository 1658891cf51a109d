# The directory's copy filled the cluster map

- **Found by:** a model tester of the operator's tools.
- **Symptom:** At 75 nodes no rotation or restore succeeded.
- **Cause:** All records shared 64 KiB, and the copy took 800 bytes a node.
- **Fix:** The records share no limit. Each has 1 MiB, and each writer bounds its own. The copy is compressed, and one of 0.4.0 still opens.
- **Siblings:** `backup_required/SHARD`, the generations and the settings digests of the nodes, and the list of gaps also grew in that room.
- **Test:** `records_that_grow_with_the_cluster_displace_no_credential`, `copy_of_a_directory_with_1000_nodes_is_small_and_whole`.
- **Cost:** Under 64 KiB in each copy of the map at 1,000 nodes. No cluster of that size was run.
