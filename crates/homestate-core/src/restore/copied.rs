//! Relayed writes that a repair has copied, because they followed a lost one. Unlike the original of a
//! [skipped write](super::SkippedWrites), theirs may still reach the log under its own version.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use serde::{Deserialize, Serialize};

use super::SkippedWrites;
use crate::{
    ActorId, Result, Version,
    batch::Batch,
    system::{self, SystemKey},
    token::SelectorSet,
    view::{ItemView, Transaction},
};

const COPIED_PREFIX: &str = SystemKey::CopiedWrite.get_prefix();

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
