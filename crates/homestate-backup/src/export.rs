//! Reads a household's items as of a past time.

use std::path::Path;

use homestate_core::{
    Error, HouseholdId, Position,
    item::Item,
    record::Record,
    restore::{Generation, RESTORE_KEY, has_missing_report, is_unreported_removal},
    system::is_system_key,
};
use homestate_storage::{ArchiveSession, RestoreStep, Storage};

use crate::{
    BackupError, ErasureRecords, ExportedItems, ReplayOptions, Repository, Result, SourceKind, UNKNOWN_TIME_MS,
    coverage::has_coverage,
    error::{Gaps, ignore_damage},
    history::{Base, build_session_key},
    image::HouseholdImage,
    layout::{build_read_times_name, locate_manifests},
    manifest::{Manifest, read_manifest},
    replay::{ReplayScope, ReplayedHousehold, replay_household, replay_shard},
    restore::has_last_log,
};

/// What the cluster has of the exported household.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CurrentLog {
    Head(Position),
    /// It is deleted, and the location may lack the end of its last log, whatever deletions it shows.
    Ahead,
    Deleted,
    Absent,
}

impl CurrentLog {
    pub fn from_storage(storage: &Storage, household: HouseholdId) -> Self {
        match storage.get_household(household).map_or(0, |handle| handle.get_head().position) {
            _ if storage.is_deletion_unarchived(household) => Self::Ahead,
            0 if storage.is_deleted(household) => Self::Deleted,
            0 => Self::Absent,
            head => Self::Head(head),
        }
    }
}

/// What the cluster knows beyond the location of an export.
#[derive(Clone, Debug)]
pub struct ExportContext {
    pub current_log: CurrentLog,
    /// Of the household's shard.
    pub highest_generation: Generation,
    /// The location that has the household's last confirmed change, unless a prune has deleted the household there.
    pub archive: Option<Repository>,
    /// The export reads the running archive, whose erasures the current log has too.
    pub is_source_archive: bool,
    /// The export fails before its temporary files leave less free space.
    pub reserve_bytes: u64,
}

/// What one session shows of the reports that a restore awaits.
enum Reports {
    /// A user's write may have come from the lost log, or may be on a device that was removed before its report.
    Changed,
    /// With the last state of [`RESTORE_KEY`].
    Missing(Item),
    /// With the position of the last report, and whether compaction may have removed a write before that.
    Complete { last_position: Position, is_compacted: bool },
}

/// Returns the items of the scope `scope_name`, or of the default scope, as they were at Unix time `time_ms`, or fails if the
/// location cannot show that. `open_location` opens a location to which the archive has moved.
///
/// With [`CurrentLog::Head`], the caller passes that log to [`ExportedItems::apply_current_log`].
pub async fn export_household<F: Future<Output = Option<Repository>>>(
    repository: &Repository,
    household: HouseholdId,
    scope_name: Option<&str>,
    time_ms: u64,
    context: ExportContext,
    spool_directory: &Path,
    open_location: impl Fn(String) -> F,
) -> Result<ExportedItems> {
    let current_log = context.current_log;
    let image = match replay_exactly(repository, household, time_ms, current_log, spool_directory, &open_location).await
    {
        Err(
            error @ (BackupError::InexactTime { .. } | BackupError::TooEarly { .. } | BackupError::UnknownHousehold(_)),
        ) => find_image_read_at(repository, household, time_ms).await?.ok_or(error)?,
        result => result?,
    };
    let directory =
        crate::sorted_versions::SpoolDirectory { path: spool_directory.into(), reserve_bytes: context.reserve_bytes };
    let mut items = ExportedItems::read_image(repository, household, &image, scope_name, &directory).await?;
    let exists = matches!(current_log, CurrentLog::Head(_));
    if !exists || !context.is_source_archive {
        let (records, is_complete) =
            read_last_erasures(repository, household, context, spool_directory, open_location).await?;
        if !is_complete && !exists {
            return Err(BackupError::UnknownErasures(household));
        }
        items.apply_erasures(records);
        items.required_cursor = (!is_complete).then_some(image.head);
    }
    Ok(items)
}

/// Returns the erasures in the archive, or else in `repository` and the locations to which that has moved, and whether
/// one of them shows the end of the exported log. The cluster's log may be another, or a restored earlier part of it.
async fn read_last_erasures<F: Future<Output = Option<Repository>>>(
    repository: &Repository,
    household: HouseholdId,
    context: ExportContext,
    spool_directory: &Path,
    open_location: impl Fn(String) -> F,
) -> Result<(ErasureRecords, bool)> {
    let mut locations = vec![(repository.clone(), SourceKind::Passive)];
    locations.extend(context.archive.map(|archive| (archive, SourceKind::Archive)));
    let (mut records, mut followed_archive_id) = (ErasureRecords::default(), 0);
    while let Some((location, kind)) = locations.pop() {
        let replayed =
            match replay_household(&location, household, ReplayOptions::default(), None, spool_directory).await {
                Err(BackupError::UnknownHousehold(_) | BackupError::MissingShard(_)) => continue,
                result => result?,
            };
        visit_records(&location, household, &replayed.image, |record| records.add_writes(record)).await?;
        // If the household continued without this archive, the cluster's log has the later erasures.
        let ends_here = matches!(context.current_log, CurrentLog::Head(_)) && replayed.is_session_open && {
            let register = location.read_register().await?;
            register.get_open().is_some_and(|record| record.home == register.home)
        };
        if ends_here || has_last_log(&location, context.highest_generation, kind, &replayed).await? {
            return Ok((records, true));
        }
        if let Some(session) = replayed.session.filter(|session| session.archive_id > followed_archive_id)
            && kind == SourceKind::Passive
            && let Some(successor) = location.read_successor(session.archive_id).await?
        {
            followed_archive_id = session.archive_id;
            locations.extend(open_location(successor).await.map(|successor| (successor, SourceKind::Passive)));
        }
    }
    Ok((records, false))
}

/// Returns the Unix time at which `household` was as `manifest` has it.
pub(crate) async fn read_exact_time_ms(
    repository: &Repository,
    household: HouseholdId,
    manifest: &Manifest,
) -> Result<u64> {
    let name = build_read_times_name(household.shard, manifest);
    let read_times: Vec<(HouseholdId, u64)> =
        if repository.has_object(&name).await? { repository.read_object(&name).await? } else { Vec::new() };
    Ok(read_times.into_iter().find(|(id, _)| *id == household).map_or(manifest.finished_at_ms, |(_, time_ms)| time_ms))
}

/// Returns `household` from the backup that was running at `time_ms`, if that read it at exactly that time.
async fn find_image_read_at(
    repository: &Repository,
    household: HouseholdId,
    time_ms: u64,
) -> Result<Option<HouseholdImage>> {
    let ids = repository.list_numbers(&locate_manifests(household.shard)).await?;
    let Some(id) = ids.into_iter().rfind(|[_, sequence]| *sequence <= time_ms) else { return Ok(None) };
    let Some(manifest) = ignore_damage(read_manifest(repository, household.shard, id).await)? else { return Ok(None) };
    let is_exact = read_exact_time_ms(repository, household, &manifest).await? == time_ms;
    Ok(manifest.build_image(household).filter(|_| is_exact))
}

async fn replay_exactly<F: Future<Output = Option<Repository>>>(
    repository: &Repository,
    household: HouseholdId,
    time_ms: u64,
    current_log: CurrentLog,
    spool_directory: &Path,
    open_location: impl Fn(String) -> F,
) -> Result<HouseholdImage> {
    let ReplayedHousehold { image, coverage, session, is_session_open, next_manifest, base_time_ms, .. } =
        replay_household(repository, household, ReplayOptions::default(), Some(time_ms), spool_directory).await?;
    let is_dated = |manifest: &Manifest| manifest.finished_at_ms != UNKNOWN_TIME_MS;
    let is_unchanged = match next_manifest.as_ref().filter(|next| is_dated(next)) {
        Some(next) => next.households.iter().any(|backup| backup.id == household && backup.head == image.head),
        None => matches!(current_log, CurrentLog::Head(head) if head <= image.head.position),
    };
    let is_exact = match (coverage.is_head_exact(image.head.position, time_ms), next_manifest) {
        _ if is_unchanged || time_ms == base_time_ms => true,
        (Some(is_exact), _) => is_exact,
        _ if !is_session_open => has_coverage(repository, household.shard, session, time_ms).await?,
        (None, None) => current_log == CurrentLog::Absent || current_log == CurrentLog::Deleted && coverage.is_deleted,
        (None, Some(next)) if !is_dated(&next) => false,
        (None, Some(next)) if coverage.is_deleted => next.deleted_households.contains(&household),
        (None, Some(next)) => {
            session.is_some_and(|session| session.generation < next.generation)
                && is_restored_unchanged(
                    repository,
                    household,
                    image.head.position,
                    next,
                    spool_directory,
                    open_location,
                )
                .await?
        }
    };
    is_exact.then_some(image).ok_or(BackupError::InexactTime { household, time_ms, base_time_ms })
}

/// Reports whether the restore that wrote `manifest` found no user's write after `head`, on a replica or in a
/// store's report, and has every report.
async fn is_restored_unchanged<F: Future<Output = Option<Repository>>>(
    repository: &Repository,
    household: HouseholdId,
    head: Position,
    mut manifest: Manifest,
    spool_directory: &Path,
    open_location: impl Fn(String) -> F,
) -> Result<bool> {
    let Some(restored) = manifest.build_image(household) else { return Ok(false) };
    let mut restore_item = Item::new(RESTORE_KEY, Vec::new());
    match read_reports(repository, household, head, &restored, &restore_item).await? {
        Reports::Changed => return Ok(false),
        Reports::Missing(item) => restore_item = item,
        Reports::Complete { .. } => {}
    }
    let mut repository = repository.clone();
    loop {
        let session = manifest.session;
        let base = Base { manifest, gaps: Gaps::new(false), is_session_open: false };
        let scope = ReplayScope { household: Some(household), ..ReplayScope::default() };
        let has_backup = base.manifest.find_household(household).is_some();
        let image = replay_shard(&repository, household.shard, base, scope, None, spool_directory).await?;
        let Some(image) = image.households.get(&household).filter(|_| has_backup) else { return Ok(false) };
        match read_reports(&repository, household, head, image, &restore_item).await? {
            Reports::Changed => return Ok(false),
            Reports::Complete { last_position, is_compacted } => {
                return Ok(!is_compacted || last_position <= restored.head.position);
            }
            Reports::Missing(item) => restore_item = item,
        }
        let Some(session) = session else { return Ok(false) };
        let next = find_next_session(&repository, household.shard, session, &open_location).await?;
        let Some(next) = next else { return Ok(false) };
        (repository, manifest) = next;
    }
}

/// Returns the location and the first manifest of the session that followed `session`.
async fn find_next_session<F: Future<Output = Option<Repository>>>(
    repository: &Repository,
    shard: u32,
    session: ArchiveSession,
    open_location: impl Fn(String) -> F,
) -> Result<Option<(Repository, Manifest)>> {
    let local = find_manifest_after(repository, shard, session).await?;
    let local_id = local.as_ref().and_then(|manifest| manifest.session).map(|next| next.archive_id);
    if local_id != Some(session.archive_id)
        && let Some(location) = repository.read_successor(session.archive_id).await?
        && let Some(successor) = open_location(location).await
        && let Some(manifest) = find_manifest_after(&successor, shard, session).await?
    {
        return Ok(Some((successor, manifest)));
    }
    Ok(local.map(|manifest| (repository.clone(), manifest)))
}

async fn find_manifest_after(repository: &Repository, shard: u32, session: ArchiveSession) -> Result<Option<Manifest>> {
    let ids = repository.list_numbers(&locate_manifests(shard)).await?;
    for id in ids.into_iter().filter(|[generation, _]| *generation >= session.generation.0) {
        if let Some(manifest) = ignore_damage(read_manifest(repository, shard, id).await)?
            && manifest.session.map(build_session_key) > Some(build_session_key(session))
        {
            return Ok(Some(manifest));
        }
    }
    Ok(None)
}

/// Reads `image`, in which `head` ends what the archive had before the restore. `earlier_item` is a state of
/// [`RESTORE_KEY`] that precedes the end of its compacted part, which may lack the states between them.
async fn read_reports(
    repository: &Repository,
    household: HouseholdId,
    head: Position,
    image: &HouseholdImage,
    earlier_item: &Item,
) -> Result<Reports> {
    let compacted_end = image.state.as_ref().map_or(0, |(position, _)| *position);
    let (mut restore_end, mut first_user_write) = (0, Position::MAX);
    let (mut restore_versions, mut has_lost_report) = (Vec::new(), false);
    let visit_record = |record: &Record| {
        let previous_item = Item::new(RESTORE_KEY, restore_versions.clone());
        record.apply_to_item(RESTORE_KEY, &mut restore_versions, &Default::default())?;
        Ok(record.visit_writes(|position, entry, value| {
            // Each report follows its store's upload, and changes this item.
            if entry.header.key == RESTORE_KEY {
                restore_end = restore_end.max(position);
            } else if position > head && !is_system_key(entry.header.key) {
                first_user_write = first_user_write.min(position);
            } else if position > head {
                let item = if position <= compacted_end { earlier_item } else { &previous_item };
                has_lost_report |= is_unreported_removal(item, entry.header.key, value)?;
            }
            Ok::<_, Error>(())
        })?)
    };
    visit_records(repository, household, image, visit_record).await?;
    let item = Item::new(RESTORE_KEY, restore_versions);
    Ok(match has_missing_report(&item)? {
        _ if has_lost_report => Reports::Changed,
        true if first_user_write == Position::MAX => Reports::Missing(item),
        false if first_user_write > restore_end => {
            Reports::Complete { last_position: restore_end, is_compacted: restore_end <= compacted_end }
        }
        _ => Reports::Changed,
    })
}

pub(crate) async fn visit_records(
    repository: &Repository,
    household: HouseholdId,
    image: &HouseholdImage,
    mut visit_record: impl FnMut(&Record) -> Result<()>,
) -> Result<()> {
    let visit_step = |step| {
        std::future::ready(match step {
            RestoreStep::Records { records, .. } | RestoreStep::Tail { records, .. } => {
                records.iter().try_for_each(&mut visit_record)
            }
            _ => Ok(()),
        })
    };
    image.emit_steps(repository, household, visit_step).await
}
