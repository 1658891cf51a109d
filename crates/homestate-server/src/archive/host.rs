//! Runs the archive's [procedures](homestate_backup::procedures) on the cluster map and on real locations.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use homestate_backup::{
    ArchiveState, ClusterArchive, LineageId, Register, RegisterRecord, RegisterRefusal, Repository,
    procedures::{self, ArchiveHost},
};
use homestate_consensus::{Clock, CommandId, SystemClock};
use tokio::time::sleep;

use super::{
    ArchivePhase, ArchiveSetting,
    lineage::{
        begin_lineage, has_lineage_record, has_unregistered_replacement, insert_lineage_record, join_lineage,
        record_webhook_secrets,
    },
    open_repository,
    setting::{
        decode_cluster_archive, get_cluster_archive, get_cluster_id, read_map_for_command, update_archive_setting,
    },
    write_archive_summary,
};
use crate::{Node, NodeError, NodeResult, admin::NewLineage};

const REGISTER_POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct NodeArchive<'a> {
    node: &'a Node,
    /// With it, each step fails once another command has started, stopped or moved the archive.
    command: Option<CommandId>,
    /// The records of the cluster that is being restored.
    restored_records: BTreeMap<String, Vec<u8>>,
    /// The shards below it are known to be uploaded. A host serves one archive.
    uploaded_shard_count: AtomicU32,
}

impl<'a> NodeArchive<'a> {
    pub fn new(node: &'a Node, command: Option<CommandId>) -> Self {
        Self { node, command, restored_records: BTreeMap::new(), uploaded_shard_count: 0.into() }
    }

    pub fn with_restored_records(self, restored_records: BTreeMap<String, Vec<u8>>) -> Self {
        Self { restored_records, ..self }
    }
}

impl ArchiveHost for NodeArchive<'_> {
    type Error = NodeError;
    type NewLineage = NewLineage;

    fn get_time_ms(&self) -> u64 {
        SystemClock.get_wall_time_ms()
    }

    async fn read_cluster(&self) -> NodeResult<ClusterArchive> {
        get_cluster_id(self.node).await?;
        let map = read_map_for_command(self.node, self.command).await?;
        Ok(decode_cluster_archive(self.node, &map))
    }

    async fn replace_setting(&self, expected: Option<&ArchiveSetting>, setting: ArchiveSetting) -> NodeResult<bool> {
        let update = |current: Option<ArchiveSetting>| (current.as_ref() == expected).then(|| setting.clone());
        update_archive_setting(self.node, self.command, update).await
    }

    async fn begin_lineage(&self, lineage: &NewLineage) -> NodeResult<()> {
        begin_lineage(self.node, self.command, lineage, &self.restored_records).await
    }

    async fn join_lineage(&self, lineage_id: LineageId) -> NodeResult<()> {
        join_lineage(self.node, lineage_id, &self.restored_records).await
    }

    async fn acquire_location(&self, location: &str) -> NodeResult<()> {
        Ok(open_repository(location).await?.acquire_ownership(get_cluster_id(self.node).await?).await?)
    }

    async fn read_register(&self, location: &str) -> NodeResult<Register> {
        Ok(open_repository(location).await?.read_register().await?)
    }

    async fn append_record(&self, location: &str, register: &Register, record: RegisterRecord) -> NodeResult<Register> {
        Ok(open_repository(location).await?.append_record(register, record).await?)
    }

    async fn mark_closed(&self, location: &str, closed: &RegisterRecord) -> NodeResult<()> {
        Ok(open_repository(location).await?.mark_archive_closed(closed).await?)
    }

    async fn is_uploaded(&self, setting: &ArchiveSetting) -> NodeResult<bool> {
        let (repository, map) =
            (open_repository(&setting.location).await?, self.node.settings.read_cluster_map().await?);
        for shard in self.uploaded_shard_count.load(Relaxed)..map.shard_count {
            if !repository.is_shard_uploaded(shard, setting.id).await? {
                return Ok(false);
            }
            self.uploaded_shard_count.store(shard + 1, Relaxed);
        }
        write_archive_summary(self.node, &repository, setting.id).await.map(|()| true)
    }
}

/// Fails unless the current record at `repository` is that of `setting`, which it returns.
pub(crate) async fn confirm_register(
    node: &Node,
    repository: &Repository,
    setting: &ArchiveSetting,
) -> NodeResult<RegisterRecord> {
    let (cluster, mut register) = (get_cluster_archive(node), repository.read_register().await?);
    // Release 0.3.0 and the earlier ones wrote no register.
    let state = if setting.phase == ArchivePhase::Restoring { ArchiveState::Active } else { ArchiveState::Prepared };
    if let Some(record) = register.decide_migration(cluster.get_registrant(), setting.id, state)
        && !has_lineage_record(node)
    {
        let found = repository.find_unregistered_archive().await?;
        if has_unregistered_replacement(&node.consensus.get_cluster_map())
            || found.is_none_or(|(owner, id)| owner != cluster.cluster_id || id > setting.id)
        {
            return Err(NodeError::Conflict(format!(
                "{} does not show that this cluster was its last before the upgrade; mount it, use the restored \
                 cluster, or continue by `cluster stop-archive --new-lineage`",
                setting.location
            )));
        }
        register = repository.append_record(&register, record).await?;
    }
    register.check_writer(cluster.cluster_id, setting.id)?;
    Ok(register.get_current().expect("`check_writer` has found it").clone())
}

/// While this node leads shard 0: notices another cluster's claim, and completes an interrupted start, stop or move.
pub(super) async fn poll_register(node: Arc<Node>, setting: ArchiveSetting) {
    let (host, repository) = (NodeArchive::new(&node, None), tokio::sync::OnceCell::new());
    let (mut is_failing, mut recorded_digest) = (false, None);
    loop {
        let poll = async {
            let repository = repository.get_or_try_init(|| open_repository(&setting.location)).await?;
            let record = confirm_register(&node, repository, &setting).await;
            if let Ok(record) = &record {
                insert_lineage_record(&node, record.lineage_id).await?;
            }
            let phase = node.get_archive_setting().map(|setting| setting.phase);
            let is_settled = matches!(phase, Some(ArchivePhase::Running | ArchivePhase::Restoring));
            if !is_settled || !record.as_ref().is_ok_and(|record| record.state == ArchiveState::Active) {
                procedures::follow_register(&host).await.map_err(|error| record.err().unwrap_or(error))?;
            }
            let digest = Some(*node.settings.digest.borrow());
            if recorded_digest != digest {
                record_webhook_secrets(&node).await?;
                recorded_digest = digest;
            }
            NodeResult::Ok(())
        };
        if node.get_led_term(0).is_some() {
            let result = poll.await;
            if let (false, Err(error)) = (std::mem::replace(&mut is_failing, result.is_err()), result) {
                tracing::error!(%error, "cannot confirm the archive's register");
            }
        }
        sleep(REGISTER_POLL_INTERVAL).await;
    }
}

impl From<RegisterRefusal> for NodeError {
    fn from(refusal: RegisterRefusal) -> Self {
        let remedy = match &refusal {
            RegisterRefusal::Changed => return Self::from_unavailable(refusal),
            RegisterRefusal::InUse(_) => "run `cluster restore` if this cluster replaces it, or use another location",
            RegisterRefusal::Replaced => "use the restored cluster, and empty this one's disks",
            RegisterRefusal::Unregistered => {
                "mount it, run `cluster backup` if it is only damaged, or continue without it by --new-lineage"
            }
            RegisterRefusal::Drill => "empty its disks when the drill is over",
            RegisterRefusal::Restoring => "if it was interrupted, run `cluster restore` again",
            RegisterRefusal::HasArchive(_) => "empty every disk before a restore",
            _ => "use the cluster's archive, or continue without that by --new-lineage",
        };
        Self::Conflict(format!("{refusal}; {remedy}"))
    }
}
