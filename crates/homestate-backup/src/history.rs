//! Selects the manifests from which a shard is replayed, across all its sessions and generations.
//!
//! A session's segments continue only that session's manifests. So the history is searched from its end, one session
//! at a time, and a session or generation that left a trace but no intact manifest is a gap.

use std::collections::BTreeSet;

use homestate_core::restore::Generation;
use homestate_storage::ArchiveSession;

use crate::{
    BackupError, BackupSummary, ReplayOptions, Repository, Result,
    error::Gaps,
    layout::*,
    legacy::{list_legacy_summaries, read_legacy_manifest},
    manifest::{Manifest, ManifestHeader, read_manifest},
};

/// The generation and then the archive's id, which is 0 for the generation alone. A later session is greater.
type SessionKey = [u64; 2];

pub(crate) fn build_session_key(session: ArchiveSession) -> SessionKey {
    [session.generation.0, session.archive_id]
}

/// The start of a replay.
pub(crate) struct Base {
    pub manifest: Manifest,
    pub gaps: Gaps,
    /// The cluster never went on without the session of `manifest`.
    pub is_session_open: bool,
}

enum ManifestSource {
    Legacy(BackupSummary),
    Current(ManifestId),
}

pub(crate) struct History<'a> {
    repository: &'a Repository,
    shard: u32,
    /// Oldest first, each with whether it is later than the backup that the operator chose.
    unread_sources: Vec<(ManifestSource, bool)>,
    /// The backup that the operator chose has the shard.
    has_chosen_manifest: bool,
    /// The sessions and generations that left a trace, and that the search has not passed.
    expected_sessions: BTreeSet<SessionKey>,
    stopped_archives: Vec<u64>,
    /// The search has passed a backup that was made without an archive here.
    has_later_copy: bool,
    /// The oldest manifest that was finished after the time of the search.
    pub next_manifest: Option<Manifest>,
    gaps: Gaps,
}

pub(crate) async fn open_history(repository: &Repository, shard: u32, options: ReplayOptions) -> Result<History<'_>> {
    // Each trace is written after a manifest, so it is listed before the manifests.
    let newest_summary = match repository.read_summary(None).await {
        Err(BackupError::NotFound(_) | BackupError::Damaged { .. }) => None,
        result => Some(result?),
    };
    let summary = if options.backup.is_some() { Some(repository.read_summary(options.backup).await?) } else { None };
    let served = repository.list_numbers(&locate_served_generations(shard)).await?;
    let mut expected_sessions: BTreeSet<_> = served.into_iter().map(|[generation]| [generation, 0]).collect();
    for directory in locate_registrations(shard) {
        let registrations = repository.list_numbers(&directory).await?.into_iter();
        expected_sessions.extend(registrations.map(|[archive_id, generation, ..]| [generation, archive_id]));
    }
    let [named_id, newest_id] = [summary, newest_summary].map(|summary| *summary?.manifests.get(shard as usize)?);
    let listed_ids = repository.list_numbers(&locate_manifests(shard)).await?;
    let ids: BTreeSet<_> = listed_ids.into_iter().chain(named_id).chain(newest_id).collect();
    expected_sessions.extend(ids.iter().map(|[generation, _]| [*generation, 0]));

    let mut legacy_summaries = list_legacy_summaries(repository).await?;
    legacy_summaries.retain(|other| shard < other.shard_count && options.backup.is_none_or(|id| other.id <= id));
    let has_chosen_manifest = options.backup.is_some() && (named_id.is_some() || !legacy_summaries.is_empty());
    let legacy_sources = legacy_summaries.into_iter().map(|summary| (ManifestSource::Legacy(summary), false));
    let is_later = |id| options.backup.is_some() && Some(id) > named_id;
    let sources = ids.into_iter().map(|id| (ManifestSource::Current(id), is_later(id)));
    Ok(History {
        repository,
        shard,
        unread_sources: legacy_sources.chain(sources).collect(),
        has_chosen_manifest,
        expected_sessions,
        stopped_archives: repository.list_numbers(&locate_stopped_archives()).await?.concat(),
        has_later_copy: false,
        next_manifest: None,
        gaps: Gaps::new(options.allows_gaps),
    })
}

/// Returns a manifest of the shard's last session: the newest or, with `options.backup`, the oldest since that
/// backup. `known_session` is the last one that a replica has archived in.
pub(crate) async fn read_base(
    repository: &Repository,
    shard: u32,
    options: ReplayOptions,
    known_session: Option<ArchiveSession>,
) -> Result<Base> {
    let mut history = open_history(repository, shard, options).await?;
    let Some(mut base) = history.find_base(u64::MAX, |_| true).await? else {
        history.gaps.tolerate_error(BackupError::MissingShard(shard))?;
        // The segments alone have the households that were created in the session.
        let last_key = history.expected_sessions.last().filter(|[_, archive_id]| *archive_id > 0);
        let session =
            last_key.map(|&[generation, archive_id]| ArchiveSession { archive_id, generation: Generation(generation) });
        let manifest = Manifest { header: ManifestHeader { session, ..Default::default() }, households: Vec::new() };
        return Ok(Base { manifest, gaps: history.gaps, is_session_open: false });
    };
    if let Some(known_key) = known_session.map(build_session_key)
        && base.is_session_open
        && Some(known_key) > base.manifest.session.map(build_session_key)
    {
        base.gaps.tolerate_error(build_lost_session(shard, known_key))?;
    }
    Ok(base)
}

impl History<'_> {
    /// Returns the next older session's base: its newest manifest that `is_sufficient` accepts, or else its oldest.
    /// Only manifests that were finished by Unix time `until_ms` count. One without a session is a session by itself.
    pub async fn find_base(
        &mut self,
        until_ms: u64,
        is_sufficient: impl Fn(&Manifest) -> bool,
    ) -> Result<Option<Base>> {
        let (mut selected, mut later_damage) = (None::<Manifest>, None);
        while let Some((source, is_later)) = self.unread_sources.pop() {
            let result = match &source {
                ManifestSource::Legacy(summary) => read_legacy_manifest(self.repository, summary, self.shard).await,
                ManifestSource::Current(id) => read_manifest(self.repository, self.shard, *id).await,
            };
            if is_later && matches!(result, Err(BackupError::Damaged { .. })) {
                later_damage = later_damage.or(result.err().filter(|_| selected.is_none()));
                continue;
            }
            let Some(manifest) = self.gaps.tolerate_result(result)? else { continue };
            if selected.as_ref().is_some_and(|selected| selected.session != manifest.session) {
                self.unread_sources.push((source, is_later));
                break;
            }
            let lost_key = self.pass_sessions(&manifest);
            if manifest.finished_at_ms > until_ms {
                self.next_manifest = Some(manifest);
                continue;
            }
            lost_key.map(|key| self.gaps.tolerate_error(build_lost_session(self.shard, key))).transpose()?;
            if manifest.session.is_none() && is_later && self.has_chosen_manifest {
                self.has_later_copy = true;
                continue;
            }
            let is_final = manifest.session.is_none() || !is_later && is_sufficient(&manifest);
            selected = Some(manifest);
            if is_final {
                break;
            }
        }
        // The segments of a stopped archive cannot replace a later manifest.
        let session = selected.as_ref().and_then(|manifest| manifest.session);
        if session.is_some_and(|session| self.stopped_archives.contains(&session.archive_id)) {
            later_damage.map(|error| self.gaps.tolerate_error(error)).transpose()?;
        }
        Ok(selected.map(|manifest| {
            let is_running =
                manifest.session.is_some_and(|session| !self.stopped_archives.contains(&session.archive_id));
            Base { manifest, gaps: self.gaps.clone(), is_session_open: is_running && !self.has_later_copy }
        }))
    }

    /// Stops expecting the session of `manifest` and every later one. Returns a later one, which has no manifest.
    fn pass_sessions(&mut self, manifest: &Manifest) -> Option<SessionKey> {
        // The ids of backups and of archives are both Unix times.
        let key = manifest.session.map_or([manifest.generation.0, manifest.backup], build_session_key);
        self.expected_sessions.remove(&[manifest.generation.0, 0]);
        let mut passed_keys = self.expected_sessions.split_off(&key).into_iter();
        // They may come from different clocks, so a copy's order with a stopped archive of its generation is unknown.
        let may_precede = |&[generation, archive_id]: &SessionKey| {
            manifest.session.is_none() && generation == key[0] && self.stopped_archives.contains(&archive_id)
        };
        passed_keys.rfind(|other| *other != key && !may_precede(other))
    }
}

fn build_lost_session(shard: u32, [generation, archive_id]: SessionKey) -> BackupError {
    let archive = if archive_id == 0 { String::new() } else { format!(" of archive {archive_id}") };
    BackupError::build_damaged(&locate_manifests(shard).0, format!("generation {generation} has no manifest{archive}"))
}
