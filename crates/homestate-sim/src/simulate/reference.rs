//! The reference model of the households' logs: the committed Raft entries, applied in memory and never compacted.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use homestate_consensus::ShardId;
use homestate_core::{HouseholdId, Position, events::Event, log::LogSource, memory_log::MemoryLog, record::Append};
use homestate_server::state_machine::Entry;

#[derive(Clone, Default)]
pub struct ReferenceLog {
    pub log: MemoryLog,
    /// One per epoch, so that they rebuild the log in few entries.
    pub appends: Vec<Append>,
    /// `log` is then the one that was deleted.
    pub is_deleted: bool,
    /// Each with the end of its append.
    pub events: Vec<(Position, Event)>,
}

impl ReferenceLog {
    /// Ignores an append that does not start at the head, as a node does.
    pub fn apply_append(&mut self, append: Append) -> Result<()> {
        if !self.is_deleted && self.log.apply(&append)? {
            match self.appends.last_mut().filter(|last| last.epoch == append.epoch) {
                Some(last) => last.records.extend(append.records),
                None => {
                    ensure!(
                        self.appends.iter().all(|earlier| earlier.epoch != append.epoch),
                        "epoch {:?} was resumed",
                        append.epoch
                    );
                    self.appends.push(append);
                }
            }
        }
        Ok(())
    }

    /// Returns the log without the record that has `position`, and without the later ones.
    pub fn replay_before(&self, position: Position) -> Result<MemoryLog> {
        let mut log = MemoryLog::default();
        for mut append in self.appends.iter().cloned() {
            append.records.retain(|record| record.iter_entries().all(|(own, _)| own < position));
            ensure!(append.records.is_empty() || log.apply(&append)?, "the appends are not contiguous");
        }
        Ok(log)
    }

    /// Appends a put that supersedes nothing, and returns its position.
    #[cfg(test)]
    pub fn append_put(&mut self, key: &str, value: &[u8]) -> Position {
        use homestate_core::{ActorId, DeviceId, EpochId, Version, batch, record};

        let position = self.log.get_head().unwrap().position + 1;
        let header = batch::WriteHeader {
            version: Version { actor: ActorId(1), sequence: position },
            device: DeviceId::CLOUD,
            operation: batch::Operation::Put,
            key,
            supersedes: Default::default(),
            read_position: 0,
            timestamp_ms: 0,
            ends_transaction: true,
        };
        let mut builder = batch::BatchBuilder::default();
        builder.push(&header, value);
        let positions = record::Positions::from_sorted(&[position]).unwrap();
        let records = vec![record::Record { positions, batch: builder.finish() }];
        self.apply_append(Append { epoch: EpochId(1), records }).unwrap();
        position
    }
}

#[derive(Clone)]
pub struct Reference {
    pub households: BTreeMap<HouseholdId, ReferenceLog>,
    pub applied_counts: BTreeMap<ShardId, usize>,
    /// By shard, the days on which it has had an event.
    pub event_days: BTreeMap<ShardId, BTreeSet<i64>>,
}

impl Reference {
    pub fn new(households: &[HouseholdId]) -> Self {
        Self {
            event_days: BTreeMap::new(),
            applied_counts: households.iter().map(|household| (household.shard, 0)).collect(),
            households: households.iter().map(|household| (*household, ReferenceLog::default())).collect(),
        }
    }

    /// Applies the new part of `payloads`, which are the shard's entries from the first.
    pub fn apply_entries(&mut self, shard: ShardId, payloads: &[Bytes]) -> Result<()> {
        let Some(applied_count) = self.applied_counts.get_mut(&shard) else { return Ok(()) };
        for payload in
            payloads[std::mem::replace(applied_count, payloads.len())..].iter().filter(|payload| !payload.is_empty())
        {
            match Entry::decode(payload).map_err(|error| anyhow!(error))? {
                Entry::Append { household, append } => {
                    self.households.entry(household).or_default().apply_append(append)?
                }
                Entry::AppendWithEvents { household, append, events, time_ms } => {
                    let log = self.households.entry(household).or_default();
                    let previous_head = log.log.get_head()?;
                    log.apply_append(append)?;
                    let head = log.log.get_head()?;
                    log.events.extend(
                        events.into_iter().filter(|_| head != previous_head).map(|event| (head.position, event)),
                    );
                    self.event_days.entry(shard).or_default().insert(time_ms / 86_400_000);
                }
                Entry::DeleteHousehold { household } => self.households.entry(household).or_default().is_deleted = true,
                entry => bail!("no simulated code proposes {entry:?}"),
            }
        }
        Ok(())
    }

    pub fn get_log(&mut self, household: HouseholdId) -> &mut MemoryLog {
        &mut self.households.entry(household).or_default().log
    }
}
