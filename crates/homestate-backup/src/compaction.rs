//! Drops the overwritten writes of an image, which a restore would otherwise write to the disk of every replica.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use bytes::Bytes;
use homestate_core::{
    ActorId, HouseholdId, Version,
    encoding::encode_positions,
    item::{Item, LiveVersion},
    knowledge::EpochHistory,
    log::ActorEntry,
    record::Record,
    restore::{RESTORE_KEY, is_hold_item},
};
use homestate_storage::RestoreStep;
use roaring::RoaringTreemap;

use crate::{Repository, Result, image::HouseholdImage, layout::HouseholdState, spool::Source};

/// A shorter tail is restored as it is, which saves a second read of the household.
const MIN_TAIL_BYTES: usize = 16 << 20;

/// A log's state without its values.
#[derive(Default)]
struct StateBuilder {
    epochs: EpochHistory,
    actors: BTreeMap<ActorId, ActorEntry>,
    items: HashMap<String, Vec<LiveVersion>>,
    /// Of every write, live or not.
    positions: RoaringTreemap,
    /// With their values.
    restore_versions: Vec<LiveVersion>,
}

impl StateBuilder {
    fn apply_step(&mut self, step: RestoreStep) -> Result<()> {
        match step {
            RestoreStep::Records { records, .. } => records.iter().try_for_each(|record| self.apply_record(record)),
            RestoreStep::End { epochs, actors, .. } => {
                (self.epochs, self.actors) = (epochs, actors.into_iter().map(|entry| (entry.actor, entry)).collect());
                Ok(())
            }
            RestoreStep::Tail { records, epochs, .. } => {
                epochs.into_iter().for_each(|epoch| self.epochs.push(epoch));
                records.iter().try_for_each(|record| self.apply_record(record))
            }
            RestoreStep::Begin | RestoreStep::Replace | RestoreStep::Publish { .. } => Ok(()),
        }
    }

    fn apply_record(&mut self, record: &Record) -> Result<()> {
        for (position, entry) in record.iter_entries() {
            self.positions.insert(position);
            let (Version { actor, sequence }, device) = (entry.header.version, entry.header.device);
            if self.actors.get(&actor).is_none_or(|known| known.sequence < sequence) {
                self.actors.insert(actor, ActorEntry { actor, device, sequence, position });
            }
            let versions = self.items.entry(entry.header.key.to_owned()).or_default();
            entry.header.apply_to(versions, Some(position), || Ok(Bytes::new()))?;
        }
        Ok(record.apply_to_item(RESTORE_KEY, &mut self.restore_versions, &Default::default())?)
    }

    fn is_held(&self) -> bool {
        is_hold_item(&Item::new(RESTORE_KEY, self.restore_versions.clone()))
    }

    /// Keeps every write during a hold, whose reports may bring overwritten ones back.
    fn build_image(self, image: &HouseholdImage) -> HouseholdImage {
        let positions = match self.is_held() {
            true => self.positions,
            false => self.items.values().flatten().filter_map(|live| live.position).collect(),
        };
        let (epochs, actors) = (self.epochs, self.actors.into_values().collect());
        let state = HouseholdState { epochs, actors, live_positions: encode_positions(&positions) };
        HouseholdImage { state: Some((image.head.position, Source::State(Arc::new(state)))), ..image.clone() }
    }
}

impl HouseholdImage {
    /// Returns the image with a state at its head, if its tail is long and the household is not held.
    pub async fn compact_tail(&self, repository: &Repository, household: HouseholdId) -> Result<Option<Self>> {
        let state_position = self.state.as_ref().map_or(0, |(position, _)| *position);
        let tail = self.parts.iter().filter(|part| part.after >= state_position);
        if tail.map(|part| part.archived_bytes).sum::<usize>() < MIN_TAIL_BYTES {
            return Ok(None);
        }
        let builder = self.replay_state(repository, household).await?;
        Ok((!builder.is_held()).then(|| builder.build_image(self)))
    }

    /// Returns the image with a state at its head.
    pub async fn compact_log(&self, repository: &Repository, household: HouseholdId) -> Result<Self> {
        if self.state.as_ref().is_some_and(|(position, _)| *position == self.head.position) {
            return Ok(self.clone());
        }
        Ok(self.replay_state(repository, household).await?.build_image(self))
    }

    async fn replay_state(&self, repository: &Repository, household: HouseholdId) -> Result<StateBuilder> {
        let mut builder = StateBuilder::default();
        self.emit_steps(repository, household, |step| std::future::ready(builder.apply_step(step))).await?;
        Ok(builder)
    }
}
