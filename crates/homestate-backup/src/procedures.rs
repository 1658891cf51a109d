//! Starts, stops, moves and claims an archive. An [`ArchiveHost`] does the I/O: a node, or the simulator.
//!
//! Each procedure takes effect by a record in a [`Register`], and the cluster's [`ArchiveSetting`] follows that. So it
//! may be interrupted after any step, and may run beside any other.

use crate::{
    ArchivePhase, ArchiveSetting, ArchiveState, ClusterArchive, LineageId, Register, RegisterRecord, RegisterRefusal,
    Registrant, RestoreDecision,
};

/// A cluster and its locations. After an error, a change may or may not have taken effect.
pub trait ArchiveHost: Sync {
    type Error: From<RegisterRefusal> + Send;
    /// The id and the credentials of a new lineage.
    type NewLineage: Sync;

    /// Only makes archive ids readable. No decision depends on it.
    fn get_time_ms(&self) -> u64;

    /// Returns a state with every change that was committed before the call.
    fn read_cluster(&self) -> impl Future<Output = Result<ClusterArchive, Self::Error>> + Send;

    /// Atomically replaces the setting if it is `expected`, and reports whether it did so.
    fn replace_setting(
        &self,
        expected: Option<&ArchiveSetting>,
        setting: ArchiveSetting,
    ) -> impl Future<Output = Result<bool, Self::Error>> + Send;

    /// Pauses the outbox until the webhook secrets are new, and replaces the service token. Then it atomically takes the
    /// lineage's id and stops the archive. Each shard ends its pending effects as `unknown` before it leaves that.
    fn begin_lineage(&self, lineage: &Self::NewLineage) -> impl Future<Output = Result<(), Self::Error>> + Send;

    /// Makes the cluster a member of the lineage whose archive it has claimed.
    fn join_lineage(&self, lineage_id: LineageId) -> impl Future<Output = Result<(), Self::Error>> + Send;

    /// Fails if the location has the backups of another cluster.
    fn acquire_location(&self, location: &str) -> impl Future<Output = Result<(), Self::Error>> + Send;

    fn read_register(&self, location: &str) -> impl Future<Output = Result<Register, Self::Error>> + Send;

    /// Fails if another record has been appended since `register` was read.
    fn append_record(
        &self,
        location: &str,
        register: &Register,
        record: RegisterRecord,
    ) -> impl Future<Output = Result<Register, Self::Error>> + Send;

    /// Tells replays at the location that the archive of the `closed` record ends early.
    fn mark_closed(
        &self,
        location: &str,
        closed: &RegisterRecord,
    ) -> impl Future<Output = Result<(), Self::Error>> + Send;

    /// Reports whether every shard waits for the archive, and the location has its upload.
    fn is_uploaded(&self, setting: &ArchiveSetting) -> impl Future<Output = Result<bool, Self::Error>> + Send;
}

/// Returns the id of the archive that a backup to `location` continues, or `None` if the backup is passive. A cluster
/// without an archive starts one there.
pub async fn begin_backup<H: ArchiveHost>(host: &H, location: &str) -> Result<Option<u64>, H::Error> {
    let (register, mut cluster) = (host.read_register(location).await?, host.read_cluster().await?);
    if cluster.get_running().is_some_and(|setting| setting.has_location(location)) {
        cluster.check_changeable()?;
        // A claim also takes the location's ownership, so it cannot hide in a damaged record. A lost register can hide one.
        if register.is_damaged() {
            return start_archive(host, location, ArchivePhase::Starting).await.map(Some);
        }
        cluster = follow_register(host).await?;
    }
    match cluster.get_running() {
        Some(setting) if setting.has_location(location) || is_running_at(host, &cluster, &register).await? => {
            cluster.check_changeable()?;
            Ok(Some(setting.id))
        }
        // A passive backup also lets the operator keep the data of a replaced cluster.
        _ if cluster.get_running().is_some() || cluster.check_not_final() == Err(RegisterRefusal::Replaced) => {
            if cluster.check_changeable() == Err(RegisterRefusal::Restoring) {
                return Err(RegisterRefusal::Restoring.into());
            }
            release_location(host, location).await.map(|_| None)
        }
        _ => {
            cluster.check_changeable()?;
            start_archive(host, location, ArchivePhase::Starting).await.map(Some)
        }
    }
}

/// Reports whether `register` is that of the cluster's archive, under any name.
pub fn is_archive_location(cluster: &ClusterArchive, register: &Register) -> bool {
    let (Some(setting), Some(record)) = (cluster.get_running(), register.get_open()) else { return false };
    (record.cluster_id, record.archive_id) == (cluster.cluster_id, setting.id) && record.home == register.home
}

/// As [`is_archive_location`]. It also excludes a start at another location that has lost a race with the same id.
async fn is_running_at<H: ArchiveHost>(
    host: &H,
    cluster: &ClusterArchive,
    register: &Register,
) -> Result<bool, H::Error> {
    let Some(setting) = cluster.get_running().filter(|_| is_archive_location(cluster, register)) else {
        return Ok(false);
    };
    Ok(host.read_register(&setting.location).await?.home == register.home)
}

/// Makes `location` passive, by closing an archive that the cluster has left there without a record.
async fn release_location<H: ArchiveHost>(host: &H, location: &str) -> Result<(Register, ClusterArchive), H::Error> {
    host.acquire_location(location).await?;
    // The register is read first, so the setting is not older than it.
    let (register, cluster) = (host.read_register(location).await?, host.read_cluster().await?);
    let Some(record) = register.get_open() else { return Ok((register, cluster)) };
    if record.cluster_id != cluster.cluster_id {
        return Err(RegisterRefusal::InUse(record.cluster_id).into());
    }
    if is_running_at(host, &cluster, &register).await? {
        return Err(RegisterRefusal::Changed.into());
    }
    let closed = register.decide_close(cluster.cluster_id, record.archive_id, None)?.expect("the record is open");
    host.mark_closed(location, &closed).await?;
    Ok((host.append_record(location, &register, closed).await?, cluster))
}

/// Appends the `Prepared` record of the cluster's next archive. Returns its id, and the state that preceded it.
async fn prepare_archive<H: ArchiveHost>(host: &H, location: &str) -> Result<(u64, ClusterArchive), H::Error> {
    let (register, cluster) = release_location(host, location).await?;
    cluster.check_not_final()?;
    let record = register.decide_start(cluster.get_registrant(), cluster.get_min_next_id(host.get_time_ms()))?;
    let archive_id = record.archive_id;
    host.append_record(location, &register, record).await.map(|_| (archive_id, cluster))
}

async fn start_archive<H: ArchiveHost>(host: &H, location: &str, phase: ArchivePhase) -> Result<u64, H::Error> {
    let (id, cluster) = prepare_archive(host, location).await?;
    // Another command may have started an archive elsewhere, which only its own record can end.
    let is_free = cluster.get_running().is_none_or(|setting| setting.has_location(location));
    let setting = ArchiveSetting { id, location: location.to_owned(), phase };
    if is_free && host.replace_setting(cluster.setting.as_ref(), setting).await? {
        return Ok(id);
    }
    Err(RegisterRefusal::Changed.into())
}

/// Continues the archive at `location`, which has a passive backup. Returns its id. The caller uploads each shard.
pub async fn move_archive<H: ArchiveHost>(host: &H, location: &str) -> Result<u64, H::Error> {
    let cluster = follow_register(host).await?;
    cluster.check_changeable()?;
    let Some(setting) = cluster.get_running() else {
        return start_archive(host, location, ArchivePhase::Starting).await;
    };
    if is_running_at(host, &cluster, &host.read_register(location).await?).await? {
        // The previous name of the location may be about to disappear.
        let renamed = ArchiveSetting { location: location.to_owned(), ..setting.clone() };
        let is_renamed = host.replace_setting(Some(setting), renamed).await?;
        return if is_renamed { Ok(setting.id) } else { Err(RegisterRefusal::Changed.into()) };
    }
    let register = host.read_register(&setting.location).await?;
    let closed =
        register.decide_close(cluster.cluster_id, setting.id, Some(location))?.ok_or(RegisterRefusal::Changed)?;
    let (id, _) = prepare_archive(host, location).await?;
    host.append_record(&setting.location, &register, closed).await?;
    let is_moved = follow_register(host).await?.get_running().is_some_and(|setting| setting.id == id);
    if is_moved { Ok(id) } else { Err(RegisterRefusal::Changed.into()) }
}

/// Closes the archive, and then lets the cluster continue without it.
pub async fn stop_archive<H: ArchiveHost>(host: &H) -> Result<(), H::Error> {
    let cluster = follow_register(host).await?;
    cluster.check_changeable()?;
    let Some(setting) = cluster.get_running() else { return Ok(()) };
    let register = host.read_register(&setting.location).await?;
    let closed = register.decide_close(cluster.cluster_id, setting.id, None)?.ok_or(RegisterRefusal::Changed)?;
    host.append_record(&setting.location, &register, closed).await?;
    follow_register(host).await.map(drop)
}

/// Continues without the archive, whose location need not be reachable. A restore may have replaced the cluster.
pub async fn abandon_archive<H: ArchiveHost>(host: &H, lineage: &H::NewLineage) -> Result<(), H::Error> {
    host.read_cluster().await?.check_changeable()?;
    host.begin_lineage(lineage).await
}

/// Completes what the archive's register has decided, and activates an archive that is uploaded. Returns the state
/// after that.
pub async fn follow_register<H: ArchiveHost>(host: &H) -> Result<ClusterArchive, H::Error> {
    loop {
        let cluster = host.read_cluster().await?;
        let Some(setting) = cluster.get_running() else { return Ok(cluster) };
        let register = host.read_register(&setting.location).await?;
        let next = match register.require_own(cluster.cluster_id, setting.id) {
            _ if register.has_claim(cluster.get_registrant(), setting.id) => setting.with_phase(ArchivePhase::Replaced),
            Err(refusal) => return Err(refusal.into()),
            Ok(record) if record.archive_id > setting.id => adopt_record(&cluster, record, &setting.location)?,
            Ok(record) => match (record.state, setting.phase) {
                (ArchiveState::Closed, _) => find_next_setting(host, &cluster, setting, record).await?,
                (ArchiveState::Prepared, phase) if !phase.is_restoring() && host.is_uploaded(setting).await? => {
                    activate_archive(host, &cluster, setting, &register).await?;
                    setting.with_phase(ArchivePhase::Running)
                }
                (ArchiveState::Active, ArchivePhase::Starting | ArchivePhase::Moving) => {
                    setting.with_phase(ArchivePhase::Running)
                }
                _ => return Ok(cluster),
            },
        };
        host.replace_setting(Some(setting), next).await?;
    }
}

async fn activate_archive<H: ArchiveHost>(
    host: &H,
    cluster: &ClusterArchive,
    setting: &ArchiveSetting,
    register: &Register,
) -> Result<(), H::Error> {
    let Some(record) = register.decide_activation(cluster.cluster_id, setting.id)? else { return Ok(()) };
    host.append_record(&setting.location, register, record).await.map(drop)
}

/// Returns the setting that follows the `closed` record of `setting`.
async fn find_next_setting<H: ArchiveHost>(
    host: &H,
    cluster: &ClusterArchive,
    setting: &ArchiveSetting,
    closed: &RegisterRecord,
) -> Result<ArchiveSetting, H::Error> {
    host.mark_closed(&setting.location, closed).await?;
    let Some(location) = &closed.next_location else { return Ok(setting.with_phase(ArchivePhase::Stopped)) };
    let register = host.read_register(location).await?;
    if register.has_claim(cluster.get_registrant(), setting.id) {
        return Ok(setting.with_phase(ArchivePhase::Replaced));
    }
    let next = adopt_record(cluster, register.require_own(cluster.cluster_id, setting.id + 1)?, location)?;
    Ok(if next.phase == ArchivePhase::Starting { next.with_phase(ArchivePhase::Moving) } else { next })
}

/// Returns the setting for the cluster's own `record`, which is later than its setting.
pub fn adopt_record(
    cluster: &ClusterArchive,
    record: &RegisterRecord,
    location: &str,
) -> Result<ArchiveSetting, RegisterRefusal> {
    if record.lineage_id != cluster.lineage_id {
        return Err(RegisterRefusal::OtherLineage);
    }
    let phase = if record.state == ArchiveState::Prepared { ArchivePhase::Starting } else { ArchivePhase::Running };
    Ok(ArchiveSetting { id: record.archive_id, location: location.to_owned(), phase })
}

/// Claims the archive at `location` for a restore with a cluster directory of `lineage_id`. `register` is that of the
/// location. Returns the id of the restore's archive, or `None` if the restore has finished before.
pub async fn claim_archive<H: ArchiveHost>(
    host: &H,
    location: &str,
    register: &Register,
    lineage_id: LineageId,
) -> Result<Option<u64>, H::Error> {
    let cluster = host.read_cluster().await?;
    cluster.check_not_final()?;
    let registrant = Registrant { cluster_id: cluster.cluster_id, lineage_id };
    let decision = register.decide_restore(registrant, cluster.get_min_next_id(host.get_time_ms()))?;
    if let Some(setting) = cluster.get_running() {
        return match is_archive_location(&cluster, register) {
            true => Ok(setting.phase.is_restoring().then_some(setting.id)),
            false => Err(RegisterRefusal::HasArchive(setting.location.clone()).into()),
        };
    }
    let id = match decision {
        RestoreDecision::Continue { archive_id } if archive_id >= cluster.get_min_next_id(0) => archive_id,
        RestoreDecision::Continue { .. } => return Err(RegisterRefusal::OtherLineage.into()),
        RestoreDecision::Claim(record) => {
            let archive_id = record.archive_id;
            host.append_record(location, register, record).await.map(|_| archive_id)?
        }
    };
    host.join_lineage(lineage_id).await?;
    let setting = ArchiveSetting { id, location: location.to_owned(), phase: ArchivePhase::Restoring };
    let is_set = host.replace_setting(cluster.setting.as_ref(), setting).await?;
    if is_set { Ok(Some(id)) } else { Err(RegisterRefusal::Changed.into()) }
}

/// Begins a restore from a passive location, and returns the id of its archive at `archive_location`.
pub async fn begin_lineage_restore<H: ArchiveHost>(
    host: &H,
    archive_location: &str,
    lineage: &H::NewLineage,
) -> Result<u64, H::Error> {
    host.read_cluster().await?.check_not_final()?;
    host.acquire_location(archive_location).await?;
    host.begin_lineage(lineage).await?;
    start_archive(host, archive_location, ArchivePhase::Restoring).await
}

/// Makes a cluster that has never had an archive a drill, which reads `location`. `lineage` is its own.
pub async fn begin_drill<H: ArchiveHost>(host: &H, location: &str, lineage: &H::NewLineage) -> Result<(), H::Error> {
    let cluster = host.read_cluster().await?;
    if let Some(setting) = cluster.setting.as_ref().filter(|setting| !setting.phase.is_drill()) {
        return Err(RegisterRefusal::HasArchive(setting.location.clone()).into());
    }
    let (id, location) = (cluster.get_min_next_id(host.get_time_ms()), location.to_owned());
    let setting = ArchiveSetting { id, location, phase: ArchivePhase::RestoringDrill };
    if !host.replace_setting(cluster.setting.as_ref(), setting).await? {
        return Err(RegisterRefusal::Changed.into());
    }
    host.begin_lineage(lineage).await
}

/// Ends a restore or a drill whose every shard serves. `archive_id` is that of the restore.
pub async fn complete_restore<H: ArchiveHost>(host: &H, archive_id: Option<u64>) -> Result<(), H::Error> {
    let cluster = host.read_cluster().await?;
    let Some(setting) = &cluster.setting else { return Ok(()) };
    let phase = match setting.phase {
        ArchivePhase::RestoringDrill => ArchivePhase::Drill,
        ArchivePhase::Restoring if archive_id == Some(setting.id) => ArchivePhase::Running,
        ArchivePhase::Replaced => return Err(RegisterRefusal::Replaced.into()),
        _ => return Ok(()),
    };
    host.replace_setting(Some(setting), setting.with_phase(phase)).await?;
    follow_register(host).await.map(drop)
}
