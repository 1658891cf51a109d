//! Releases and transfers that a crash or a failed guard write interrupts.

use std::{
    io,
    panic::{self, AssertUnwindSafe},
    path::Path,
    sync::Arc,
};

use homestate::{
    Options,
    action::{Action, GuardState, HolderId, MemoryGuard, Reason, RollbackGuard},
};

use crate::world::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    CrashBeforeWrite,
    CrashAfterWrite,
    FailedWrite,
    FailedSync,
}

const FAULTS: [Fault; 4] = [Fault::CrashBeforeWrite, Fault::CrashAfterWrite, Fault::FailedWrite, Fault::FailedSync];

impl Fault {
    fn is_guard_written(self) -> bool {
        matches!(self, Self::CrashAfterWrite | Self::FailedSync)
    }
}

/// Each write of a release or transfer has the fault.
#[derive(Debug)]
struct FaultyGuard(Arc<MemoryGuard>, Fault);

impl RollbackGuard for FaultyGuard {
    fn load_state(&self, holder: HolderId, directory: Option<&Path>) -> io::Result<Option<GuardState>> {
        self.0.load_state(holder, directory)
    }

    fn store_state(&self, holder: HolderId, directory: Option<&Path>, state: &GuardState) -> io::Result<()> {
        let has_debit = state.counters.has_debit_beyond(&Default::default());
        if !has_debit || self.1.is_guard_written() {
            self.0.store_state(holder, directory, state)?;
        }
        match self.1 {
            _ if !has_debit => Ok(()),
            Fault::CrashBeforeWrite | Fault::CrashAfterWrite => panic::resume_unwind(Box::new(())),
            Fault::FailedWrite | Fault::FailedSync => Err(io::ErrorKind::StorageFull.into()),
        }
    }
}

fn inject_fault(world: &mut World, fault: Fault) {
    let guard = Arc::new(FaultyGuard(world.devices[WATCH].guard.clone(), fault));
    let options = Options { guard, clock: world.devices[WATCH].clock.clone(), ..Options::default() };
    world.devices[WATCH].store = world.take_backup(WATCH).copy_to_memory(&options).unwrap();
}

fn transfer_share(world: &World) -> homestate::Result<()> {
    world.get_store(WATCH).transfer_share_once(Some("gift"), BUDGET, get_device_id(PHONE), 300).map(drop)
}

fn interrupt_transfer(world: &mut World, fault: Fault) {
    inject_fault(world, fault);
    assert!(!matches!(panic::catch_unwind(AssertUnwindSafe(|| transfer_share(world))), Ok(Ok(()))));
}

/// Synchronizes the watch without its guard, and then restores `backup` beside that guard.
fn sync_without_guard_and_restore(world: &mut World, backup: &homestate::Store) {
    let guard = std::mem::take(&mut world.devices[WATCH].guard);
    world.restart_device(WATCH);
    world.sync(WATCH);
    world.devices[WATCH].guard = guard;
    world.reopen_device(WATCH, Some(backup));
    world.sync(PHONE);
}

#[test]
fn interrupted_transfer_is_not_spent_twice_after_a_sync_without_the_guard() {
    for fault in FAULTS {
        let mut world = World::create_with_shares([0, 0, 400]);
        let backup = world.take_backup(WATCH);
        interrupt_transfer(&mut world, fault);
        sync_without_guard_and_restore(&mut world, &backup);
        let expected = [0, if fault.is_guard_written() { 0 } else { 400 }];
        assert_eq!([PHONE, WATCH].map(|index| world.get_share(index)), expected, "{fault:?}");
    }
}

#[test]
fn interrupted_release_is_not_spent_twice_after_a_sync_without_the_guard() {
    for fault in FAULTS {
        let mut world = World::create_with_shares([0, 0, 600]);
        let backup = world.take_backup(WATCH);
        world.split_budget([0, 600, 0]);
        inject_fault(&mut world, fault);
        drop(panic::catch_unwind(AssertUnwindSafe(|| world.sync(WATCH))));
        sync_without_guard_and_restore(&mut world, &backup);
        let expected = [0, if fault.is_guard_written() { 0 } else { 600 }];
        assert_eq!([PHONE, WATCH].map(|index| world.get_share(index)), expected, "{fault:?}");
    }
}

#[test]
fn interrupted_transfer_applies_once_and_does_not_count_as_a_restore() {
    for fault in FAULTS {
        let mut world = World::create_with_shares([0, 0, 400]);
        interrupt_transfer(&mut world, fault);
        world.restart_device(WATCH);
        assert_eq!(world.get_share(WATCH), if fault.is_guard_written() { 100 } else { 400 }, "{fault:?}");
        assert_committed(&world.submit(WATCH, Action::new("tea", "timer")));
        transfer_share(&world).unwrap();
        world.sync_peers(WATCH, PHONE);
        assert_eq!([PHONE, WATCH].map(|index| world.get_share(index)), [300, 100], "{fault:?}");
    }
}

#[test]
fn transfer_that_the_guard_cannot_sync_stays_local_and_stops_no_sync() {
    let mut world = World::create_with_shares([0, 0, 400]);
    interrupt_transfer(&mut world, Fault::FailedSync);
    world.get_store(WATCH).put("note", "saved").unwrap();
    world.sync_peers(WATCH, PHONE);
    assert!(!world.get_store(PHONE).get("note").unwrap().item.is_absent());
    assert_eq!(world.get_share(PHONE), 0);
}

#[test]
fn backup_with_an_intent_counts_as_restored_after_any_other_change() {
    for fault in FAULTS {
        let mut world = World::create_with_shares([0, 0, 400]);
        interrupt_transfer(&mut world, fault);
        let backup = world.take_backup(WATCH);
        world.restart_device(WATCH);
        assert_committed(&world.submit(WATCH, build_purchase("milk", 100)));
        world.reopen_device(WATCH, Some(&backup));
        assert_held(&world.submit(WATCH, build_purchase("bread", 100)), Reason::StoreRestored);
    }
}
