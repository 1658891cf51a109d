//! The admin API's routes for backups, the archive and restores.

use super::{
    Done, Method, archive::*, backup::*, backup_schedule::*, backup_types::*, mount_probe, restore::*,
    restore_losses::*, routes::Routes, shard_recovery::*,
};

#[rustfmt::skip]
pub(super) fn build_backup_routes() -> Routes {
    Routes::new()
        .add::<StartBackup, BackupPlan, _>(Method::POST, "/backups/start", start_backup,
            "Choose the id of a new backup. Then back up each shard, and complete it.")
        .add::<BackupPlan, BackupProgress, _>(Method::POST, "/shards/{shard}/backup", back_up_shard,
            "Upload what the shard has gained since the newest complete backup. Repeat until `done`.")
        .add::<CompleteBackup, BackupProgress, _>(Method::POST, "/backups/complete", complete_backup,
            "Make a backup restorable, and optionally delete older ones. Repeat until `done`.")
        .add::<PruneBackups, BackupProgress, _>(Method::POST, "/backups/prune", prune_backups,
            "Verify the newest backups, and delete the older ones, to make room at a full location. Repeat until `done`.")
        .add::<SetBackupSchedule, Done, _>(Method::PUT, "/cluster/backup-schedule", set_backup_schedule,
            "Let the cluster back up to its archive's location at an interval and delete older backups, or end that.")
        .add::<MountProbe, Done, _>(Method::POST, "/backups/probe", mount_probe::probe_mount,
            "Write, look for or delete an object that shows whether two nodes have the same location.")
        .add::<BackupLocation, BackupList, _>(Method::POST, "/backups/list", list_backups,
            "List the complete backups at a location.")
        .add::<VerifyShard, BackupProgress, _>(Method::POST, "/backups/verify", verify_shard,
            "Read and check everything that a restore of one shard would use. Repeat until `done`.")
        .add::<VerifyShard, BackupProgress, _>(Method::POST, "/shards/{shard}/verify", verify_led_shard,
            "As `/backups/verify`, and check that the archive has all that the shard's leader knows to be archived.")
        .add::<(), ArchiveStatus, _>(Method::GET, "/archive", get_archive_status,
            "Report where the cluster archives its log, and its scheduled backups.")
        .add::<(), ArchiveStopped, _>(Method::DELETE, "/archive", stop_archive,
            "Close the archive until the next backup, and release what waits for it. Its location must be reachable.")
        .add::<NewLineage, ArchiveStopped, _>(Method::POST, "/archive/abandon", abandon_archive,
            "Begin a new lineage without the archive. Then abandon each shard's effects, and complete it.")
        .add::<NewLineage, BackupProgress, _>(Method::POST, "/shards/{shard}/abandon", abandon_shard_effects,
            "End the shard's pending webhooks as `unknown`. Repeat until `done`.")
        .add::<CompleteAbandonment, Done, _>(Method::POST, "/archive/abandon/complete", complete_abandonment,
            "Let the outbox resume in the new lineage, once its webhook secrets are new.")
        .add::<SealedDirectory, Done, _>(Method::PUT, "/archive/sealed-directory", put_sealed_directory,
            "Replace the encrypted cluster directory that backups hold.")
        .add::<(), Done, _>(Method::PUT, "/archive/settings", archive_settings,
            "Succeed once the archive, if there is one, has the current settings and the encrypted cluster directory.")
        .add::<CheckRestore, BackupProgress, _>(Method::POST, "/shards/{shard}/check-restore", check_shard_restore,
            "Fail if the shard serves households, and a restore would find a gap in it. Repeat until `done`.")
        .add::<BackupLocation, StoredCredentials, _>(Method::POST, "/restores/credentials", read_stored_credentials,
            "Return what a location shows of the cluster's credentials, to compare them with the cluster directory's.")
        .add::<StartRestore, BackupPlan, _>(Method::POST, "/restores/start", start_restore,
            "Prepare the cluster for a restore. Then restore each shard, then its external ids, and complete it.")
        .add::<BackupPlan, BackupProgress, _>(Method::POST, "/shards/{shard}/restore", restore_shard,
            "Restore the shard's missing households, each with its gate held. Repeat until `done`.")
        .add::<BackupPlan, BackupProgress, _>(Method::POST, "/shards/{shard}/external-ids", restore_external_ids,
            "Register the external ids of the shard's households, once every shard is restored. Repeat until `done`.")
        .add::<BackupPlan, Done, _>(Method::POST, "/restores/complete", complete_restore,
            "End a restore, so that backups and new households are accepted again.")
        .add::<RestoreScope, BackupProgress, _>(Method::POST, "/restores/losses/list", list_restore_losses,
            "List the gaps and skipped households of the cluster's restores, interrupted ones included.")
        .add::<RestoreScope, Done, _>(Method::POST, "/restores/losses/delete", delete_restore_losses,
            "Delete that list once the operator has it.")
        .add::<RecoverShard, BackupProgress, _>(Method::POST, "/restores/metadata", recover_metadata,
            "Compare a recreated metadata group with the archive, and add the settings that it lacks. Repeat until `done`.")
        .add::<BackupLocation, BackupProgress, _>(Method::POST, "/restores/owner", check_location_owner,
            "Fail if a location has the backups of another cluster.")
        .add::<RecreateGroup, Done, _>(Method::POST, "/node/recreate-group", recreate_group,
            "Make this node the only voter of a shard that has lost its quorum for good. Then recover the shard.")
        .add::<RecoverShard, BackupProgress, _>(Method::POST, "/shards/{shard}/recover", recover_shard,
            "Restore a shard whose group was recreated, from its replica and the archive. Repeat until `done`.")
}
