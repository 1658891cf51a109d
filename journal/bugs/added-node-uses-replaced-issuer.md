# A node that was added after a restore used a replaced issuer

- **Found by:** a model tester of the operator's tools. It was a lead from the code.
- **How it showed:** `add-node` from an outdated directory gave the node the old issuer, and it served with that.
- **Cause:** The restored cluster map had no issuer to override a node's files.
- **Fix:** Every cluster restore stores the checked issuer in the map.
- **Test:** `node_that_is_added_after_a_restore_ignores_a_replaced_issuer_in_its_files`.
- **Cost:** One more command in a restore, which needs a quorum in every shard.
