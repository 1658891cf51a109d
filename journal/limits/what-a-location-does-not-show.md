# What a backup location does not show

These come from a model review of the code. In each case two histories leave the same inputs, and need different answers.

- **Node ids and webhook targets under fd4c218.** Its backups have neither, so a restore cannot check a successor against them.
- **Read times under earlier releases.** Their backups do not say whether a household changed during the upload, so an export at a
  backup's end can lack such a write. Refusing it would leave those without an archive with no time to export.
- **A report that only a later backup has.** Compaction may have removed the store's writes before it, so the export is refused.

## Suspected, and no bugs

- **A dropped step's thread finishes a write to a directory that resumes.** A system call cannot be cancelled. The write is that of a
  node which was paused for as long, which the tests in `late_steps.rs` cover.
- **A repeated restore counts only its own `snapshot_count`.** That is a part of its `restored_count`, which is its own too.
- **An API client recreates an empty shard before the metadata group, so it is not marked as needing a backup.** A running archive is
  used without the mark. Without one, the client must ask for the replica alone.
