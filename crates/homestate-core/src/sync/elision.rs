//! Leaves superseded values out of an upload.
//!
//! A device that was offline for weeks has overwritten most of its own writes. If a run of writes
//! travels as one transaction, no replica can see a state within it, so a write that the run
//! supersedes needs no value. It is sent as [`Operation::Retire`], which keeps its sequence and what
//! it supersedes.
//!
//! A run has one actor. A replica that already holds some of the original writes then holds a prefix
//! of the run, so it keeps no transaction boundary after a write that lacks its value.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    ActorId, Error, Result,
    batch::{Batch, BatchBuilder, Operation, WriteHeader},
    delegation::{Delegation, DelegationScope},
    system::is_system_key,
};

/// Elision must save at least one part in this many to repay encoding the writes again.
const MIN_SAVING_DIVISOR: usize = 16;
/// A smaller run is sent as it is.
const MIN_RAW_BYTES: usize = 16 << 10;
/// A run takes no further batch once it has this many bytes before or after elision. The first
/// bounds the uploader's memory, and the second the transaction that every replica applies.
const MAX_RAW_BYTES: usize = 4 << 20;
const MAX_RETAINED_BYTES: usize = 1 << 20;

/// Consecutive batches of one actor.
pub(super) struct Run {
    actor: ActorId,
    batches: Vec<Batch>,
    /// The value length and the rights of each sequence that the run has not superseded.
    live_lengths: FxHashMap<u64, (usize, Option<Delegation>)>,
    scope: DelegationScope,
    elided_sequences: FxHashSet<u64>,
    raw_bytes: usize,
    elided_bytes: usize,
}

fn get_only_actor(batch: &Batch) -> Option<ActorId> {
    if let [range] = batch.versions.get_actors() { Some(range.actor) } else { None }
}

/// Reports whether `batch` is large enough for a [`Run`], and has one actor.
pub(super) fn can_start_run(batch: &Batch) -> bool {
    get_only_actor(batch).is_some() && batch.values.get_raw_length() as usize >= MIN_RAW_BYTES
}

/// Reports whether a write of a user's key in `batch` supersedes one of its own actor.
pub(super) fn has_own_overwrite(batch: &Batch) -> bool {
    batch.iter_entries().map(|entry| entry.header).any(|header| {
        !is_system_key(header.key) && header.supersedes.iter().any(|version| version.actor == header.version.actor)
    })
}

impl Run {
    pub fn new(batch: Batch) -> Self {
        let mut run = Self {
            actor: get_only_actor(&batch).unwrap_or_default(),
            batches: Vec::new(),
            live_lengths: FxHashMap::default(),
            scope: DelegationScope::default(),
            elided_sequences: FxHashSet::default(),
            raw_bytes: 0,
            elided_bytes: 0,
        };
        run.push_batch(batch);
        run
    }

    fn is_worthwhile(&self) -> bool {
        self.elided_bytes * MIN_SAVING_DIVISOR >= self.raw_bytes
    }

    /// Reports whether the next batch is likely to supersede more, and the run has room for it.
    pub fn is_extensible(&self) -> bool {
        self.is_worthwhile()
            && self.raw_bytes < MAX_RAW_BYTES
            && self.raw_bytes - self.elided_bytes < MAX_RETAINED_BYTES
    }

    pub fn accepts_batch(&self, batch: &Batch) -> bool {
        get_only_actor(batch) == Some(self.actor)
    }

    pub fn push_batch(&mut self, batch: Batch) {
        for entry in batch.iter_entries() {
            let delegation = self.scope.visit_write(&entry.header);
            if is_system_key(entry.header.key) {
                continue;
            }
            for superseded in entry.header.supersedes.iter().filter(|version| version.actor == self.actor) {
                if let Some((value_bytes, replaced)) = self.live_lengths.remove(&superseded.sequence)
                    && Delegation::includes_rights(delegation.as_ref(), replaced.as_ref())
                {
                    self.elided_sequences.insert(superseded.sequence);
                    self.elided_bytes += value_bytes;
                }
            }
            if entry.header.operation == Operation::Put {
                self.live_lengths.insert(entry.header.version.sequence, (entry.value_range.len(), delegation));
            }
        }
        self.raw_bytes += batch.keys.get_encoded_bytes() + batch.values.get_raw_length() as usize;
        self.batches.push(batch);
    }

    /// Returns the run as one batch.
    pub fn finish(mut self) -> Result<Batch> {
        if self.batches.len() == 1 && !self.is_worthwhile() {
            return Ok(self.batches.remove(0));
        }
        self.elide_values()
    }

    /// Returns the run as one transaction without the superseded values, however little that saves.
    pub fn elide_values(self) -> Result<Batch> {
        let mut builder = BatchBuilder::default();
        for batch in self.batches {
            batch.visit_writes(|entry, value| {
                let header = WriteHeader { ends_transaction: false, ..entry.header };
                if self.elided_sequences.contains(&header.version.sequence) {
                    builder.push(&WriteHeader { operation: Operation::Retire, ..header }, &[]);
                } else {
                    builder.push(&header, value);
                }
                Ok::<_, Error>(())
            })?;
        }
        Ok(builder.finish())
    }
}
