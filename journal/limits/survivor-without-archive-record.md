# A survivor that missed the first backup, with a directory that missed it too

The script is `backup/survivor-without-archive-record`.

The survivor's disk and the operator's copy of the cluster directory have the same bytes as in a cluster that never had a backup.
`restore --stalled-shards` must succeed from the replica there, and no input names a location to ask. `--location` restores the
archived writes, and a directory from which a backup ran [demands it](../bugs/survivor-missed-first-backup.md).

Refusing the first backup while a node is down would close the case, and leave the cluster without any backup when it is most at risk.
