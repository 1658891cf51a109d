# A drain never ended if the node had the fastest disk

- **Found by:** a model tester of nodes.
- **Symptom:** `remove-node` timed out, and shards kept four voters.
- **Cause:** A leader never removes itself, and handed over only to a voter that was about as fast.
- **Fix:** A leader that must leave hands over to any voter that stores entries, a healthy one first.
- **Siblings:** The slower successor would have handed the shard back, so a voter that can be removed gets no leadership from a working leader. Every move of a replica takes this path.
- **Test:** `drain_of_the_node_with_the_fastest_disk_ends`.
