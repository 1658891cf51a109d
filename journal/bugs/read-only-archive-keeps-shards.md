# A node that could only read the archive kept its shards

- **Found by:** a model's reading of the code.
- **Symptom:** With a read-only mount or credentials on one node, the service's writes in its shards would get 503 for good.
- **Cause:** The probe that decides whether a node hands over its shards only read the register.
- **Fix:** It also writes and deletes an empty object. If no node can write, none hands over, as in any other outage.
- **Test:** `location_that_can_be_read_but_not_written_is_unreachable`. The handover is that of `only_a_node_that_alone_cannot_reach_the_archive_hands_over_its_shards`.
- **Cost:** Two more requests a second for each node, only while some node's flushes are failing.
