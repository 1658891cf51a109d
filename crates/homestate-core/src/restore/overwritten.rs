//! The lost writes that a leaf had seen superseded, and that no store has returned yet.
//!
//! A leaf reports only live writes, so the log lacks their links to these. A store that reports later may still deliver one.

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

use bytes::Bytes;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use crate::{
    ActorId, Result, Version,
    batch::{Batch, Operation},
    encoding::{decode_positions, encode_positions},
    leaf::PrefixSet,
    system::{self, SystemKey, SystemValue},
    view::ItemView,
};

const KEY_PREFIX: &str = SystemKey::OverwrittenWrites.get_prefix();

/// One actor's sequences, from [`encode_positions`]. Each list applies only to the keys under its prefixes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct OverwrittenWrites(Vec<(PrefixSet, Bytes)>);

impl SystemValue for OverwrittenWrites {}

impl OverwrittenWrites {
    pub fn build_key(actor: ActorId) -> String {
        format!("{KEY_PREFIX}{:016x}", actor.0)
    }

    pub fn load(view: &mut dyn ItemView, actor: ActorId) -> Result<Self> {
        Ok(system::read_first_value(view, &Self::build_key(actor))?.unwrap_or_default())
    }

    pub fn add_sequences(&mut self, prefixes: &PrefixSet, sequences: &RoaringTreemap) -> Result<()> {
        match self.0.iter_mut().find(|(listed, _)| listed == prefixes) {
            Some((_, bytes)) => *bytes = encode_positions(&(decode_positions(bytes)? | sequences)),
            None => self.0.push((prefixes.clone(), encode_positions(sequences))),
        }
        Ok(())
    }

    /// Returns the listed writes of `batch`, each with its key. `view` must lack the batch.
    pub fn find_writes(view: &mut dyn ItemView, batch: &Batch) -> Result<BTreeSet<(String, Version)>> {
        let (mut found, mut lists) = (BTreeSet::new(), BTreeMap::<ActorId, Vec<_>>::new());
        if !view.may_have_items(KEY_PREFIX)? {
            return Ok(found);
        }
        for header in batch.iter_entries().map(|entry| entry.header) {
            let Version { actor, sequence } = header.version;
            if let Entry::Vacant(entry) = lists.entry(actor) {
                let stored = Self::load(view, actor)?.0.into_iter();
                entry.insert(
                    stored.map(|(prefixes, bytes)| Ok((prefixes, decode_positions(&bytes)?))).collect::<Result<_>>()?,
                );
            }
            // A delete without a successor was purged. It stays, so that a concurrent put is in conflict with it.
            if lists[&actor].iter().any(|(prefixes, listed)| listed.contains(sequence) && prefixes.covers(header.key))
                && (header.operation == Operation::Put || !view.get_versions(header.key)?.is_absent())
            {
                found.insert((header.key.to_owned(), header.version));
            }
        }
        Ok(found)
    }
}
