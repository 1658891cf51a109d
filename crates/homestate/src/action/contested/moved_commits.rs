//! Follows the watched commits from the logs that cloud restores have lost to the current one.

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{
    DeviceId, Position,
    contract::{ACTION_PREFIX, ActionId},
    token::SeenCommits,
    view::ItemView,
};
use serde::{Deserialize, Serialize};

use super::{Change, Watches};
use crate::{
    Result, StoreTransaction,
    action::{
        entry::LocalTime,
        watch_index::{Watch, list_watches, read_watch, set_watch_position},
    },
    store::Rewind,
};

const DOCUMENT_NAME: &str = "action/lost-positions";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct MovedCommits {
    /// Where each commit was visible in a lost log, by its request id and the position after which that log left this
    /// one. Of two logs with the same fork it is the greater position, so that no concurrent write is missed.
    lost_positions: BTreeMap<(String, Position), Position>,
    /// The request ids of the gated commits that this log lacked at the last check, by the ids of their watches.
    pub unlocated_commits: BTreeMap<u64, String>,
    #[serde(skip)]
    seen_commits: SeenCommits,
}

impl MovedCommits {
    pub fn load(transaction: &StoreTransaction<'_>) -> Result<Self> {
        Ok(transaction.read_document(DOCUMENT_NAME)?.unwrap_or_default())
    }

    /// Call it before [`Self::translate_position`].
    pub fn load_seen_commits(&mut self, transaction: &mut StoreTransaction<'_>) -> Result<()> {
        self.seen_commits = SeenCommits::load(transaction)?;
        Ok(())
    }

    /// Returns where the commit of `watch` is visible in the log that the author of `change` had read. In this log it is
    /// from `commit_position` on.
    pub fn translate_position(
        &self,
        device: DeviceId,
        watch: &Watch,
        commit_position: Position,
        change: &Change,
    ) -> Position {
        let key = ActionId::new(&watch.request_id, device).build_key(ACTION_PREFIX);
        let find_lost_position = |fork| self.lost_positions.get(&(watch.request_id.clone(), fork)).copied();
        let header = change.build_header();
        if self.seen_commits.was_seen_before_repair(&key, &header, find_lost_position(header.read_position)) {
            return 0;
        }
        let Some(fork) = change.fork else { return commit_position };
        let inferred_position = match fork < commit_position {
            true => find_lost_position(fork).unwrap_or(Position::MAX),
            false => commit_position,
        };
        self.seen_commits.translate_position(&key, change.header.version, commit_position, inferred_position)
    }
}

impl Watches {
    /// Moves the watches whose commits followed the fork in a lost log to the restored one. Returns the request ids of the
    /// gated ones that `changes` contest, and removes those.
    pub(super) fn move_lost_watches(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        Rewind { fork, record_positions, .. }: Rewind,
        changes: &[Change],
        now: LocalTime,
    ) -> Result<Vec<String>> {
        let (mut moved, watches, mut gated) =
            (MovedCommits::load(transaction)?, list_watches(transaction)?, Vec::new());
        let request_ids = BTreeSet::from_iter(watches.iter().map(|(_, watch)| &watch.request_id));
        moved.lost_positions.retain(|(request_id, _), _| request_ids.contains(request_id));
        let mut lost_positions = record_positions;
        for (id, watch) in watches.into_iter().filter(|(_, watch)| watch.position >= fork) {
            if watch.is_gated {
                lost_positions.insert(watch.request_id.clone(), watch.position + 1);
                gated.push((id, watch));
            } else if watch.position != fork {
                set_watch_position(transaction, id, watch, fork)?;
            }
        }
        for (request_id, position) in lost_positions {
            let known = moved.lost_positions.entry((request_id, fork)).or_default();
            *known = position.max(*known);
        }
        moved.unlocated_commits.clear();
        self.locate_commits(transaction, moved, gated, fork, changes, now)
    }

    /// As [`Self::move_lost_watches`], for the commits that the log lacked at the last check.
    pub(super) fn move_unlocated_watches(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        changes: &[Change],
        now: LocalTime,
    ) -> Result<Vec<String>> {
        if !self.has_unlocated_commits {
            return Ok(Vec::new());
        }
        let (mut moved, mut watches) = (MovedCommits::load(transaction)?, Vec::new());
        for (id, request_id) in std::mem::take(&mut moved.unlocated_commits) {
            let watch = read_watch(transaction, id)?.filter(|watch| watch.request_id == request_id);
            watches.extend(watch.map(|watch| (id, watch)));
        }
        let head = transaction.get_knowledge()?.cursor.position;
        match watches.iter().map(|(_, watch)| watch.position).min() {
            Some(position) if position >= head => Ok(Vec::new()),
            position => self.locate_commits(transaction, moved, watches, position.unwrap_or(head), changes, now),
        }
    }

    /// Watches a commit that was visible from `lost_position` on in a log whose fork is the position of `watch`. Returns its
    /// request id if a write since that fork contests it.
    pub(super) fn add_reported_watch(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        watch: Watch,
        lost_position: Position,
        now: LocalTime,
    ) -> Result<Vec<String>> {
        let (mut moved, request_id, fork) =
            (MovedCommits::load(transaction)?, watch.request_id.clone(), watch.position);
        for (id, known) in list_watches(transaction)?.iter().filter(|(_, known)| known.request_id == request_id) {
            self.index.remove_watch(transaction, *id, known)?;
        }
        self.add_lost_watches(transaction, vec![watch])?;
        let head = transaction.get_knowledge()?.cursor.position;
        let (changes, _) = self.collect_changes(transaction, head, false)?;
        let mut watches = list_watches(transaction)?;
        watches.retain(|(_, watch)| watch.request_id == request_id);
        moved.lost_positions.insert((request_id, fork), lost_position);
        self.locate_commits(transaction, moved, watches, fork, &changes, now)
    }

    /// Moves each of the gated `watches` to its commit after `start_position`, or else to the head.
    fn locate_commits(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        mut moved: MovedCommits,
        watches: Vec<(u64, Watch)>,
        start_position: Position,
        changes: &[Change],
        now: LocalTime,
    ) -> Result<Vec<String>> {
        let (device, knowledge) = (transaction.get_store().get_principal().device, transaction.get_knowledge()?);
        let (mut record_positions, mut contested) = (BTreeMap::new(), Vec::new());
        let is_record = |key: &[u8]| key.starts_with(ACTION_PREFIX.as_bytes());
        transaction.scan_headers(start_position, &knowledge.unpositioned, is_record, |header, position| {
            record_positions.entry(header.key.to_owned()).or_insert(position);
        })?;
        let head = knowledge.cursor.position;
        // The action may have been held or refused in this log before the report of its commit.
        if !watches.is_empty() {
            let commit_positions = transaction.list_commit_positions(start_position)?;
            record_positions.extend(commit_positions.into_iter().map(|(key, position)| (key, Some(position))));
        }
        moved.load_seen_commits(transaction)?;
        for (id, watch) in watches {
            let key = ActionId::new(&watch.request_id, device).build_key(ACTION_PREFIX);
            let record_position = record_positions.get(&key).copied().flatten().filter(|position| *position <= head);
            let commit_position = record_position.unwrap_or(head + 1);
            let is_contested_by = |change: &Change| {
                let seen_position = match change.fork.is_none() && change.get_sort_position() < commit_position {
                    // An author that had seen the commit would have uploaded it first.
                    true => Position::MAX,
                    false => moved.translate_position(device, &watch, commit_position, change),
                };
                change.get_sort_position() > start_position && change.contests(device, &watch, seen_position)
            };
            if !watch.is_expired(now) && changes.iter().any(is_contested_by) {
                self.index.remove_watch(transaction, id, &watch)?;
                contested.push(watch.request_id);
                continue;
            }
            moved.unlocated_commits.extend(record_position.is_none().then(|| (id, watch.request_id.clone())));
            if commit_position - 1 != watch.position {
                set_watch_position(transaction, id, watch, commit_position - 1)?;
            }
        }
        self.has_unlocated_commits = !moved.unlocated_commits.is_empty();
        transaction.write_document(DOCUMENT_NAME, &moved)?;
        Ok(contested)
    }
}
