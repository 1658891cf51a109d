//! Reads and writes of items, each recorded for the checker and for the required bytes.

use bytes::Bytes;
use homestate::{Device, Item, ReadToken, Version, Write};
use homestate_check::history::{self, Operation, ReadId, Selector, WriteOutcome, read_clock_ns};
use rand::{Rng as _, seq::IndexedRandom};
use serde::{Deserialize, Serialize};

use super::{Household, device::FleetDevice, keys::ItemId};
use crate::fleet::{
    measure::{LedgerWrite, SaveLog},
    random::{Rng, draw_weighted_index},
    values::format_key,
    workload::Mix,
};

/// Bounds the draws for one write when nearly all items are flagged.
const MAX_DRAW_COUNT: usize = 100;
/// Bounds one transaction of a preload or a bulk event.
const BULK_WRITE_COUNT: usize = 1000;
const BULK_BYTES: usize = 1 << 20;

/// An open device for the duration of one synchronous operation.
pub struct Session<'a> {
    pub household: &'a Household,
    pub device: &'a FleetDevice,
    pub handle: Device,
}

pub struct RecordedRead {
    pub item_id: ItemId,
    pub item: Item,
    pub token: ReadToken,
    pub read_id: ReadId,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct PlannedWrite {
    pub item_id: ItemId,
    /// `None` for a delete.
    pub value: Option<Bytes>,
    /// `None` for an insertion.
    pub replaces: Option<ReplacedRead>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ReplacedRead {
    versions: Vec<Version>,
    token: ReadToken,
    read_id: ReadId,
}

impl From<RecordedRead> for ReplacedRead {
    fn from(RecordedRead { item, token, read_id, .. }: RecordedRead) -> Self {
        Self { versions: item.get_version_ids(), token, read_id }
    }
}

/// The servers' replica digests give a value's length and CRC-32, so the history uses the same.
pub fn combine_value_digest(byte_count: u32, crc32: u32) -> history::ValueHash {
    u64::from(byte_count) << 32 | u64::from(crc32)
}

pub fn hash_value(value: &Bytes) -> history::ValueHash {
    combine_value_digest(value.len() as u32, crc32fast::hash(value))
}

pub fn convert_version(version: Version) -> history::Version {
    history::Version { actor: version.actor.0, sequence: version.sequence }
}

pub fn convert_item(item: &Item) -> history::Item {
    let versions =
        item.versions.iter().map(|live| (convert_version(live.version), live.value.as_ref().map(hash_value)));
    history::Item { key: item.key.clone(), conflict: item.is_conflict(), versions: versions.collect() }
}

impl Household {
    /// Returns `None` if the device is powered off.
    pub(super) fn open_session<'a>(&'a self, device: &'a FleetDevice) -> Option<Session<'a>> {
        Some(Session { household: self, device, handle: device.get_handle()? })
    }

    pub(super) fn format_key(&self, item_id: ItemId) -> String {
        format_key(&self.get_workload().item_classes[item_id.class_index].name, item_id.key_index)
    }

    pub(super) fn draw_item_class(&self, rng: &mut Rng, device: &FleetDevice, mix: &Mix) -> Option<usize> {
        let get_share = |(index, class): (usize, &crate::fleet::workload::ItemClass)| {
            mix.get(&class.name).copied().filter(|_| self.holds_class(device, index)).unwrap_or(0.0)
        };
        draw_weighted_index(rng, self.get_workload().item_classes.iter().enumerate().map(get_share))
    }

    /// Performs one write of the cohort's mix. `scheduled_s` is `None` in the history.
    pub(super) fn run_write(&self, rng: &mut Rng, scheduled_s: Option<f64>) {
        let Some(device) = self.draw_device(rng) else { return };
        let Some(session) = self.open_session(&device) else { return };
        session.refresh_live_keys();
        let Some(write) = (0..MAX_DRAW_COUNT).find_map(|_| session.draw_write(rng)) else { return };
        if let (Some(time_s), Some(&version)) = (scheduled_s, session.save_writes(&[write]).first()) {
            self.state.lock().log.saves.push(SaveLog { device_index: device.index, time_s, version });
        }
    }

    pub(super) fn record_in_ledger(&self, write: &PlannedWrite, version: Version) {
        let PlannedWrite { item_id, value, replaces } = write;
        let entry = LedgerWrite {
            version,
            key_index: item_id.key_index,
            value_bytes: value.as_ref().map_or(0, |value| value.len() as u32),
            compression_ratio: self.get_workload().item_classes[item_id.class_index].compression_ratio as f32,
        };
        let mut state = self.state.lock();
        state.log.ledger.record_write(entry, replaces.as_ref().map_or(&[], |read| &read.versions));
        if replaces.is_none() {
            state.insertions.record_insertion(version, *item_id);
        }
    }
}

impl Session<'_> {
    pub fn refresh_live_keys(&self) {
        if let Some(summary) = self.check_read(read_clock_ns(), self.handle.get_version_summary()) {
            self.device.live_keys.lock().add_visible(&self.household.state.lock().insertions, &summary.visible);
        }
    }

    /// Records a failed read, unless a power loss caused it.
    pub fn check_read<T>(&self, start_ns: u64, result: homestate::Result<T>) -> Option<T> {
        if let Err(error) = &result
            && self.device.is_powered()
        {
            self.household.record(
                start_ns,
                Operation::FailedRead { device: self.device.get_history_index(), error: error.to_string() },
            );
        }
        result.ok()
    }

    fn record_read(&self, start_ns: u64, selector: Selector, items: &[Item]) -> ReadId {
        let items = items.iter().filter(|item| !item.is_absent()).map(convert_item).collect();
        let id = self.household.read_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        self.household.record(start_ns, Operation::Read { replica: self.device.get_replica(), id, selector, items });
        id
    }

    pub fn read_item(&self, item_id: ItemId) -> Option<RecordedRead> {
        let (key, start_ns) = (self.household.format_key(item_id), read_clock_ns());
        let read = self.check_read(start_ns, self.handle.get(&key))?;
        let read_id = self.record_read(start_ns, Selector::Key(key), std::slice::from_ref(&read.item));
        Some(RecordedRead { item_id, item: read.item, token: read.token, read_id })
    }

    pub fn read_prefix(&self, prefix: &str) -> Option<(ReadToken, ReadId)> {
        let start_ns = read_clock_ns();
        let page = self.check_read(start_ns, self.handle.list(prefix))?;
        Some((page.token, self.record_read(start_ns, Selector::Prefix(prefix.to_owned()), &page.items)))
    }

    pub fn draw_item(&self, rng: &mut Rng, class_index: usize) -> Option<ItemId> {
        let zipf_exponent = self.household.get_workload().item_classes[class_index].key_zipf_exponent;
        self.device.live_keys.lock().draw_item(rng, class_index, zipf_exponent)
    }

    /// Returns `None` for an item that has been deleted, which is then not drawn again.
    pub fn read_live_item(&self, item_id: ItemId) -> Option<RecordedRead> {
        let read = self.read_item(item_id)?;
        if read.item.is_absent() {
            self.device.live_keys.lock().remove_item(item_id);
            return None;
        }
        Some(read)
    }

    fn plan_insertion(&self, rng: &mut Rng, class_index: usize) -> PlannedWrite {
        let item_id = self.household.state.lock().insertions.allocate_item(class_index);
        PlannedWrite {
            item_id,
            value: Some(self.household.context.generators[class_index].generate_value(rng)),
            replaces: None,
        }
    }

    pub fn plan_overwrite(&self, rng: &mut Rng, read: RecordedRead) -> PlannedWrite {
        let (context, class_index) = (&self.household.context, read.item_id.class_index);
        let value =
            match (context.workload.item_classes[class_index].rewritten_byte_share, read.item.iter_values().next()) {
                (Some(share), Some(previous)) => context.generators[class_index].rewrite_value(rng, previous, share),
                _ => context.generators[class_index].generate_value(rng),
            };
        PlannedWrite { item_id: read.item_id, value: Some(value), replaces: Some(read.into()) }
    }

    /// Returns `None` if the item is flagged and this write does not resolve it.
    fn draw_write(&self, rng: &mut Rng) -> Option<PlannedWrite> {
        let workload = self.household.get_workload();
        let class_index = self.household.draw_item_class(rng, self.device, &self.household.get_cohort().write_mix)?;
        let (class, type_draw) = (&workload.item_classes[class_index], rng.random::<f64>());
        let draws = std::iter::from_fn(|| self.draw_item(rng, class_index)).take(if type_draw < class.insert_share {
            0
        } else {
            MAX_DRAW_COUNT
        });
        let Some(read) = draws.into_iter().find_map(|item_id| self.read_live_item(item_id)) else {
            return Some(self.plan_insertion(rng, class_index));
        };
        if read.item.is_conflict() && !rng.random_bool(workload.conflicts.resolve_share) {
            return None;
        }
        let is_delete = type_draw < class.insert_share + class.delete_share;
        Some(if is_delete { plan_deletion(read) } else { self.plan_overwrite(rng, read) })
    }

    pub fn insert_items(&self, rng: &mut Rng, class_index: usize, item_count: usize) {
        self.save_in_bulk((0..item_count).map(|_| self.plan_insertion(rng, class_index)));
    }

    /// Deletes up to `item_count` uniformly chosen items.
    pub fn delete_items(&self, rng: &mut Rng, class_index: usize, item_count: usize) {
        self.refresh_live_keys();
        let keys = self.device.live_keys.lock().list_keys(class_index).to_vec();
        let reads = keys
            .choose_multiple(rng, keys.len())
            .filter_map(|&key_index| self.read_item(ItemId { class_index, key_index }));
        let mut deleted_keys = rustc_hash::FxHashSet::default();
        let live_reads = reads.filter(|read| !read.item.is_absent()).take(item_count);
        self.save_in_bulk(
            live_reads.inspect(|read| _ = deleted_keys.insert(read.item_id.key_index)).map(plan_deletion),
        );
        // Other devices would find these absent one by one, which takes many draws after a large deletion.
        for device in self.household.list_devices() {
            device.live_keys.lock().remove_keys(class_index, &deleted_keys);
        }
    }

    fn save_in_bulk(&self, writes: impl Iterator<Item = PlannedWrite>) {
        let (mut transaction, mut byte_count) = (Vec::new(), 0);
        for write in writes {
            byte_count += write.value.as_ref().map_or(0, Bytes::len);
            transaction.push(write);
            if transaction.len() >= BULK_WRITE_COUNT || byte_count >= BULK_BYTES {
                self.save_writes(&std::mem::take(&mut transaction));
                byte_count = 0;
            }
        }
        if !transaction.is_empty() {
            self.save_writes(&transaction);
        }
    }

    /// Saves one transaction, and returns its versions or nothing if it failed.
    fn save_writes(&self, planned: &[PlannedWrite]) -> Vec<Version> {
        let convert_write = |write: &PlannedWrite| Write {
            key: self.household.format_key(write.item_id),
            value: write.value.clone(),
            replaces: write.replaces.as_ref().map(|read| read.token.clone()),
        };
        let writes: Vec<Write> = planned.iter().map(convert_write).collect();
        let start_ns = read_clock_ns();
        let (versions, outcome) = match self.handle.save_transaction(&writes) {
            Ok(versions) => (versions, WriteOutcome::Saved),
            Err(error) if self.device.is_powered() => (Vec::new(), WriteOutcome::Failed(error.to_string())),
            Err(_) => (Vec::new(), WriteOutcome::Indeterminate),
        };
        let end_ns = read_clock_ns();
        let describe_write = |(index, (write, planned)): (usize, (Write, &PlannedWrite))| history::Write {
            key: write.key,
            value: write.value.as_ref().map(hash_value),
            version: versions.get(index).copied().map(convert_version),
            replaces: planned.replaces.as_ref().map(|read| read.read_id),
        };
        let writes = writes.into_iter().zip(planned).enumerate().map(describe_write).collect();
        self.household.history.record(
            start_ns,
            end_ns,
            Operation::Transaction { replica: self.device.get_replica(), writes, outcome },
        );
        planned.iter().zip(&versions).for_each(|(write, &version)| self.household.record_in_ledger(write, version));
        self.household.add_count("writes", versions.len() as u64);
        versions
    }
}

fn plan_deletion(read: RecordedRead) -> PlannedWrite {
    PlannedWrite { item_id: read.item_id, value: None, replaces: Some(read.into()) }
}
