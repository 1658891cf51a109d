# What a backup location does not show

These come from a model review of the code. In each case two histories leave the same inputs, and need different answers.

- **A drill.** One that began from a current copy, or that accepted its gap and then moved its archive, ran the commands of a real
  restore. A restore from its location therefore has its writes.
- **A move that neither the old location nor the cluster directory recorded.** The old location is then an [old copy](old-copy-of-location.md)
  whose original is unknown.
- **Node ids and webhook targets under fd4c218.** Its backups have neither, so a restore cannot check a successor against them.
- **Read times under earlier releases.** Their backups do not say whether a household changed during the upload, so an export at a
  backup's end can lack such a write. Refusing it would leave those without an archive with no time to export.
- **A report that only a later backup has.** Compaction may have removed the store's writes before it, so the export is refused.
- **A running cluster at a location of 0.1.0.** That release answers no ping, and stores no list of its locations for the upgrade.
  The restore is still [compared with the recorded archive](../bugs/restore-from-old-release-location-skips-comparison.md).

## Suspected, and no bugs

- **A dropped step's thread finishes a write to a directory that resumes.** A system call cannot be cancelled. The write is that of a
  node which was paused for as long, which the tests in `late_steps.rs` cover.
- **A repeated restore counts only its own `snapshot_count`.** That is a part of its `restored_count`, which is its own too.
- **An API client recreates an empty shard before the metadata group, so it is not marked as needing a backup.** A running archive is
  used without the mark, and a stopped one is compared with the replica. Without either, the client has asked for the empty shard.
