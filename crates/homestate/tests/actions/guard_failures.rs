//! Steps that the store has saved and the rollback guard has not, and decisions that only the guard has.

use std::{
    io,
    panic::{self, AssertUnwindSafe},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use homestate::{
    Exchange, Options,
    action::{Action, ActionState, MemoryGuard, OnUnavailable, Reason, RollbackGuard},
};
use homestate_core::escrow::{GuardState, HolderId, MAX_GUARDED_COMMITS};

use crate::world::*;

#[derive(Debug)]
struct ReadOnlyGuard {
    inner: Arc<MemoryGuard>,
    is_writable: AtomicBool,
}

impl RollbackGuard for ReadOnlyGuard {
    fn load_state(&self, holder: HolderId, directory: Option<&Path>) -> io::Result<Option<GuardState>> {
        self.inner.load_state(holder, directory)
    }

    fn store_state(&self, holder: HolderId, directory: Option<&Path>, state: &GuardState) -> io::Result<()> {
        match self.is_writable.load(Ordering::SeqCst) {
            true => self.inner.store_state(holder, directory, state),
            false => Err(io::ErrorKind::ReadOnlyFilesystem.into()),
        }
    }
}

/// Panics at its first write, as a process that ends there.
#[derive(Debug)]
pub struct CrashingGuard(pub Arc<MemoryGuard>);

impl RollbackGuard for CrashingGuard {
    fn load_state(&self, holder: HolderId, directory: Option<&Path>) -> io::Result<Option<GuardState>> {
        self.0.load_state(holder, directory)
    }

    fn store_state(&self, _: HolderId, _: Option<&Path>, _: &GuardState) -> io::Result<()> {
        panic::resume_unwind(Box::new(()))
    }
}

/// The watch has a balance of 400, and a recall to 100 that it has stored and not answered.
fn create_world_with_unanswered_recall() -> World {
    let mut world = World::create_with_shares([0, 0, 400]);
    world.split_budget([300, 0, 100]);
    // A backup has no guard, so its sync runs no step of the actions.
    world.devices[WATCH].store = world.take_backup(WATCH);
    world.sync(WATCH);
    world.restart_device(WATCH);
    assert_eq!(world.get_share(WATCH), 100);
    world
}

#[test]
fn share_that_an_unanswered_recall_leaves_is_spent_once() {
    let mut world = create_world_with_unanswered_recall();
    assert_committed(&world.submit(WATCH, build_purchase("first", 100)));
    assert_held(&world.submit(WATCH, build_purchase("second", 100)), Reason::InsufficientShare);
}

#[test]
fn share_that_an_unanswered_recall_leaves_is_transferred_once() {
    let world = create_world_with_unanswered_recall();
    world.get_store(WATCH).transfer_share(BUDGET, get_device_id(PHONE), 60).unwrap();
    assert_eq!(world.get_share(WATCH), 40);
}

#[test]
fn failed_guard_write_names_the_saved_step_and_its_retry_commits_once() {
    let world = World::create_with_shares([0, 0, 400]);
    let guard = Arc::new(ReadOnlyGuard { inner: world.devices[WATCH].guard.clone(), is_writable: false.into() });
    let options = Options { guard: guard.clone(), ..Options::default() };
    let store = world.take_backup(WATCH).copy_to_memory(&options).unwrap();
    let error = store.submit_action(build_purchase("milk", 100)).unwrap_err();
    assert!(error.to_string().contains("repeat it with the same request id"), "{error}");
    store.submit_action(build_purchase("bread", 100)).unwrap_err();

    guard.is_writable.store(true, Ordering::SeqCst);
    assert_committed(&store.submit_action(build_purchase("milk", 100)).unwrap());
    assert_eq!(store.get_budget(BUDGET).unwrap().local_share, 300);
}

#[test]
fn spend_that_the_guard_lacks_is_not_uploaded() {
    let mut world = World::create_with_shares([0, 0, 400]);
    let guard = Arc::new(ReadOnlyGuard { inner: world.devices[WATCH].guard.clone(), is_writable: false.into() });
    let options = Options { guard: guard.clone(), ..Options::default() };
    world.devices[WATCH].store = world.take_backup(WATCH).copy_to_memory(&options).unwrap();
    world.get_store(WATCH).submit_action(build_purchase("wine", 400)).unwrap_err();
    // The second store is a later process, which cannot read the guard either.
    for store in [world.get_store(WATCH), &world.take_backup(WATCH)] {
        for mut exchange in [Exchange::for_cloud(), Exchange::for_peer(get_device_id(PHONE))] {
            let step = exchange.run_step(store, Vec::new(), usize::MAX);
            assert!(step.messages.is_empty());
            assert!(step.error.unwrap().to_string().contains("rollback guard"));
        }
    }
    guard.is_writable.store(true, Ordering::SeqCst);
    world.sync_peers(WATCH, PHONE);
    assert_committed(&world.get_status(PHONE, "wine"));

    // A step without a debit does not stop sync.
    guard.is_writable.store(false, Ordering::SeqCst);
    world.get_store(WATCH).submit_action(Action::new("tea", "timer")).unwrap_err();
    world.sync_peers(WATCH, PHONE);
}

#[test]
fn debit_whose_guard_was_written_but_not_synced_is_not_uploaded() {
    #[derive(Debug)]
    struct UnsyncedGuard(Arc<MemoryGuard>);

    impl RollbackGuard for UnsyncedGuard {
        fn load_state(&self, holder: HolderId, directory: Option<&Path>) -> io::Result<Option<GuardState>> {
            self.0.load_state(holder, directory)
        }

        fn store_state(&self, holder: HolderId, directory: Option<&Path>, state: &GuardState) -> io::Result<()> {
            self.0.store_state(holder, directory, state).and(Err(io::ErrorKind::StorageFull.into()))
        }
    }

    let world = World::create_with_shares([0, 0, 400]);
    let options = Options { guard: Arc::new(UnsyncedGuard(world.devices[WATCH].guard.clone())), ..Options::default() };
    let store = world.take_backup(WATCH).copy_to_memory(&options).unwrap();
    store.submit_action(build_purchase("wine", 400)).unwrap_err();
    assert!(Exchange::for_cloud().run_step(&store, Vec::new(), usize::MAX).messages.is_empty());
}

#[test]
fn upgraded_store_keeps_its_share_if_the_holder_index_cannot_be_created() {
    let world = World::create_with_shares([0, 0, 400]);
    world.get_store(WATCH).write(|transaction| transaction.delete_document("is_holder_announced")).unwrap();
    let guard = Arc::new(ReadOnlyGuard { inner: world.devices[WATCH].guard.clone(), is_writable: false.into() });
    let store = world.take_backup(WATCH).copy_to_memory(&Options { guard, ..Options::default() }).unwrap();
    assert_eq!(store.get_guard_status().unwrap().problem, None);
    assert_eq!(store.get_budget(BUDGET).unwrap().local_share, 400);
}

fn build_immediate_booking(request_id: &str) -> Action {
    Action { on_unavailable: OnUnavailable::Refuse, ..build_booking(request_id, 10) }
}

#[test]
fn refusal_of_the_device_survives_a_restore_of_its_store() {
    for syncs_first in [false, true] {
        let mut world = World::create_with_shares([0, 0, 400]);
        let reads = vec![world.get_store(WATCH).get("rule").unwrap().token];
        let backup = world.take_backup(WATCH);
        world.get_store(WATCH).put("rule", "no milk").unwrap();
        let purchase = Action { reads, ..build_purchase("milk", 100) };
        assert_refused(&world.submit(WATCH, purchase.clone()), Reason::StaleRead);
        assert_refused(&world.submit(WATCH, build_immediate_booking("trip")), Reason::Unavailable);

        world.reopen_device(WATCH, Some(&backup));
        if syncs_first {
            world.connect(WATCH);
        }
        let error = world.get_store(WATCH).submit_action(build_purchase("milk", 100)).unwrap_err();
        assert!(error.to_string().contains("other content"), "{error}");
        assert_refused(&world.submit(WATCH, purchase), Reason::StaleRead);
        assert_refused(&world.submit(WATCH, build_immediate_booking("trip")), Reason::Unavailable);
        world.sync(WATCH);
        assert_eq!(world.get_budget().spent, 0);
    }
}

#[test]
fn refusals_have_their_own_limit_in_the_guard_until_a_sync() {
    let mut world = World::create_with_shares([0, 0, 400]);
    let submit = |world: &World, id: &str| world.get_store(WATCH).submit_action(build_immediate_booking(id));
    for index in 0..GuardState::MAX_REFUSALS {
        assert_refused(&submit(&world, &index.to_string()).unwrap(), Reason::Unavailable);
    }
    assert!(submit(&world, "last").unwrap_err().to_string().contains("synchronize"));
    assert_committed(&world.submit(WATCH, build_purchase("milk", 100)));
    world.sync(WATCH);
    assert_refused(&submit(&world, "last").unwrap(), Reason::Unavailable);
}

#[test]
fn backup_that_holds_an_action_does_not_commit_it_after_its_refusal() {
    let mut world = World::create_with_shares([0, 0, 400]);
    let older_backup = world.take_backup(WATCH);
    assert_held(&world.submit(WATCH, build_booking("trip", 10)), Reason::NeedsGate);
    let newer_backup = world.take_backup(WATCH);
    world.reopen_device(WATCH, Some(&older_backup));
    assert_refused(&world.submit(WATCH, build_immediate_booking("trip")), Reason::Unavailable);
    world.reopen_device(WATCH, Some(&newer_backup));
    world.sync(WATCH);
    assert_eq!((world.get_status(WATCH, "trip").state, world.get_budget().spent), (ActionState::Refused, 0));
}

#[test]
fn debit_of_a_process_that_ended_before_its_guard_write_is_not_uploaded_without_the_guard() {
    let mut world = World::create_with_shares([0, 0, 400]);
    let options = Options { guard: Arc::new(CrashingGuard(world.devices[WATCH].guard.clone())), ..Options::default() };
    world.devices[WATCH].store = world.take_backup(WATCH).copy_to_memory(&options).unwrap();
    let spend = || world.get_store(WATCH).submit_action(build_purchase("wine", 400));
    panic::catch_unwind(AssertUnwindSafe(spend)).unwrap_err();
    let syncs_without_guard = |world: &World| {
        !Exchange::for_cloud().run_step(&world.take_backup(WATCH), Vec::new(), usize::MAX).messages.is_empty()
    };
    assert!(!syncs_without_guard(&world));
    world.restart_device(WATCH);
    assert_eq!(world.get_share(WATCH), 0);
    assert!(syncs_without_guard(&world));
}

#[test]
fn repair_writes_a_missing_debit_to_the_guard_before_it_sends_anything() {
    let mut world = World::create_with_shares([0, 0, 400]);
    let backup = world.take_backup(WATCH);
    let guard = Arc::new(ReadOnlyGuard { inner: world.devices[WATCH].guard.clone(), is_writable: false.into() });
    let options = Options { guard: guard.clone(), ..Options::default() };
    let store = backup.copy_to_memory(&options).unwrap();
    store.submit_action(build_purchase("wine", 400)).unwrap_err();
    let store = store.salvage_to_memory(&options, |_| {}).unwrap();
    assert!(store.is_repairing());
    for is_writable in [false, true] {
        guard.is_writable.store(is_writable, Ordering::SeqCst);
        assert_eq!(Exchange::for_cloud().run_step(&store, Vec::new(), usize::MAX).messages.is_empty(), !is_writable);
    }
    world.reopen_device(WATCH, Some(&backup));
    assert_held(&world.submit(WATCH, build_purchase("milk", 400)), Reason::StoreRestored);
}

#[test]
fn repair_writes_a_debit_to_the_guard_although_damage_has_destroyed_its_marker() {
    const MARKER_NAME: &[u8] = b"guard/unguarded-debit";
    let mut world = World::create_with_shares([0, 0, 400]);
    let backup = world.take_backup(WATCH);
    let guard = Arc::new(ReadOnlyGuard { inner: world.devices[WATCH].guard.clone(), is_writable: false.into() });
    let options = Options { guard: guard.clone(), ..Options::default() };
    let store = backup.copy_to_memory(&options).unwrap();
    store.submit_action(build_purchase("wine", 300)).unwrap_err();
    let destroy_marker = |image: &mut Vec<u8>| {
        for end in MARKER_NAME.len()..image.len() {
            image[end] ^= u8::from(image[..end].ends_with(MARKER_NAME));
        }
    };
    let store = store.salvage_to_memory(&options, destroy_marker).unwrap();
    for is_writable in [false, false, true] {
        guard.is_writable.store(is_writable, Ordering::SeqCst);
        assert_eq!(Exchange::for_cloud().run_step(&store, Vec::new(), usize::MAX).messages.is_empty(), !is_writable);
    }
    world.reopen_device(WATCH, Some(&backup));
    world.sync(WATCH);
    assert_eq!(world.get_budget().spent, 300);
}

#[test]
fn cancellation_beside_a_full_guard_survives_a_restore_of_its_store() {
    let mut world = World::create_with_shares([0; 3]);
    assert_held(&world.submit(WATCH, build_booking("trip", 10)), Reason::NeedsGate);
    let backup = world.take_backup(WATCH);
    for index in 0..MAX_GUARDED_COMMITS {
        assert_committed(&world.get_store(WATCH).submit_action(Action::new(index.to_string(), "timer")).unwrap());
    }
    assert_held(&world.get_store(WATCH).cancel_action("trip").unwrap(), Reason::Cancelling);
    world.reopen_device(WATCH, Some(&backup));
    world.sync(WATCH);
    assert_refused(&world.get_status(WATCH, "trip"), Reason::Cancelled);
}

#[test]
fn action_whose_release_the_guard_lacks_is_not_sent() {
    let mut world = World::create_with_shares([0, 0, 0]);
    let guard = Arc::new(ReadOnlyGuard { inner: world.devices[WATCH].guard.clone(), is_writable: true.into() });
    let options = Options { guard: guard.clone(), clock: world.devices[WATCH].clock.clone(), ..Options::default() };
    world.devices[WATCH].store = world.take_backup(WATCH).copy_to_memory(&options).unwrap();
    world.connect(WATCH);
    let TestDevice { store, link: Some(link), .. } = &mut world.devices[WATCH] else { panic!("no link") };
    assert_eq!(store.submit_action(build_immediate_booking("taxi")).unwrap().state, ActionState::Held);
    guard.is_writable.store(false, Ordering::SeqCst);
    let step = link.exchange.run_step(store, Vec::new(), usize::MAX);
    assert!(step.messages.is_empty() && step.error.is_some(), "{step:?}");
}

#[test]
fn action_whose_release_has_failed_keeps_its_send_deadline() {
    for (outage_ms, expected_reason) in [(4000, None), (5000, Some(Reason::Unavailable))] {
        let mut world = World::create_with_shares([0, 0, 0]);
        let guard = Arc::new(ReadOnlyGuard { inner: world.devices[WATCH].guard.clone(), is_writable: true.into() });
        let options = Options { guard: guard.clone(), clock: world.devices[WATCH].clock.clone(), ..Options::default() };
        world.devices[WATCH].store = world.take_backup(WATCH).copy_to_memory(&options).unwrap();
        world.connect(WATCH);
        let TestDevice { store, link: Some(link), .. } = &mut world.devices[WATCH] else { panic!("no link") };
        store.submit_action(build_immediate_booking("taxi")).unwrap();
        guard.is_writable.store(false, Ordering::SeqCst);
        assert!(link.exchange.run_step(store, Vec::new(), usize::MAX).messages.is_empty());
        world.advance_time(outage_ms);
        guard.is_writable.store(true, Ordering::SeqCst);
        world.sync(WATCH);
        assert_eq!(world.get_status(WATCH, "taxi").reason, expected_reason);
    }
}

#[test]
fn restored_store_saves_no_action_that_must_not_be_held_until_its_download_ends() {
    let mut world = World::create_with_shares([0, 0, 0]);
    let copy_index = world.copy_device(WATCH);
    world.put_from_cloud("rule", "no taxi");
    world.open_link(copy_index);
    world.step_device(copy_index, Vec::new());
    let mut messages = world.take_cloud_messages(copy_index);
    let download = messages.split_off(1);
    world.step_device(copy_index, messages);
    let (store, action) = (world.get_store(copy_index), build_immediate_booking("taxi"));
    for result in [store.explain_action(&action), store.submit_action(action.clone())] {
        assert!(result.unwrap_err().to_string().contains("may already be committed"));
    }
    world.step_device(copy_index, download);
    world.deliver_messages();
    assert_committed(&world.submit(copy_index, action));
}

#[test]
fn overdue_action_is_cancelled_if_the_guard_has_no_room_for_its_refusal() {
    let mut world = World::create_with_shares([0, 0, 0]);
    world.connect(WATCH);
    world.get_store(WATCH).submit_action(build_immediate_booking("taxi")).unwrap();
    world.disconnect(WATCH);
    for index in 0..GuardState::MAX_REFUSALS {
        world.get_store(WATCH).submit_action(build_immediate_booking(&index.to_string())).unwrap();
    }
    world.advance_time(5000);
    world.sync(WATCH);
    assert_refused(&world.get_status(WATCH, "taxi"), Reason::Cancelled);
}

#[test]
fn other_content_is_not_taken_for_a_lost_refusal_whose_fingerprint_it_shares() {
    let build_action =
        |index: u32| Action { payload: Some(index.to_string().parse().unwrap()), ..build_immediate_booking("trip") };
    let (mut log, mut indexes) = (homestate_core::memory_log::MemoryLog::default(), std::collections::HashMap::new());
    let find_collision = |index: u32| {
        let submission = build_action(index).prepare(&mut log, get_device_id(WATCH)).unwrap();
        let fingerprint = homestate_core::contract::Fingerprint::for_refusal(&submission, Reason::Unavailable);
        Some((indexes.insert(fingerprint, index)?, index))
    };
    let (original, other) = (0..).find_map(find_collision).unwrap();
    for syncs_first in [false, true] {
        let mut world = World::create();
        let backup = world.take_backup(WATCH);
        assert_refused(&world.submit(WATCH, build_action(original)), Reason::Unavailable);
        world.reopen_device(WATCH, Some(&backup));
        if syncs_first {
            world.sync(WATCH);
        }
        let error = world.get_store(WATCH).submit_action(build_action(other)).unwrap_err();
        assert!(error.to_string().contains("other content"), "{error}");
        assert_refused(&world.submit(WATCH, build_action(original)), Reason::Unavailable);
    }
}
