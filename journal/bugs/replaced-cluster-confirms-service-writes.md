# A replaced cluster kept confirming the cloud service's writes

- **Found by:** a model review of the archive, as a part of known bug K5.
- **How it showed:** After `restore --take-over` the former cluster answered each put with 200. No device uploads the cloud
  service's writes again unless it has received them, so the restored cluster lacked them.
- **Cause:** The fence stopped the archive, and only what waits for the archive. An idle node did not notice it at all.
- **Fix:** A shard that has met the fence answers the service's writes and decisions with 503. An idle node looks for a fence
  every 3 s. `stop-archive` and `move-archive` end the refusal.
- **Test:** `idle_replaced_cluster_confirms_no_service_write_until_its_archive_is_stopped` failed with the previous binary.
- **Cost:** One more request every 3 s for an idle node. [The archive's lag remains](../archive-register.md).
