//! Writes that a repair or the merge of a leaf's report has copied, because they followed a lost one. Unlike the original of a
//! [skipped write](super::SkippedWrites), theirs may still reach the log under its own version.
//!
//! A copy and its original are one write. The original replaces a live copy, and whatever supersedes one supersedes the other.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use serde::{Deserialize, Serialize};

use super::{SkippedWrites, get_copy_version, may_be_copy_version};
use crate::{
    ActorId, DeviceId, Result, Version,
    batch::{Batch, Operation},
    system::{self, SystemKey},
    token::SelectorSet,
    view::{ItemView, Transaction},
};

pub(super) const COPIED_PREFIX: &str = SystemKey::CopiedWrite.get_prefix();

/// The versions of one write's copies. Two repairs may give it different ones.
#[derive(Serialize, Deserialize)]
struct CopyVersions(Vec<Version>);

impl system::SystemValue for CopyVersions {}

fn build_prefix(actor: ActorId) -> String {
    format!("{COPIED_PREFIX}{:016x}/", actor.0)
}

fn build_key(original: Version) -> String {
    format!("{}{}", build_prefix(original.actor), original.sequence)
}

fn parse_key(key: &str) -> Option<Version> {
    let (actor, sequence) = key.strip_prefix(COPIED_PREFIX)?.split_once('/')?;
    Some(Version { actor: ActorId(u64::from_str_radix(actor, 16).ok()?), sequence: sequence.parse().ok()? })
}

/// Call it after `copy` is written.
pub fn record_copy(transaction: &mut dyn Transaction, original: Version, copy: Version) -> Result<()> {
    let mut copies = list_copies(transaction, original)?;
    copies.push(copy);
    system::write_value(transaction, &build_key(original), &CopyVersions(copies))
}

fn list_copies(view: &mut dyn ItemView, original: Version) -> Result<Vec<Version>> {
    let merge = |left: CopyVersions, right: CopyVersions| CopyVersions([left.0, right.0].concat());
    Ok(system::read_value(view, &build_key(original), merge)?.map_or_else(Vec::new, |copies| copies.0))
}

/// The original of each recorded copy.
#[derive(Debug, Default)]
pub struct CopyOriginals(BTreeMap<Version, Version>);

impl CopyOriginals {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        let mut originals = BTreeMap::new();
        for item in view.list_items(COPIED_PREFIX, None, usize::MAX)? {
            let Some(original) = parse_key(&item.key) else { continue };
            for value in item.iter_values() {
                originals
                    .extend(system::decode_value::<CopyVersions>(value)?.0.into_iter().map(|copy| (copy, original)));
            }
        }
        Ok(Self(originals))
    }

    pub fn get_original(&self, copy: Version) -> Option<Version> {
        self.0.get(&copy).copied()
    }

    /// Iterates over `version`, and its original if it is a copy.
    pub fn iter_aliases(&self, version: Version) -> impl Iterator<Item = Version> {
        std::iter::once(version).chain(self.get_original(version))
    }

    /// Iterates over the copies, each with its original.
    pub fn iter_pairs(&self) -> impl Iterator<Item = (Version, Version)> {
        self.0.iter().map(|(copy, original)| (*copy, *original))
    }
}

/// Returns the writes of `batch` whose copies `view` has seen superseded, each with its key. `view` must lack the batch.
pub fn find_replaced_originals(
    view: &mut dyn ItemView,
    batch: &Batch,
    skipped: &SkippedWrites,
) -> Result<BTreeSet<(String, Version)>> {
    let mut originals = BTreeSet::new();
    if !view.may_have_items(COPIED_PREFIX)? {
        return Ok(originals);
    }
    let mut copied_actors = BTreeSet::new();
    for range in batch.versions.get_actors() {
        copied_actors.extend(view.list_items(&build_prefix(range.actor), None, 1)?.first().map(|_| range.actor));
    }
    let headers = batch.iter_entries().map(|entry| entry.header);
    for header in
        headers.filter(|header| copied_actors.contains(&header.version.actor) && !system::is_system_key(header.key))
    {
        let copies = list_copies(view, header.version)?;
        let mut is_replaced = !copies.is_empty();
        for copy in copies {
            is_replaced &= copy.sequence <= view.get_highest_sequence(copy.actor)?
                && !skipped.contains(copy)
                && !view.get_versions(header.key)?.get_version_ids().contains(&copy);
        }
        originals.extend(is_replaced.then(|| (header.key.to_owned(), header.version)));
    }
    Ok(originals)
}

/// Returns the live originals of the copies that `batch` supersedes, each with its key. `view` must have the batch.
pub fn find_originals_of_replaced_copies(
    view: &mut dyn ItemView,
    batch: &Batch,
    is_authorized: impl Fn(Version) -> bool,
) -> Result<BTreeSet<(String, Version)>> {
    let mut originals = BTreeSet::new();
    for header in batch.iter_entries().map(|entry| entry.header) {
        // The authority retires a copy when its original arrives.
        if !header.supersedes.iter().copied().any(may_be_copy_version)
            || (header.operation == Operation::Retire && header.device == DeviceId::CLOUD)
            || !is_authorized(header.version)
        {
            continue;
        }
        for version in view.get_versions(header.key)?.get_version_ids() {
            if list_copies(view, version)?.iter().any(|copy| header.supersedes.contains(copy)) {
                originals.insert((header.key.to_owned(), version));
            }
        }
    }
    Ok(originals)
}

/// Returns the copy that stands for the write `original` of `key`, if `view` shows it or `batch_versions` has it, and neither has
/// the original.
pub fn find_substitute_copy(
    view: &mut dyn ItemView,
    batch_versions: &BTreeSet<Version>,
    key: &str,
    original: Version,
) -> Result<Option<Version>> {
    let live_versions = view.get_versions(key)?.get_version_ids();
    let is_present = |version: &Version| live_versions.contains(version) || batch_versions.contains(version);
    if is_present(&original) {
        return Ok(None);
    }
    Ok(list_copies(view, original)?.into_iter().chain([get_copy_version(original)]).find(is_present))
}

/// Reports whether `batch` or `view` may have a copy of any write.
pub fn may_have_copies(view: &mut dyn ItemView, batch: &Batch, skipped: &SkippedWrites) -> Result<bool> {
    Ok(!skipped.is_empty()
        || batch.versions.iter_last_versions().any(may_be_copy_version)
        || view.may_have_items(COPIED_PREFIX)?)
}

/// Returns the copies of the writes that `batch` has or supersedes, and that `view` has not seen. Each has its key.
pub fn find_copies(view: &mut dyn ItemView, batch: &Batch) -> Result<BTreeSet<(String, Version)>> {
    let (mut copied, mut has_copies) = (BTreeSet::new(), BTreeMap::new());
    if !view.may_have_items(COPIED_PREFIX)? || view.list_items(COPIED_PREFIX, None, 1)?.is_empty() {
        return Ok(copied);
    }
    for header in batch.iter_entries().map(|entry| entry.header) {
        for &original in header.supersedes.iter().chain([&header.version]) {
            if let Entry::Vacant(entry) = has_copies.entry(original.actor) {
                entry.insert(!view.list_items(&build_prefix(original.actor), None, 1)?.is_empty());
            }
            if has_copies[&original.actor] && original.sequence > view.get_highest_sequence(original.actor)? {
                copied.extend(list_copies(view, original)?.into_iter().map(|copy| (header.key.to_owned(), copy)));
            }
        }
    }
    Ok(copied)
}

/// Returns the copies that the records among `system_keys` name, and whose originals reached `view` first. Each has its key.
pub fn find_late_copies(
    view: &mut dyn ItemView,
    system_keys: &[String],
    skipped: &SkippedWrites,
) -> Result<BTreeSet<(String, Version)>> {
    let (mut versions, mut copies) = (BTreeSet::new(), BTreeSet::new());
    for original in system_keys.iter().filter_map(|key| parse_key(key)) {
        if original.sequence <= view.get_highest_sequence(original.actor)? && !skipped.contains(original) {
            versions.extend(list_copies(view, original)?);
        }
    }
    if !versions.is_empty() {
        // A record has no key, and its copy may have arrived in any earlier batch.
        view.scan_changes(0, &SelectorSet::for_user_keys(), &mut |key, version, _| {
            copies.extend(versions.contains(&version).then(|| (key.to_owned(), version)));
        })?;
    }
    Ok(copies)
}
