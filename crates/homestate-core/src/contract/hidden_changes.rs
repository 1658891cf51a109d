//! Finds the writes that a reader had not seen and that a dependency has superseded, whether or not the log still has them.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashSet;

use super::{ActionId, HoldIndex, Relations, WriteId, get_record, hold::get_content, relations::RELATIONS_PREFIX};
use crate::{
    DeviceId, Knowledge, Position, Result, Version,
    erasure::Erasures,
    model::replacements::Replacements,
    system::{self, get_repair_horizon},
    token::{MAX_CHANGED_KEYS, Read, ReadSet, Selector, SelectorMap, SelectorSet, translate_lost_cursor},
    view::ItemView,
};

/// What the reads of one read point had seen.
struct Reader {
    knowledge: Knowledge,
    /// The cursor is of this log.
    is_logged: bool,
    /// No restore has moved writes since, so a [`Replacements`] has positions of the reader's log.
    has_comparable_positions: bool,
    /// The log has every write that followed the read.
    is_log_complete: bool,
}

impl Reader {
    fn load(view: &mut dyn ItemView, knowledge: &Knowledge) -> Result<Self> {
        let translated = translate_lost_cursor(view, knowledge)?;
        let is_translated = translated.is_some();
        let knowledge = translated.unwrap_or_else(|| knowledge.clone());
        let (is_logged, position) = (view.contains_cursor(knowledge.cursor)?, knowledge.cursor.position);
        let has_comparable_positions = is_logged && !is_translated && position >= get_repair_horizon(view)?;
        let is_log_complete = view.has_all_writes_after(position)?;
        Ok(Self { knowledge, is_logged, has_comparable_positions, is_log_complete })
    }

    /// `position` is one of the reader's log.
    fn has_seen(&self, read: &Read, version: Version, position: Option<Position>) -> bool {
        matches!(&read.selector, Selector::Key { versions, .. } if versions.contains(&version))
            || self.knowledge.unpositioned.contains(version)
            || position.is_some_and(|position| position <= self.knowledge.cursor.position)
    }

    /// Reports whether the exempt `write` has, directly or through other exempt ones, superseded a write that `read` had not
    /// seen. Without evidence it has, unless the scan of the log would have found that write. `is_read_gone` says that `read`
    /// is of a key, and that no live version is or succeeds one of its versions.
    fn may_have_missed_write(
        &self,
        (read, is_read_gone): (&Read, bool),
        write: Version,
        evidence: &[Replacements],
        exempt: &FxHashSet<Version>,
    ) -> bool {
        let (mut pending, mut visited) = (vec![write], FxHashSet::default());
        let mut is_proven = self.has_comparable_positions || matches!(read.selector, Selector::Key { .. });
        while let Some(write) = pending.pop().filter(|_| is_proven) {
            let Some((all, replaced)) = evidence.iter().find_map(|all| Some((all, all.find_replaced(write)?))) else {
                is_proven = false;
                break;
            };
            let seen_position = if self.has_comparable_positions { self.knowledge.cursor.position } else { 0 };
            is_proven = all.omitted_position <= seen_position
                && self.knowledge.unpositioned.contains_all(&all.omitted_unpositioned);
            let mut replaced = replaced.peekable();
            let is_complete = all.omitted_position == 0 && all.omitted_unpositioned.is_empty();
            // The write found no version, so a delete whose tombstone is purged may have preceded it.
            is_proven &= !(is_read_gone && is_complete && replaced.peek().is_none());
            for replaced in replaced {
                if self.has_seen(read, replaced.version, replaced.position.filter(|_| self.has_comparable_positions)) {
                    continue;
                } else if !exempt.contains(&replaced.version) {
                    return true;
                }
                pending.extend(visited.insert(replaced.version).then_some(replaced.version));
            }
        }
        !is_proven && !self.is_log_complete
    }
}

/// Reports whether `write` is one of `versions`, or `evidence` shows that it has directly or indirectly superseded one.
fn descends_from(write: Version, versions: &[Version], evidence: &[Replacements]) -> bool {
    let (mut pending, mut visited) = (vec![write], FxHashSet::default());
    while let Some(write) = pending.pop() {
        if versions.contains(&write) {
            return true;
        }
        let replaced = evidence.iter().find_map(|all| all.find_replaced(write)).into_iter().flatten();
        pending.extend(replaced.map(|replaced| replaced.version).filter(|version| visited.insert(*version)));
    }
    false
}

/// Returns the keys of `reads` that are stale although their live versions are `exempt`, as those of `depends_on` are.
pub(super) fn find_hidden_changes(
    view: &mut dyn ItemView,
    reads: &ReadSet,
    (submitter, depends_on): (DeviceId, &[String]),
    exempt: &[Version],
) -> Result<Vec<String>> {
    if depends_on.is_empty() || exempt.is_empty() || reads.groups.is_empty() {
        return Ok(Vec::new());
    }
    let readers =
        reads.groups.iter().map(|(knowledge, _)| Reader::load(view, knowledge)).collect::<Result<Vec<_>>>()?;
    // The read of an absent key is current while no other write of it is live.
    let is_checked = |read: &&Read| !matches!(read.selector, Selector::Key { is_absent: true, .. });
    let checked_reads =
        Vec::from_iter(
            reads.groups.iter().zip(&readers).flat_map(|((_, reads), reader)| {
                reads.iter().filter(is_checked).map(move |read| (read, (read, reader)))
            }),
        );
    let get_start = |reader: &Reader| if reader.is_logged { reader.knowledge.cursor.position } else { 0 };
    let Some(start) = checked_reads.iter().map(|(_, (_, reader))| get_start(reader)).min() else {
        return Ok(Vec::new());
    };
    let (exempt, mut written_keys) =
        (FxHashSet::from_iter(exempt.iter().copied()), BTreeMap::<String, Vec<Version>>::new());
    let selectors = SelectorSet::for_reads(checked_reads.iter().map(|(read, _)| *read));
    view.scan_changes(start, &selectors, &mut |key, version, _| {
        if exempt.contains(&version) {
            written_keys.entry(key.to_owned()).or_default().push(version);
        }
    })?;
    let mut evidence = Vec::new();
    for request_id in depends_on.iter().filter(|_| !written_keys.is_empty()) {
        let record = get_record(view, &ActionId::new(request_id, submitter))?;
        let receipt = WriteId::for_success(request_id).find_receipt(view, submitter)?;
        let stored =
            [record.and_then(|record| record.details.replacements), receipt.and_then(|receipt| receipt.replacements)];
        evidence.extend(stored.into_iter().flatten().map(|replacements| *replacements));
    }
    let erasures = if written_keys.is_empty() { Erasures::default() } else { Erasures::load_after(view, start)? };
    let (reads_by_selector, mut stale_keys) = (SelectorMap::new(checked_reads, Vec::push), Vec::new());
    for (key, versions) in written_keys {
        let item = view.get_versions(&key)?;
        let is_stale = item.versions.iter().filter(|live| versions.contains(&live.version)).any(|live| {
            reads_by_selector.iter_groups(&key).flatten().any(|(read, reader)| {
                let is_read_gone = matches!(&read.selector, Selector::Key { versions, .. }
                    if !item.versions.iter().any(|live| descends_from(live.version, versions, &evidence)));
                let is_erased = is_read_gone && erasures.covers(&key, get_start(reader));
                !reader.has_seen(read, live.version, live.position.filter(|_| reader.is_logged))
                    && (is_erased
                        || reader.may_have_missed_write((read, is_read_gone), live.version, &evidence, &exempt))
            })
        });
        stale_keys.extend(is_stale.then_some(key));
        if stale_keys.len() == MAX_CHANGED_KEYS {
            break;
        }
    }
    Ok(stale_keys)
}

/// Returns the actions whose writes a held action or a pending effect has yet to be checked against. A summary would drop what
/// that check needs.
pub fn list_related_actions(view: &mut dyn ItemView) -> Result<BTreeSet<ActionId>> {
    let mut related = BTreeSet::new();
    let mut add_relations = |device, relations: Relations| {
        let request_ids =
            relations.depends_on.into_iter().chain(relations.group.into_iter().flat_map(|group| group.request_ids));
        related.extend(request_ids.map(|request_id| ActionId { request_id, device }));
    };
    for id in HoldIndex::load(view)?.iter_ids() {
        get_content(view, id)?
            .into_iter()
            .for_each(|content| add_relations(id.device, content.submission.extension.relations));
    }
    for item in view.list_items(RELATIONS_PREFIX, None, usize::MAX)? {
        if let Some(id) = ActionId::parse_prefixed_key(RELATIONS_PREFIX, &item.key) {
            add_relations(id.device, system::decode_item(&item, |first, _| first)?.unwrap_or_default());
        }
    }
    Ok(related)
}
