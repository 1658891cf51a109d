//! Which stores a restored household awaits: a state with one pure transition function.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{DeviceId, Position, id::HolderId, membership::DeviceRecord, system::SystemValue};

/// Identifies a restore. It is 0 before the first, and each restore takes a greater one from the archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation(pub u64);

/// Orders the losses of one household's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RestoreId {
    pub generation: Generation,
    /// Counts the losses within `generation` that no restore announced, such as a rollback of every replica's disk.
    pub rollback_count: u32,
}

impl RestoreId {
    pub fn add_rollback(self) -> Self {
        Self { rollback_count: self.rollback_count.saturating_add(1), ..self }
    }
}

/// What a household was restored from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreSource {
    /// The log contains every position that any authority was told is archived. Only the stores that it shows as
    /// active can have more, so only they are awaited.
    ArchiveEnd,
    /// A backup without a continuous archive, or with one that was stopped. Every enrolled device is awaited.
    Snapshot,
    /// The whole log of a household that was deleted. Every enrolled device is awaited, and no webhook has left that the
    /// log lacks.
    DeletedLog,
}

/// One store of a device. A copy of a store is another holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StoreId {
    pub device: DeviceId,
    /// `None` if the holder is unknown. Any store of `device` then reports for it.
    pub holder: Option<HolderId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum MissingReport {
    Awaited,
    /// The operator ended the hold without it. The store still reports when it returns.
    Overridden,
    /// As `Awaited`. A leaf reports after the full replicas, whose writes its own may depend on.
    AwaitedLeaf,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreState {
    pub id: RestoreId,
    /// The end of the log when the hold began.
    pub start_position: Position,
    /// The authority's clock when the restore began. No later request is evaluated at an earlier time.
    pub start_time_ms: i64,
    /// Never lists a removed device.
    missing_reports: BTreeMap<StoreId, MissingReport>,
    /// Present after a restore from a snapshot, which may lack enrollments. An enrolled device that is not listed here
    /// becomes awaited, unless an override has ended the hold. A placeholder counts only if it precedes the restore.
    known_devices: Option<BTreeSet<DeviceId>>,
}

impl SystemValue for RestoreState {}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Input {
    /// The log was cut back to `position`, where it shows `active_stores`.
    Begin {
        id: RestoreId,
        source: RestoreSource,
        position: Position,
        now_ms: i64,
        active_stores: Vec<StoreId>,
    },
    Report {
        id: RestoreId,
        device: DeviceId,
        holder: HolderId,
    },
    /// A rewound store's upload has been applied. It may contain enrollments and removals.
    Upload,
    /// This authority enrolled the device, so it has nothing to report.
    Enrollment(DeviceId),
    /// The device has turned out to be a leaf. The log may lack its enrollment.
    Leaf(DeviceId),
    Removal,
    Override,
}

impl RestoreState {
    /// Returns the next state. `devices` is the household's current membership.
    pub fn apply(mut self, input: Input, devices: &[DeviceRecord]) -> Self {
        // The operator has waived what an overridden store knew, which includes the devices that it reveals.
        let is_waived = match input {
            Input::Begin { .. } => false,
            Input::Override => true,
            _ => !self.is_held() && !self.missing_reports.is_empty(),
        };
        let awaits_placeholders =
            matches!(input, Input::Begin { source: RestoreSource::Snapshot | RestoreSource::DeletedLog, .. });
        match input {
            Input::Begin { id, source, position, now_ms, active_stores } => {
                assert!(id > self.id, "restore {id:?} does not follow {:?}", self.id);
                if !self.is_held() {
                    self.start_position = position;
                }
                (self.id, self.start_time_ms) = (id, now_ms);
                self.missing_reports.extend(active_stores.into_iter().map(|store| (store, MissingReport::Awaited)));
                if source != RestoreSource::ArchiveEnd {
                    self.known_devices = Some(BTreeSet::new());
                }
            }
            Input::Report { id, device, holder } if id == self.id => {
                self.missing_reports.retain(|store, _| !store.is_reported_by(device, holder));
                // A later upload may bring back its enrollment, and a session reports only once.
                self.known_devices.iter_mut().for_each(|known| _ = known.insert(device));
            }
            Input::Enrollment(device) => self.known_devices.iter_mut().for_each(|known| _ = known.insert(device)),
            Input::Leaf(device) => {
                if self.known_devices.as_mut().is_some_and(|known| known.insert(device)) && self.is_held() {
                    self.missing_reports.insert(StoreId { device, holder: None }, MissingReport::AwaitedLeaf);
                }
            }
            Input::Override => self.missing_reports.values_mut().for_each(|report| *report = MissingReport::Overridden),
            Input::Report { .. } | Input::Upload | Input::Removal => {}
        }
        for record in devices {
            if record.is_removed() {
                self.missing_reports.retain(|store, _| store.device != record.device);
            } else if (awaits_placeholders || !record.is_placeholder())
                && self.known_devices.as_mut().is_some_and(|known| known.insert(record.device))
            {
                let report = if is_waived { MissingReport::Overridden } else { MissingReport::Awaited };
                self.missing_reports.insert(StoreId { device: record.device, holder: None }, report);
            }
        }
        self
    }

    /// Notes which of the awaited devices are `leaves`, a list that only the authority has.
    pub fn mark_leaves(mut self, leaves: &BTreeSet<DeviceId>) -> Self {
        for (store, report) in &mut self.missing_reports {
            if *report == MissingReport::Awaited && leaves.contains(&store.device) {
                *report = MissingReport::AwaitedLeaf;
            }
        }
        self
    }

    pub fn awaits_leaf(&self, device: DeviceId) -> bool {
        self.missing_reports.get(&StoreId { device, holder: None }) == Some(&MissingReport::AwaitedLeaf)
    }

    /// Converts the restore hold of format version 1, which awaited devices and had no generation.
    pub fn from_version_1(
        awaited: &BTreeSet<DeviceId>,
        overridden: &BTreeSet<DeviceId>,
        position: Position,
        devices: &[DeviceRecord],
    ) -> Self {
        let build_entry = |report| move |&device: &DeviceId| (StoreId { device, holder: None }, report);
        let overridden = overridden.iter().map(build_entry(MissingReport::Overridden));
        Self {
            id: RestoreId::default().add_rollback(),
            start_position: position,
            start_time_ms: 0,
            missing_reports: overridden.chain(awaited.iter().map(build_entry(MissingReport::Awaited))).collect(),
            known_devices: Some(devices.iter().map(|record| record.device).collect()),
        }
    }

    /// A store uploads the state of an earlier restore if a later one lost it.
    pub fn merge(self, other: Self) -> Self {
        if other.id > self.id { other } else { self }
    }

    pub fn is_held(&self) -> bool {
        self.missing_reports.values().any(|report| *report != MissingReport::Overridden)
    }

    pub fn may_lack_enrollments(&self) -> bool {
        self.known_devices.is_some()
    }

    /// Reports whether the hold will await `device` if another store reports its enrollment.
    pub(super) fn may_await_later(&self, device: DeviceId) -> bool {
        self.is_held() && self.known_devices.as_ref().is_some_and(|known| !known.contains(&device))
    }

    /// An overridden report counts.
    pub fn has_missing_report(&self) -> bool {
        !self.missing_reports.is_empty()
    }

    pub fn iter_awaited_stores(&self) -> impl Iterator<Item = StoreId> {
        self.missing_reports.iter().filter(|(_, report)| **report != MissingReport::Overridden).map(|(store, _)| *store)
    }

    pub fn list_awaited_devices(&self) -> Vec<DeviceId> {
        let mut devices: Vec<_> = self.iter_awaited_stores().map(|store| store.device).collect();
        devices.dedup();
        devices
    }

    pub fn is_overridden(&self, store: StoreId) -> bool {
        self.missing_reports.get(&store) == Some(&MissingReport::Overridden)
    }

    pub fn lacks_device_report(&self, device: DeviceId) -> bool {
        self.missing_reports.keys().any(|store| store.device == device)
    }

    pub fn lacks_report(&self, device: DeviceId, holder: HolderId) -> bool {
        self.missing_reports.keys().any(|store| store.is_reported_by(device, holder))
    }
}

impl StoreId {
    pub(super) fn is_reported_by(self, device: DeviceId, holder: HolderId) -> bool {
        self.device == device && self.holder.is_none_or(|own| own == holder)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn placeholder_is_awaited_only_by_a_later_restore_from_a_snapshot() {
        let build_begin = |generation, source| {
            let id = RestoreId { generation: Generation(generation), rollback_count: 0 };
            Input::Begin { id, source, position: 1, now_ms: 0, active_stores: Vec::new() }
        };
        let devices = [DeviceRecord::build_placeholder(DeviceId(7))];
        let state = RestoreState::default().apply(build_begin(1, RestoreSource::Snapshot), &[]);
        let state = state.apply(Input::Upload, &devices).apply(build_begin(2, RestoreSource::ArchiveEnd), &devices);
        assert!(!state.is_held());
        let state = state.apply(build_begin(3, RestoreSource::Snapshot), &devices);
        assert_eq!(state.list_awaited_devices(), [DeviceId(7)]);
    }

    #[test]
    fn device_that_has_reported_is_not_awaited_again_when_its_enrollment_returns() {
        let (id, holder) = (RestoreId { generation: Generation(1), rollback_count: 0 }, HolderId(1));
        let devices = [1, 2, 3]
            .map(|device| DeviceRecord { enrolled_at_ms: 1, ..DeviceRecord::build_placeholder(DeviceId(device)) });
        let active_stores = vec![StoreId { device: DeviceId(2), holder: Some(holder) }];
        let begin = Input::Begin { id, source: RestoreSource::Snapshot, position: 1, now_ms: 0, active_stores };
        let state = RestoreState::default().apply(begin, &devices[..1]);
        let state = state.apply(Input::Report { id, device: DeviceId(2), holder }, &devices[..1]);
        assert_eq!(state.apply(Input::Upload, &devices).list_awaited_devices(), [DeviceId(1), DeviceId(3)]);
    }
}
