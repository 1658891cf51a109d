# A damaged catalog and a failed sync each needed an operator (K140)

- **Found by:** a model reviewer of the documented limits.
- **Symptom:** A node with a damaged catalog exited at each start. After one failed sync of a household file, no checkpoint succeeded until a restart.
- **Cause:** Both were deliberate, and neither had a recovery.
- **Fix:** With more than one replica, the catalog is moved aside and the shards are rebuilt. The WAL stays, with the node's terms and votes. The old files of a shard [stay until it is rebuilt](transient-eio-destroys-catalogs.md), and an erasure waits for their deletion. After a failed sync the node hands over its shards and executes itself again, which replays the Raft log.
- **Rejected:** Syncing again. The kernel may have dropped the pages, and the checkpoint would then release the log that has their only copy. Exiting would need a service manager.
- **Siblings:** A missing catalog, a crash during the replacement, and a snapshot that needs the old files' space. A failed sync of the catalog or of a snapshot was already retried with new files. A damaged version number is refused as a newer format.
- **Test:** `node_whose_catalog_is_damaged_is_rebuilt_and_deletes_its_old_files`, `replicated_node_replaces_a_damaged_catalog_and_keeps_its_files_until_a_peer_has_sent_data` and `node_stores_writes_again_after_a_failed_sync`.
- **Cost:** A disk whose syncs keep failing restarts its node every 30 s.
