# An edited zone or weight was ignored on an empty disk

**Found by:** a model tester of the operator's tools.

**Symptom:** A node that was recreated in another zone kept its old zone in the map, also after a cluster restore.

**Cause:** Without `placement.json` the node took its configuration for the accepted one, which is right only for an upgraded disk.

**Fix:** An empty disk starts from the node's values in `cluster.initial_nodes`. An added node has none, so its configuration applies.

**Test:** `edited_zone_applies_on_an_empty_disk`. It failed before the fix.

**Cost:** On an empty disk, an added or edited node's configuration replaces a zone or weight that only the admin API had changed.
