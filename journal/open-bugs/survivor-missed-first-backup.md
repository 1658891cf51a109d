# A survivor that missed the first backup cannot use its own cluster's archive

**Found by** a model tester. [Its script](../../tests/known_bugs/scripts/backup/survivor-missed-first-backup.py) shows it.

**Trigger.** Node 3 is down from before the cluster's first backup. Nodes 1 and 2 lose their disks, and node 3 returns.

**Result.** `restore --stalled-shards --location L` fails on every attempt with "the location holds the backups of another cluster", after it has recreated the groups. Without `--location` it exits 0 from the replica alone: a confirmed and archived write is replaced by its predecessor.

**Cause.** The cluster id is drawn at the first backup, so the survivor's map lacks it. `get_cluster_id` (homestate-server/src/archive/setting.rs) draws a new one in `recover_shard` (admin/restore.rs), and `check_ownership` refuses. So the path "continuing an archive that the cluster map lacked" of `reconcile_archive_setting` cannot apply to a first archive. The error suggests a whole `cluster restore`, which was not tried on the recreated groups.
