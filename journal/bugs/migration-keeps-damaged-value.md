# A value that was damaged in a 0.1.0 store was still served after the upgrade

- **Found by:** a model that audited the device store.
- **Symptom:** one changed byte of a synchronized value survived the migration and every sync, with a valid checksum.
- **Cause:** format version 1 has no checksums, and the migration sealed what it found.
- **Fix:** a migrated store sends the cloud a digest of each page of its items, at the same end of the log. A difference starts a rebuild.
- **Test:** `sync_rebuilds_a_migrated_store_only_if_it_differs_from_the_cloud`. In an experiment every simulated session compared its
  store, which showed that the digest must omit the authority's private items.
- **Cost:** once for each migrated store, a round trip for every 1,024 items or 1 MiB, which the node reads. The new request needs the feature `COMPARISON`.
- **Rejected:** a rebuild of every migrated store, because a healthy one would show nothing after an interrupted download.
- **Not covered:** [unsent values](../limits/only-copy-on-a-device.md). While the log keeps growing, a later sync continues.
