//! Filters the log for a leaf.
//!
//! A chunk has the subscribed writes of a long range, and the actors' sequences in that range, by which the leaf learns
//! that its other pending writes have positions. A range without a subscribed write is sent only if a reply refers to it.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringTreemap;

use super::chunk_builder::{LiveFilter, Selection, build_content};
use crate::{
    ActorId, DeviceId, Position, Result,
    batch::Operation,
    knowledge::VersionVector,
    leaf::{LeafRequest, MAX_ACTOR_CHANGES, find_actor_horizon},
    log::{ActorEntry, LogSource},
    record::Record,
    system,
    token::SelectorSet,
    wire::LogChunk,
};

const READ_BYTES: usize = 256 << 10;
/// A chunk ends after the read with which its keys and values reach this size.
const TARGET_RAW_BYTES: usize = 64 << 10;
/// Bounds the time for which one chunk holds the sender's log.
const MAX_SCANNED_BYTES: usize = 2 << 20;

#[derive(Debug)]
pub(super) struct LeafSender {
    request: LeafRequest,
    /// The end of the last chunk that was sent. The log from there to the sender's position has no subscribed write.
    pub reported_position: Position,
    /// The leaf waits for its cursor to reach this position.
    pub required_position: Position,
    /// The changes to the actor table in the range that was skipped.
    skipped_actors: Vec<ActorEntry>,
}

/// The subscribed writes in a range of the log.
#[derive(Default)]
pub(super) struct Scan {
    pub through: Position,
    /// Those that have a position in `positions`.
    pub records: Vec<Record>,
    positions: RoaringTreemap,
    actors: BTreeMap<ActorId, ActorEntry>,
}

impl LeafSender {
    pub fn new(request: LeafRequest, start: Position, head: Position) -> Self {
        Self { request, reported_position: start, required_position: head, skipped_actors: Vec::new() }
    }

    /// Reads the log from `after` to `limit`. With `may_stop` it ends earlier once it has enough for a chunk.
    pub fn scan_log(
        &self,
        log: &mut (impl LogSource + ?Sized),
        (after, limit): (Position, Position),
        live_filter: Option<&LiveFilter>,
        may_stop: bool,
    ) -> Result<Scan> {
        let actors = self.skipped_actors.iter().map(|entry| (entry.actor, *entry)).collect();
        let (mut scan, mut raw_bytes, mut scanned_bytes) = (Scan { through: after, actors, ..Scan::default() }, 0, 0);
        let mut own_actors = None;
        while scan.through < limit
            && !(may_stop && (raw_bytes >= TARGET_RAW_BYTES || scanned_bytes >= MAX_SCANNED_BYTES))
        {
            let (start, records) = (scan.through, log.read_records(scan.through, READ_BYTES)?);
            scan.through = records.last().map_or(limit, |record| record.positions.get_last().min(limit));
            for record in records {
                let position_count = scan.positions.len();
                let is_in_range = |(position, _): &(Position, _)| (start + 1..=limit).contains(position);
                for (position, entry) in record.iter_entries().filter(is_in_range) {
                    let (version, device, key) = (entry.header.version, entry.header.device, entry.header.key);
                    if device == DeviceId::PRIVATE {
                        continue;
                    }
                    let actor = ActorEntry { actor: version.actor, device, sequence: version.sequence, position };
                    let known = scan.actors.entry(version.actor).or_insert(actor);
                    (known.sequence, known.position) = (known.sequence.max(version.sequence), position);
                    // The authority retires a leaf's own receipt or idempotency key when that has a summary.
                    let mut author = device;
                    if entry.header.operation == Operation::Retire && system::is_system_key(key) {
                        let own_actors = match &mut own_actors {
                            Some(actors) => actors,
                            unknown => unknown.insert(self.list_own_actors(log)?),
                        };
                        if entry.header.supersedes.iter().any(|retired| own_actors.contains(&retired.actor)) {
                            author = self.request.filter.device;
                        }
                    }
                    if self.request.filter.matches(key, author)
                        && live_filter.is_none_or(|live| live.contains(position))
                    {
                        scan.positions.insert(position);
                        raw_bytes += key.len() + entry.value_range.len();
                    }
                }
                scanned_bytes += record.batch.get_encoded_bytes();
                scan.records.extend((scan.positions.len() > position_count).then_some(record));
            }
        }
        Ok(scan)
    }

    /// Builds the chunk of `scan`, with writes of about `max_raw_bytes` if that is given. It is not marked for staging.
    pub fn build_chunk(
        &self,
        log: &mut (impl LogSource + ?Sized),
        scan: Scan,
        held: &VersionVector,
        max_raw_bytes: Option<usize>,
    ) -> Result<LogChunk> {
        let (after, filter) =
            (self.reported_position, LiveFilter { head: Position::MAX, positions: scan.positions, is_strict: true });
        let mut selection =
            Selection { after, through: scan.through, held, live_filter: Some(&filter), merges_all: true };
        max_raw_bytes.into_iter().for_each(|byte_count| selection.limit_raw_bytes(&scan.records, byte_count));
        let ((records, assignments), epochs) = (build_content(scan.records, &selection)?, log.get_epochs()?);
        let mut actors = Vec::from_iter(scan.actors.into_values());
        self.retain_actors(&mut actors, held, &BTreeSet::new());
        Ok(LogChunk {
            after: epochs.get_cursor(after),
            through: epochs.get_cursor(selection.through),
            epochs: epochs.get_range(after, selection.through).to_vec(),
            records,
            assignments,
            required_head: None,
            required_writes: VersionVector::default(),
            actors,
        })
    }

    /// Returns `chunk` unless the leaf can do without it for now.
    pub fn finish_chunk(&mut self, chunk: LogChunk) -> Option<LogChunk> {
        let is_needed = chunk.required_head.is_some()
            || !(chunk.records.is_empty() && chunk.assignments.is_empty())
            || self.reported_position < self.required_position
            || chunk.actors.len() >= MAX_ACTOR_CHANGES;
        if !is_needed {
            self.skipped_actors = chunk.actors;
            return None;
        }
        (self.reported_position, self.skipped_actors) = (chunk.through.position, Vec::new());
        Some(chunk)
    }

    /// Reduces the `live_positions` and the changed `actors` at the end of a catch-up to those that the leaf needs.
    pub fn filter_end(
        &self,
        log: &mut (impl LogSource + ?Sized),
        live_positions: &mut RoaringTreemap,
        actors: &mut Vec<ActorEntry>,
        held: &VersionVector,
    ) -> Result<()> {
        let filter = &self.request.filter;
        let own_actors = self.list_own_actors(log)?;
        let system_prefix = system::PREFIX.to_string();
        let selectors = SelectorSet::for_prefixes(filter.prefixes.iter().chain([&*system_prefix]));
        let (mut positions, mut live_actors) = (RoaringTreemap::new(), BTreeSet::new());
        log.scan_changes(0, &selectors, &mut |key, version, position| {
            let author = if own_actors.contains(&version.actor) { filter.device } else { DeviceId::CLOUD };
            if let Some(position) = position.filter(|position| live_positions.contains(*position))
                && filter.matches(key, author)
            {
                positions.insert(position);
                live_actors.insert(version.actor);
            }
        })?;
        *live_positions = positions;
        self.retain_actors(actors, held, &live_actors);
        Ok(())
    }

    fn list_own_actors(&self, log: &mut (impl LogSource + ?Sized)) -> Result<BTreeSet<ActorId>> {
        let entries = log.get_actor_changes(0)?.into_iter();
        Ok(entries.filter(|entry| entry.device == self.request.filter.device).map(|entry| entry.actor).collect())
    }

    /// Keeps the last changes, the leaf's own actors, those of its pending writes and `live_actors`.
    fn retain_actors(&self, actors: &mut Vec<ActorEntry>, held: &VersionVector, live_actors: &BTreeSet<ActorId>) {
        let horizon = find_actor_horizon(actors.iter().map(|entry| entry.position));
        actors.retain(|entry| {
            self.request.needs_all_actors
                || entry.position >= horizon
                || entry.device == self.request.filter.device
                || held.get_sequence(entry.actor) > 0
                || live_actors.contains(&entry.actor)
        });
    }
}
