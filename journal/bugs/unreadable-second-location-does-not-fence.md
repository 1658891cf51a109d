# A replaced cluster served although its archive had the record of the restore

- **Found by:** a model developer, as a case of a [known limit](../archive-register.md).
- **How it showed:** A cluster was down during a restore from its second location, and could not read that when it started. Both
  clusters then served.
- **Cause:** The record at the archive only made the nodes poll the second location, and one that fails or is silent blocks nothing.
- **Fix:** The record has the id of the restore's marker, and fences as the marker does. So one dismissal covers both. A cluster's own
  restore stores no id.
- **Test:** `record_at_the_archive_fences_a_cluster_that_cannot_read_the_second_location` failed without the fix.
- **Cost:** A drill from a copy of a second location that keeps `archive.json`, while the cluster cannot answer a ping, now fences that
  even if it cannot read the copy. `move-archive` ends that.
