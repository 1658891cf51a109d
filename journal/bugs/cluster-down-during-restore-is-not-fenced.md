# A cluster that was down during a restore from a second location was not fenced

- **Found by:** a model developer, as the limit of [an earlier fix](take-over-at-second-location-does-not-fence.md).
- **How it showed:** The replaced cluster started again, and confirmed the cloud service's put. Nothing stopped its webhooks or
  grants. The same held for a restore from a stopped archive.
- **Cause:** A cluster looked for a restore only at its running archive.
- **Fix:** A restore writes `replacements/<cluster>` before it takes a location. Each node polls for that at the cluster's other
  locations. Webhooks, segments (and so grants and activations), the service's writes and backups wait for a poll of the last 3 s.
  The cluster map keeps the result, until `move-archive` or `stop-archive` dismisses it.
- **Test:** `cluster_that_was_down_during_a_restore_from_a_location_without_its_archive_is_fenced` failed with the previous program.
- **Cost:** One request a second from each node to each other location. A silent one delays what waits by up to 3 s, once for each
  start of a node. The object and the map record `replacement/<id>` are new, and fd4c218 ignores both.
- **Rejected:** A fence at the archive too: a drill from a copy of the second location would stop production. Waiting for a location
  that fails: the loss of any copy would stop the cluster.
- **Limits:** A cluster that cannot read the restore's location has no input that differs from an outage of that location.
