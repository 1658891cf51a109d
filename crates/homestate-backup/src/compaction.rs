//! Drops the overwritten writes of an image, which a restore would otherwise write to the disk of every replica.

use std::{collections::BTreeMap, sync::Arc};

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

use crate::{
    BackupError, LedShard, Repository, Result,
    image::HouseholdImage,
    layout::HouseholdState,
    repository::run_blocking,
    sorted_versions::{SortedVersions, SpoolDirectory},
    spool::Source,
};

/// A shorter tail is restored as it is, which saves a second read of the household.
const MIN_TAIL_BYTES: usize = 16 << 20;

/// A log's state without its values.
struct StateBuilder {
    epochs: EpochHistory,
    actors: BTreeMap<ActorId, ActorEntry>,
    /// The keys may exceed the memory.
    versions: SortedVersions,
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
            self.versions.add_write(position, &entry.header, 0..0)?;
        }
        Ok(record.apply_to_item(RESTORE_KEY, &mut self.restore_versions, &Default::default())?)
    }

    fn is_held(&self) -> bool {
        is_hold_item(&Item::new(RESTORE_KEY, self.restore_versions.clone()))
    }

    /// Keeps every write during a hold, whose reports may bring overwritten ones back.
    async fn build_image(self, image: &HouseholdImage) -> Result<HouseholdImage> {
        let positions = match self.is_held() {
            true => self.positions,
            false => run_blocking(move || self.versions.find_live_positions(|_| true)).await?,
        };
        let (epochs, actors) = (self.epochs, self.actors.into_values().collect());
        let state = HouseholdState { epochs, actors, live_positions: encode_positions(&positions) };
        Ok(HouseholdImage { state: Some((image.head.position, Source::State(Arc::new(state)))), ..image.clone() })
    }
}

impl HouseholdImage {
    /// Returns the image with a state at its head, if its tail is long, the household is not held, and the disk of `target` has room
    /// to sort its keys.
    pub async fn compact_tail(
        &self,
        repository: &Repository,
        household: HouseholdId,
        target: &impl LedShard,
    ) -> Result<Option<Self>> {
        let state_position = self.state.as_ref().map_or(0, |(position, _)| *position);
        let tail = self.parts.iter().filter(|part| part.after >= state_position);
        if tail.map(|part| part.archived_bytes).sum::<usize>() < MIN_TAIL_BYTES {
            return Ok(None);
        }
        let result = match self.replay_state(repository, household, target).await {
            Ok(builder) if builder.is_held() => return Ok(None),
            Ok(builder) => builder.build_image(self).await,
            Err(error) => Err(error),
        };
        if let Err(error @ BackupError::Spool(_)) = &result {
            tracing::warn!(%household, %error, "restoring a household with its overwritten writes");
            return Ok(None);
        }
        result.map(Some)
    }

    /// Returns the image with a state at its head.
    pub async fn compact_log(
        &self,
        repository: &Repository,
        household: HouseholdId,
        target: &impl LedShard,
    ) -> Result<Self> {
        if self.state.as_ref().is_some_and(|(position, _)| *position == self.head.position) {
            return Ok(self.clone());
        }
        self.replay_state(repository, household, target).await?.build_image(self).await
    }

    async fn replay_state(
        &self,
        repository: &Repository,
        household: HouseholdId,
        target: &impl LedShard,
    ) -> Result<StateBuilder> {
        // The file is freed before the household is written, so it may use a part of the reserve.
        let reserve_bytes = target.get_storage().read_free_space()?.reserve_bytes / 2;
        let versions =
            SortedVersions::new(&SpoolDirectory { path: target.get_spool_directory().into(), reserve_bytes });
        let (epochs, actors, positions, restore_versions) = Default::default();
        let mut builder = StateBuilder { epochs, actors, versions, positions, restore_versions };
        self.emit_steps(repository, household, |step| std::future::ready(builder.apply_step(step))).await?;
        Ok(builder)
    }
}
