# A temporary outage unpinned a shard

- **Found by:** a model tester of nodes.
- **Symptom:** After a pinned node had been down and returned, the pin was gone.
- **Cause:** The temporary replacement overwrote the operator's nodes.
- **Fix:** While any node is down the pin stays unchanged, and the layout computes its replacements.
- **Siblings:** The outage of a node outside the pin, which changes the lines too.
- **Test:** `pin_outlasts_an_outage`.
