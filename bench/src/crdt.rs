//! Loro and Automerge as an in-process server with one in-memory copy of each household.
//!
//! At a reconnect the server exports what the device lacks and imports the device's update. It
//! forwards that update unchanged to the devices that are already connected, which costs it nothing.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use automerge::transaction::Transactable;
use automerge::{ROOT, ReadDoc};

use crate::Environment;
use crate::report::Measurements;

pub trait Document: Sized {
    type Version;

    fn create() -> Self;
    /// The loaded document writes as a new actor.
    fn load_snapshot(snapshot: &[u8]) -> Result<Self>;
    /// Makes imports extend only the operation log, if the library can. `list_items` ends that.
    fn suspend_merging(&mut self) {}
    fn save_snapshot(&mut self) -> Result<Vec<u8>>;
    fn put_value(&mut self, key: &str, value: &[u8]) -> Result<()>;
    fn get_version(&mut self) -> Self::Version;
    fn export_update(&mut self, since: &Self::Version) -> Result<Vec<u8>>;
    fn import_update(&mut self, update: &[u8]) -> Result<()>;
    fn list_items(&self) -> Option<BTreeMap<String, Vec<u8>>>;
}

pub struct Loro(loro::LoroDoc);

impl Document for Loro {
    type Version = loro::VersionVector;

    fn create() -> Self {
        Self(loro::LoroDoc::new())
    }

    fn load_snapshot(snapshot: &[u8]) -> Result<Self> {
        Ok(Self(loro::LoroDoc::from_snapshot(snapshot)?))
    }

    fn suspend_merging(&mut self) {
        self.0.detach();
    }

    fn save_snapshot(&mut self) -> Result<Vec<u8>> {
        Ok(self.0.export(loro::ExportMode::Snapshot)?)
    }

    fn put_value(&mut self, key: &str, value: &[u8]) -> Result<()> {
        Ok(self.0.get_map("items").insert(key, value)?)
    }

    fn get_version(&mut self) -> Self::Version {
        self.0.commit();
        self.0.oplog_vv()
    }

    fn export_update(&mut self, since: &Self::Version) -> Result<Vec<u8>> {
        Ok(self.0.export(loro::ExportMode::updates(since))?)
    }

    fn import_update(&mut self, update: &[u8]) -> Result<()> {
        self.0.import(update)?;
        Ok(())
    }

    fn list_items(&self) -> Option<BTreeMap<String, Vec<u8>>> {
        self.0.checkout_to_latest();
        let items = self.0.get_map("items").get_value();
        items.as_map()?.iter().map(|(key, value)| Some((key.clone(), value.as_binary()?.to_vec()))).collect()
    }
}

pub struct Automerge(automerge::AutoCommit);

impl Document for Automerge {
    type Version = Vec<automerge::ChangeHash>;

    fn create() -> Self {
        Self(automerge::AutoCommit::new())
    }

    fn load_snapshot(snapshot: &[u8]) -> Result<Self> {
        Ok(Self(automerge::AutoCommit::load(snapshot)?))
    }

    fn save_snapshot(&mut self) -> Result<Vec<u8>> {
        Ok(self.0.save())
    }

    fn put_value(&mut self, key: &str, value: &[u8]) -> Result<()> {
        Ok(self.0.put(ROOT, key, value.to_vec())?)
    }

    fn get_version(&mut self) -> Self::Version {
        self.0.get_heads()
    }

    fn export_update(&mut self, since: &Self::Version) -> Result<Vec<u8>> {
        Ok(self.0.save_after(since))
    }

    fn import_update(&mut self, update: &[u8]) -> Result<()> {
        self.0.load_incremental(update)?;
        Ok(())
    }

    fn list_items(&self) -> Option<BTreeMap<String, Vec<u8>>> {
        let read_item = |key: String| {
            let value = self.0.get(ROOT, &key).ok()??.0.into_bytes().ok()?;
            Some((key, value))
        };
        self.0.keys(ROOT).map(read_item).collect()
    }
}

fn read_thread_cpu_ms() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a live local variable.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

/// Runs `operation` and adds its CPU time to `total_ms`.
fn measure_cpu<T>(total_ms: &mut f64, operation: impl FnOnce() -> T) -> T {
    let start_ms = read_thread_cpu_ms();
    let result = operation();
    *total_ms += read_thread_cpu_ms() - start_ms;
    result
}

pub fn run_reconnects<D: Document>(environment: &Environment) -> Result<Measurements> {
    let work = &environment.work;
    let (mut load_ms, mut exchange_ms, mut reconnect_count) = (0.0, 0.0, 0.0);
    for household in 0..environment.arguments.crdt_household_count.min(work.household_count) {
        let mut original = D::create();
        for put in work.generate_preload(household, work.item_count) {
            original.put_value(&work.format_key(put.key_index), &put.value)?;
        }
        let (base, snapshot) = (original.get_version(), original.save_snapshot()?);
        let backlogs = work.generate_backlogs(household);
        let mut server = measure_cpu(&mut load_ms, || D::load_snapshot(&snapshot))?;
        server.suspend_merging();
        let mut connected = Vec::<D>::new();
        for backlog in &backlogs {
            let mut device = D::load_snapshot(&snapshot)?;
            for put in &backlog.puts {
                device.put_value(&work.format_key(put.key_index), &put.value)?;
            }
            let upload = device.export_update(&base)?;
            let download = measure_cpu(&mut exchange_ms, || {
                let download = server.export_update(&base)?;
                server.import_update(&upload).map(|()| download)
            })?;
            device.import_update(&download)?;
            connected.iter_mut().try_for_each(|device| device.import_update(&upload))?;
            connected.push(device);
            reconnect_count += 1.0;
        }
        let items = server.list_items().context("the server holds a value that is not binary")?;
        let insert_count =
            backlogs.iter().flat_map(|backlog| &backlog.puts).filter(|put| put.replaces.is_none()).count();
        ensure!(items.len() == work.item_count + insert_count, "household {household} lost items");
        let is_converged = connected.iter().all(|device| device.list_items().as_ref() == Some(&items));
        ensure!(is_converged, "the replicas of household {household} differ");
    }
    Ok(vec![
        ("server_cpu_ms_per_reconnect", (load_ms + exchange_ms) / reconnect_count),
        ("server_cpu_ms_per_reconnect_without_load", exchange_ms / reconnect_count),
    ])
}
