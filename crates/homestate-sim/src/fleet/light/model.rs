//! What the runner knows of a light household: every write that it has generated, and which of them each device shows.
//!
//! No value is stored. A value is generated from the seed when it is uploaded, and a download is compared with its
//! length and CRC-32.

use bytes::Bytes;
use homestate_core::{
    ActorId, Cursor, DeviceId, HouseholdId, Knowledge, Position, Version,
    knowledge::{EpochHistory, VersionVector},
    wire::StagedCatchUp,
};
use rand::Rng as _;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::actions::ActionEntry;
use crate::fleet::{
    random::{Rng, derive_rng, draw_weighted_index, draw_zipf_rank},
    results::RunResult,
    values::{ValueGenerator, format_key},
    workload::{Mix, Workload},
};

/// Bounds the draws for one item when most popular items are deleted or flagged.
const MAX_DRAW_COUNT: usize = 100;
const MAX_FINDING_COUNT: usize = 3;

/// An index into [`Model::writes`].
pub type WriteIndex = u32;
/// By device index, the highest sequence. It covers every lower one.
pub type Sequences = SmallVec<[u32; 6]>;

/// What generates the keys and values of one household.
#[derive(Clone, Copy)]
pub struct Content<'a> {
    pub workload: &'a Workload,
    /// By item class.
    pub generators: &'a [ValueGenerator],
    pub household_index: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteEntry {
    pub device_index: u16,
    pub sequence: u32,
    pub key_index: u32,
    /// The previous write to the same key, by any device.
    pub previous: Option<WriteIndex>,
    pub supersedes: SmallVec<[WriteIndex; 2]>,
    /// 0 for a delete.
    pub value_bytes: u32,
    pub crc32: u32,
    pub time_s: f32,
    pub read_position: Position,
    /// 0 until a device has received it.
    pub position: Position,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeyEntry {
    pub class_index: u16,
    /// `None` for a key that is only read as absent.
    pub last_write: Option<WriteIndex>,
}

/// The replica of one device. Each device has one actor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeviceState {
    pub id: DeviceId,
    pub actor: ActorId,
    /// The device's own writes, in sequence order.
    pub own_writes: Vec<WriteIndex>,
    pub head: Cursor,
    pub epochs: EpochHistory,
    pub visible: Sequences,
    /// The writes that the cloud has acknowledged or delivered.
    pub confirmed: Sequences,
    /// The writes that are in the device's log.
    pub positioned: Sequences,
    /// By write index: the device shows the write, and no write that supersedes it.
    pub is_live: Vec<bool>,
    pub staged: Option<StagedCatchUp>,
    pub staged_writes: Vec<WriteIndex>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Model {
    pub household: HouseholdId,
    /// In the order of their generation, which is causal.
    pub writes: Vec<WriteEntry>,
    pub keys: Vec<KeyEntry>,
    /// By item class, the indexes of the written keys. The oldest is the most popular.
    pub class_keys: Vec<Vec<u32>>,
    pub devices: Vec<DeviceState>,
    /// An action's index is its request id.
    pub actions: Vec<ActionEntry>,
    /// The descriptions of the first violations, and the counts of all.
    pub result: Box<RunResult>,
}

impl Content<'_> {
    pub fn generate_value(&self, class_index: usize, write_index: WriteIndex) -> Bytes {
        let stream_index = (self.household_index as u64) << 32 | u64::from(write_index);
        self.generators[class_index].generate_value(&mut derive_rng(self.workload.seed, "value", stream_index))
    }

    pub fn draw_item_class(&self, rng: &mut Rng, mix: &Mix) -> Option<usize> {
        let shares = self.workload.item_classes.iter().map(|class| mix.get(&class.name).copied().unwrap_or(0.0));
        draw_weighted_index(rng, shares)
    }
}

impl WriteEntry {
    pub fn is_put(&self) -> bool {
        self.value_bytes > 0
    }

    pub fn is_covered_by(&self, sequences: &Sequences) -> bool {
        self.sequence <= sequences[usize::from(self.device_index)]
    }
}

impl Model {
    /// `devices` has the id and the actor of each device.
    pub fn new(workload: &Workload, household: HouseholdId, devices: &[(DeviceId, ActorId)]) -> Self {
        let sequences = Sequences::from_elem(0, devices.len());
        let create_state = |&(id, actor): &(DeviceId, ActorId)| DeviceState {
            id,
            actor,
            own_writes: Vec::new(),
            head: Cursor::default(),
            epochs: EpochHistory::default(),
            visible: sequences.clone(),
            confirmed: sequences.clone(),
            positioned: sequences.clone(),
            is_live: Vec::new(),
            staged: None,
            staged_writes: Vec::new(),
        };
        let class_keys = vec![Vec::new(); workload.item_classes.len()];
        Self { household, class_keys, devices: devices.iter().map(create_state).collect(), ..Self::default() }
    }

    pub fn record_violation(&mut self, message: String) {
        self.result.pass.promise_violation_count += 1;
        let words = message.split(' ').filter(|word| word.chars().all(|character| character.is_ascii_lowercase()));
        self.result.add_count(&format!("findings.light.{}", Vec::from_iter(words).join("_")), 1);
        self.add_finding(message);
    }

    pub fn add_finding(&mut self, message: String) {
        if self.result.findings.len() < MAX_FINDING_COUNT {
            self.result.findings.push(format!("light household {}: {message}", self.household));
        }
    }

    pub fn format_key(&self, workload: &Workload, key_index: u32) -> String {
        format_key(&workload.item_classes[usize::from(self.keys[key_index as usize].class_index)].name, key_index)
    }

    pub fn get_write(&self, index: WriteIndex) -> &WriteEntry {
        &self.writes[index as usize]
    }

    pub fn get_version(&self, index: WriteIndex) -> Version {
        let write = self.get_write(index);
        Version { actor: self.devices[usize::from(write.device_index)].actor, sequence: write.sequence.into() }
    }

    pub fn find_device(&self, actor: ActorId) -> Option<usize> {
        self.devices.iter().position(|device| device.actor == actor)
    }

    pub fn convert_sequences(&self, sequences: &Sequences) -> VersionVector {
        let entries = self.devices.iter().zip(sequences).filter(|&(_, &sequence)| sequence > 0);
        entries.map(|(device, &sequence)| Version { actor: device.actor, sequence: sequence.into() }).collect()
    }

    /// Returns the sequences of all generated writes.
    pub fn get_all_sequences(&self) -> Sequences {
        self.devices.iter().map(|device| device.own_writes.len() as u32).collect()
    }

    pub fn get_knowledge(&self, device_index: usize) -> Knowledge {
        let DeviceState { head, visible, positioned, .. } = &self.devices[device_index];
        let pending =
            visible.iter().zip(positioned).map(|(visible, positioned)| visible * u32::from(visible > positioned));
        Knowledge { cursor: *head, unpositioned: self.convert_sequences(&pending.collect()) }
    }

    /// Iterates over the writes to a key by all devices, newest first.
    pub fn iter_key_writes(&self, key_index: u32) -> impl Iterator<Item = WriteIndex> {
        std::iter::successors(self.keys[key_index as usize].last_write, |&index| self.get_write(index).previous)
    }

    /// Returns a key that is not absent on the device, and its live writes there.
    pub fn draw_live_item(
        &self,
        workload: &Workload,
        rng: &mut Rng,
        device_index: usize,
        class_index: usize,
    ) -> Option<(u32, SmallVec<[WriteIndex; 2]>)> {
        let (keys, is_live) = (&self.class_keys[class_index], &self.devices[device_index].is_live);
        (0..if keys.is_empty() { 0 } else { MAX_DRAW_COUNT }).find_map(|_| {
            let key_index = keys[draw_zipf_rank(rng, keys.len(), workload.item_classes[class_index].key_zipf_exponent)];
            let live: SmallVec<_> = self.iter_key_writes(key_index).filter(|&index| is_live[index as usize]).collect();
            live.iter().any(|&index| self.get_write(index).is_put()).then_some((key_index, live))
        })
    }

    pub fn allocate_key(&mut self, class_index: usize) -> u32 {
        self.keys.push(KeyEntry { class_index: class_index as u16, last_write: None });
        self.keys.len() as u32 - 1
    }

    pub fn insert_item(
        &mut self,
        content: Content<'_>,
        device_index: usize,
        class_index: usize,
        time_s: f64,
    ) -> Version {
        let key_index = self.allocate_key(class_index);
        self.class_keys[class_index].push(key_index);
        self.save_write(content, device_index, (key_index, SmallVec::new()), true, time_s)
    }

    /// Saves one write of `mix` on the device.
    pub fn generate_write(
        &mut self,
        content: Content<'_>,
        rng: &mut Rng,
        mix: &Mix,
        device_index: usize,
        time_s: f64,
    ) -> Option<Version> {
        let workload = content.workload;
        for _ in 0..MAX_DRAW_COUNT {
            let class_index = content.draw_item_class(rng, mix)?;
            let (class, type_draw) = (&workload.item_classes[class_index], rng.random::<f64>());
            let is_insertion = type_draw < class.insert_share;
            match (!is_insertion).then(|| self.draw_live_item(workload, rng, device_index, class_index)).flatten() {
                None => return Some(self.insert_item(content, device_index, class_index, time_s)),
                Some((_, live)) if live.len() > 1 && !rng.random_bool(workload.conflicts.resolve_share) => {}
                Some(item) => {
                    let is_put = type_draw >= class.insert_share + class.delete_share;
                    return Some(self.save_write(content, device_index, item, is_put, time_s));
                }
            }
        }
        None
    }

    pub fn save_write(
        &mut self,
        content: Content<'_>,
        device_index: usize,
        (key_index, supersedes): (u32, SmallVec<[WriteIndex; 2]>),
        is_put: bool,
        time_s: f64,
    ) -> Version {
        let (index, key) = (self.writes.len() as WriteIndex, &mut self.keys[key_index as usize]);
        let value = if is_put { content.generate_value(key.class_index.into(), index) } else { Bytes::new() };
        let device = &mut self.devices[device_index];
        device.own_writes.push(index);
        self.writes.push(WriteEntry {
            device_index: device_index as u16,
            sequence: device.own_writes.len() as u32,
            key_index,
            previous: key.last_write.replace(index),
            supersedes,
            value_bytes: value.len() as u32,
            crc32: crc32fast::hash(&value),
            time_s: time_s as f32,
            read_position: device.head.position,
            position: 0,
        });
        self.devices.iter_mut().for_each(|device| device.is_live.push(false));
        self.show_write(device_index, index);
        self.get_version(index)
    }

    /// Applies a write on the device, unless it is a duplicate there.
    pub fn show_write(&mut self, device_index: usize, index: WriteIndex) {
        let (device, write) = (&mut self.devices[device_index], &self.writes[index as usize]);
        if !write.is_covered_by(&device.visible) {
            write.supersedes.iter().for_each(|&superseded| device.is_live[superseded as usize] = false);
            device.is_live[index as usize] = true;
            device.visible[usize::from(write.device_index)] = write.sequence;
        }
    }

    /// Gives each of two devices, whose logs are equal, the other's pending writes.
    pub fn exchange_writes(&mut self, device_index: usize, peer_index: usize) {
        assert_eq!(self.devices[device_index].positioned, self.devices[peer_index].positioned);
        for (sender, receiver) in [(device_index, peer_index), (peer_index, device_index)] {
            for index in self.list_writes(&self.devices[receiver].visible, &self.devices[sender].visible) {
                self.show_write(receiver, index);
            }
        }
    }

    /// Returns, in causal order, the writes that `through` covers and `after` does not.
    pub fn list_writes(&self, after: &Sequences, through: &Sequences) -> Vec<WriteIndex> {
        let ranges = after.iter().zip(through).map(|(&after, &through)| after.min(through) as usize..through as usize);
        let mut indexes: Vec<_> =
            self.devices.iter().zip(ranges).flat_map(|(device, range)| &device.own_writes[range]).copied().collect();
        indexes.sort_unstable();
        indexes
    }
}
