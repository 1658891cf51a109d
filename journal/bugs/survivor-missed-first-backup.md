# A survivor that missed the first backup could not use its cluster's archive

- **Found by:** a model tester of the operator's tools.
- **How it showed:** `restore --stalled-shards --location` always failed with "the backups of another cluster".
- **Cause:** The cluster id is drawn at the first backup, so the survivor drew another.
- **Fix:** A cluster map without an archive takes the id of the named location's first owner, if a manifest there lists a
  household that the node has in a shard that was never restored. Without `--location` the survivor's replica alone was used,
  which lost archived writes. The command now refuses that if `archive.json` in the cluster directory has a later archive than the map.
- **Test:** `survivor_that_missed_the_first_backup_restores_only_from_its_own_cluster`.
- **Cost:** Such a restore reads up to one more manifest for each shard.
- **Limits:** A node with no such household is still refused. [A directory without the record](../archive-register.md) shows nothing.
