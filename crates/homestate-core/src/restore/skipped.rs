//! Writes that are missing from a damaged store's report, below its reported highest sequence.
//!
//! Every replica drops such a write as a duplicate, so an intact copy of it returns under another version. That version
//! and the copy's content follow from the original alone, so the copies of several stores are one write.

use std::collections::BTreeMap;

use bytes::Bytes;
use roaring::RoaringTreemap;
use sha2::{Digest, Sha256};

use crate::{
    ActorId, Position, Result, Version,
    batch::{Operation, WriteHeader},
    encoding::{decode_positions, encode_positions},
    erasure::ErasedWrites,
    system::{self, SystemKey, SystemValue},
    view::{ItemView, Transaction},
};

const SKIPPED_PREFIX: &str = SystemKey::SkippedWrites.get_prefix();
/// The top bits of the actor of each copy. The others are a hash of the original's version.
const COPY_ACTOR_TAG: u64 = 0xc0b1;
const COPY_HASH_BITS: u32 = 48;

/// An actor with its skipped sequences, from [`encode_positions`].
impl SystemValue for (ActorId, Bytes) {}

#[derive(Debug, Default)]
pub struct SkippedWrites(BTreeMap<ActorId, RoaringTreemap>);

impl SkippedWrites {
    pub fn load(view: &mut dyn ItemView) -> Result<Self> {
        let mut skipped = Self::default();
        if view.may_have_items(SKIPPED_PREFIX)? {
            for value in view.list_items(SKIPPED_PREFIX, None, usize::MAX)?.iter().flat_map(|item| item.iter_values()) {
                skipped.add_value(value)?;
            }
        }
        Ok(skipped)
    }

    /// Reports whether the list of `view` has a version after `position`.
    pub fn has_changed_after(view: &mut dyn ItemView, position: Position) -> Result<bool> {
        let items = view.list_items(SKIPPED_PREFIX, None, usize::MAX)?;
        Ok(items.iter().flat_map(|item| &item.versions).any(|live| live.position > Some(position)))
    }

    /// Adds what the write `header` of `value` lists, if it is a version of the list.
    pub fn add_listed_writes(&mut self, header: &WriteHeader<'_>, value: &[u8]) -> Result<()> {
        let is_list = header.operation == Operation::Put && header.key.starts_with(SKIPPED_PREFIX);
        if is_list { self.add_value(value) } else { Ok(()) }
    }

    fn add_value(&mut self, value: &[u8]) -> Result<()> {
        let (actor, sequences): (ActorId, Bytes) = system::decode_value(value)?;
        *self.0.entry(actor).or_default() |= decode_positions(&sequences)?;
        Ok(())
    }

    /// Adds these writes to those that `transaction` lists.
    pub fn save(&self, transaction: &mut dyn Transaction) -> Result<()> {
        let stored = Self::load(transaction)?;
        for (&actor, sequences) in &self.0 {
            let sequences = stored.0.get(&actor).map_or_else(|| sequences.clone(), |stored| stored | sequences);
            write_sequences(transaction, actor, &sequences)?;
        }
        Ok(())
    }

    /// Removes `versions` from these writes, which `transaction` must list, and from its list.
    pub fn remove(&mut self, transaction: &mut dyn Transaction, versions: &[Version]) -> Result<()> {
        for (&actor, sequences) in &mut self.0 {
            let count = sequences.len();
            versions.iter().filter(|version| version.actor == actor).for_each(|own| _ = sequences.remove(own.sequence));
            if sequences.len() < count {
                write_sequences(transaction, actor, sequences)?;
            }
        }
        Ok(())
    }

    pub fn insert(&mut self, version: Version) {
        self.0.entry(version.actor).or_default().insert(version.sequence);
    }

    pub(super) fn get_sequences(&self, actor: ActorId) -> Option<&RoaringTreemap> {
        self.0.get(&actor)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, version: Version) -> bool {
        self.0.get(&version.actor).is_some_and(|sequences| sequences.contains(version.sequence))
    }

    /// Keeps the skipped writes that `live_sequences` lists for their actor, as [`encode_positions`] returns them.
    pub fn retain_live<'a>(&mut self, live_sequences: impl Iterator<Item = (ActorId, &'a [u8])>) -> Result<()> {
        let mut skipped = std::mem::take(&mut self.0);
        for (actor, live) in live_sequences {
            if let Some(sequences) = skipped.remove(&actor) {
                let sequences = sequences & decode_positions(live)?;
                self.0.extend((!sequences.is_empty()).then_some((actor, sequences)));
            }
        }
        Ok(())
    }

    /// Reports whether the write `header` was skipped, and `view` has seen neither its copy nor its erasure.
    pub fn lacks_copy(&self, view: &mut dyn ItemView, header: &WriteHeader<'_>) -> Result<bool> {
        Ok(header.operation != Operation::Retire
            && self.contains(header.version)
            && view.get_highest_sequence(get_copy_version(header.version).actor)? == 0
            && !ErasedWrites::load(view, None)?.contains(header.key, header.version, None))
    }
}

fn write_sequences(transaction: &mut dyn Transaction, actor: ActorId, sequences: &RoaringTreemap) -> Result<()> {
    let key = format!("{SKIPPED_PREFIX}{:016x}", actor.0);
    system::write_value(transaction, &key, &(actor, encode_positions(sequences)))
}

/// Returns the version under which the skipped write `original` returns.
pub fn get_copy_version(original: Version) -> Version {
    derive_copy_version([original].iter())
}

/// Returns the version of the copy of `original` that supersedes `supersedes`. Copies that differ in that are different writes.
pub fn get_relinked_copy_version(original: &WriteHeader<'_>, supersedes: &[Version]) -> Version {
    match original.supersedes[..] == *supersedes {
        true => get_copy_version(original.version),
        false => derive_copy_version([original.version; 2].iter().chain(supersedes)),
    }
}

/// Returns the version of the [value carrier](super::repaired) of `original`, which is the copy that supersedes it.
pub(super) fn get_carrier_version(original: Version) -> Version {
    derive_copy_version([original; 3].iter())
}

fn derive_copy_version<'a>(versions: impl Iterator<Item = &'a Version>) -> Version {
    let fields = versions.flat_map(|version| [version.actor.0, version.sequence]);
    let digest = Sha256::digest(Vec::from_iter(fields.flat_map(u64::to_le_bytes)));
    let hash = u64::from_le_bytes(std::array::from_fn(|index| digest[index])) >> (u64::BITS - COPY_HASH_BITS);
    Version { actor: ActorId(COPY_ACTOR_TAG << COPY_HASH_BITS | hash), sequence: 1 }
}

/// It is also true for the first write of one other actor in 65,536.
pub fn may_be_copy_version(version: Version) -> bool {
    version.sequence == 1 && version.actor.0 >> COPY_HASH_BITS == COPY_ACTOR_TAG
}
