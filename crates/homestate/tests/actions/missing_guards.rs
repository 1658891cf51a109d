//! A store on disk that finds no rollback guard, after an interrupted spend and after a completed one.

use std::{
    fs::{self, File},
    io,
    panic::{self, AssertUnwindSafe},
    path::Path,
    sync::Arc,
};

use homestate::{
    Error, Exchange, Options, Store,
    action::{MemoryGuard, Reason, RollbackGuard},
};
use homestate_core::escrow::{GuardState, HolderId};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::{guard_failures::CrashingGuard, world::*};

/// Uses the guard that is currently mounted.
#[derive(Debug)]
struct MountPoint(Mutex<Arc<MemoryGuard>>);

impl RollbackGuard for MountPoint {
    fn load_state(&self, holder: HolderId, directory: Option<&Path>) -> io::Result<Option<GuardState>> {
        self.0.lock().load_state(holder, directory)
    }

    fn store_state(&self, holder: HolderId, directory: Option<&Path>, state: &GuardState) -> io::Result<()> {
        self.0.lock().store_state(holder, directory, state)
    }
}

/// The watch has a store in the returned directory, and a share of 400.
fn create_world() -> (World, TempDir) {
    let (mut world, directory) = (World::create(), tempfile::tempdir().unwrap());
    let options = build_options(&world, world.devices[WATCH].guard.clone());
    let principal = world.get_store(WATCH).get_principal().clone();
    world.devices[WATCH].store = Store::create(directory.path(), principal, &options).unwrap();
    world.set_budget(1000, 600);
    world.split_budget([0, 0, 400]);
    world.sync_all();
    assert_eq!(world.get_share(WATCH), 400);
    (world, directory)
}

fn build_options(world: &World, guard: Arc<dyn RollbackGuard>) -> Options {
    Options { guard, clock: world.devices[WATCH].clock.clone(), ..Options::default() }
}

fn close_store(world: &mut World) {
    world.devices[WATCH].store = world.take_backup(WATCH);
}

fn reopen_store(world: &mut World, directory: &TempDir, guard: Arc<dyn RollbackGuard>) {
    close_store(world);
    world.devices[WATCH].store = Store::open(directory.path(), &build_options(world, guard)).unwrap();
}

fn crash_during_spend(world: &mut World, directory: &TempDir) {
    let guard = Arc::new(CrashingGuard(world.devices[WATCH].guard.clone()));
    reopen_store(world, directory, guard);
    let spend = || world.get_store(WATCH).submit_action(build_purchase("wine", 400));
    panic::catch_unwind(AssertUnwindSafe(spend)).unwrap_err();
    close_store(world);
}

#[track_caller]
fn assert_sync_refused(world: &mut World) {
    for mut exchange in [Exchange::for_cloud(), Exchange::for_peer(get_device_id(PHONE))] {
        let step = exchange.run_step(world.get_store(WATCH), Vec::new(), usize::MAX);
        assert!(step.messages.is_empty(), "{step:?}");
        assert!(matches!(&step.error, Some(Error::LossNotAccepted(cause)) if cause.contains("guard is missing")));
    }
    assert_eq!(world.get_budget().spent, 0);
}

#[test]
fn interrupted_spend_is_uploaded_only_after_its_guard_has_returned() {
    for restarts_process in [false, true] {
        let (mut world, directory) = create_world();
        let backup = world.take_backup(WATCH);
        crash_during_spend(&mut world, &directory);
        let mount_point = Arc::new(MountPoint(Mutex::default()));
        for _ in 0..2 {
            reopen_store(&mut world, &directory, mount_point.clone());
            assert_sync_refused(&mut world);
        }

        *mount_point.0.lock() = world.devices[WATCH].guard.clone();
        if restarts_process {
            reopen_store(&mut world, &directory, mount_point);
        }
        world.sync(WATCH);
        assert_eq!(world.get_budget().spent, 400);
        assert!(world.get_store(WATCH).get_guard_status().unwrap().stranded_shares.is_empty());
        world.reopen_device(WATCH, Some(&backup));
        assert_held(&world.submit(WATCH, build_purchase("milk", 400)), Reason::StoreRestored);
    }
}

#[test]
fn interrupted_spend_is_uploaded_without_its_guard_only_with_accept_loss() {
    for needs_repair in [false, true] {
        let (mut world, directory) = create_world();
        crash_during_spend(&mut world, &directory);
        if needs_repair {
            let database = File::options().write(true).open(directory.path().join("store.sqlite")).unwrap();
            crate::overwrite_bytes(&database, &[0xff; 512], 0);
        }
        let new_guard = Arc::new(MemoryGuard::default());
        reopen_store(&mut world, &directory, new_guard.clone());
        assert_eq!(world.get_store(WATCH).is_repairing(), needs_repair);
        assert_sync_refused(&mut world);

        world.get_store(WATCH).set_accept_loss(true);
        world.sync(WATCH);
        assert_eq!(world.get_budget().spent, 400);
        // A later process needs no waiver.
        reopen_store(&mut world, &directory, new_guard);
        world.sync_peers(WATCH, PHONE);
        assert_committed(&world.get_status(PHONE, "wine"));
    }
}

#[test]
fn interrupted_spend_whose_marker_is_destroyed_is_uploaded_only_after_its_guard_has_returned() {
    let (mut world, directory) = create_world();
    let backup = world.take_backup(WATCH);
    crash_during_spend(&mut world, &directory);
    let (path, marker) = (directory.path().join("store.sqlite"), b"guard/unguarded-debit");
    let (bytes, database) = (fs::read(&path).unwrap(), File::options().write(true).open(&path).unwrap());
    let offsets = Vec::from_iter((0..bytes.len()).filter(|offset| bytes[*offset..].starts_with(marker)));
    assert!(!offsets.is_empty());
    for offset in offsets.into_iter().map(|offset| offset + marker.len()) {
        crate::overwrite_bytes(&database, &[!bytes[offset]], offset as u64);
    }
    crate::overwrite_bytes(&database, &[0xff; 512], 0);
    // Windows moves no open file.
    drop(database);
    let mount_point = Arc::new(MountPoint(Mutex::default()));
    reopen_store(&mut world, &directory, mount_point.clone());
    assert_sync_refused(&mut world);

    *mount_point.0.lock() = world.devices[WATCH].guard.clone();
    world.sync(WATCH);
    assert_eq!(world.get_budget().spent, 400);
    world.reopen_device(WATCH, Some(&backup));
    assert_held(&world.submit(WATCH, build_purchase("milk", 400)), Reason::StoreRestored);
}

#[test]
fn completed_spend_is_uploaded_from_a_new_machine_without_accept_loss() {
    let (mut world, directory) = create_world();
    assert_committed(&world.submit(WATCH, build_purchase("wine", 400)));
    reopen_store(&mut world, &directory, Arc::new(MemoryGuard::default()));
    world.sync(WATCH);
    assert_eq!(world.get_budget().spent, 400);
}
