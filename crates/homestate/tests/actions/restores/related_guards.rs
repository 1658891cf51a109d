//! Several holders of one device, whose guards are on one machine.

use std::{
    io,
    path::Path,
    sync::{Arc, mpsc},
    time::Duration,
};

use homestate::{
    Options,
    action::{
        Action, ActionGroup, Executor, FileGuard, GuardState, HolderId, MemoryGuard, OnUnavailable, Outcome, Reason,
        RollbackGuard,
    },
};

use crate::world::*;

/// Each existing guard belongs to another store, or without `is_readable` is missing.
#[derive(Debug)]
struct ForeignGuard {
    inner: Arc<MemoryGuard>,
    is_readable: bool,
}

impl RollbackGuard for ForeignGuard {
    fn load_state(&self, _: HolderId, _: Option<&Path>) -> io::Result<Option<GuardState>> {
        Ok(None)
    }

    fn inspect_state(&self, holder: HolderId) -> io::Result<Option<GuardState>> {
        Ok(self.inner.load_state(holder, None)?.filter(|_| self.is_readable))
    }

    fn store_state(&self, holder: HolderId, directory: Option<&Path>, state: &GuardState) -> io::Result<()> {
        self.inner.store_state(holder, directory, state)
    }
}

fn open_as_new_holder(world: &World, is_readable: bool) -> homestate::Store {
    let guard = Arc::new(ForeignGuard { inner: world.devices[WATCH].guard.clone(), is_readable });
    let options = Options { guard, clock: world.devices[WATCH].clock.clone(), ..Options::default() };
    let store = world.get_store(WATCH).copy_to_memory(&options).unwrap();
    assert!(store.get_guard_status().unwrap().problem.is_some());
    store
}

/// Returns the index of a copy of the watch's store on the same machine.
fn open_copy(world: &mut World) -> usize {
    let (store, copy) = (open_as_new_holder(world, true), world.copy_device(WATCH));
    world.devices[copy].store = store;
    world.register_handler(copy);
    copy
}

fn build_timer() -> Action {
    Action { executor: Executor::Device, ..Action::new("door", "timer") }
}

#[test]
fn second_restore_on_a_new_machine_repeats_no_effect() {
    for syncs_first in [false, true] {
        let mut world = World::create();
        let (backup, new_watch) = (world.take_backup(WATCH), world.copy_device(WATCH));
        world.sync(new_watch);
        assert_committed(&world.submit(new_watch, build_timer()));
        world.reopen_device(new_watch, Some(&backup));
        if syncs_first {
            world.sync(new_watch);
        }
        assert_eq!(world.submit_and_sync(new_watch, build_timer()).outcome, Some(Outcome::Unknown));
        assert_eq!(world.effects.len(), 1);
    }
}

#[test]
fn open_copy_and_its_original_repeat_no_effect() {
    for (is_original_first, syncs_first) in [(true, false), (true, true), (false, true)] {
        let mut world = World::create();
        let copy = open_copy(&mut world);
        if syncs_first {
            world.sync(copy);
        }
        let [first, second] = if is_original_first { [WATCH, copy] } else { [copy, WATCH] };
        assert_committed(&world.submit(first, build_timer()));
        world.sync(second);
        assert_committed(&world.submit_and_sync(second, build_timer()));
        assert_eq!(world.effects.len(), 1);
    }
}

#[test]
fn gate_does_not_commit_what_a_copy_holds_and_its_original_has_run() {
    let mut world = World::create();
    let copy = open_copy(&mut world);
    assert_held(&world.submit(copy, build_timer()), Reason::StoreRestored);
    assert_committed(&world.submit(WATCH, build_timer()));
    world.sync(copy);
    assert_eq!(world.effects.len(), 1);
}

#[test]
fn copy_fetches_the_record_of_a_gated_commit_of_its_original() {
    let mut world = World::create();
    let copy = open_copy(&mut world);
    world.sync(copy);
    let action = Action { executor: Executor::Device, ..Action::new("trip", "book") };
    world.submit_and_sync(WATCH, action.clone());
    assert_eq!(world.get_status(copy, "trip").outcome, None);
    assert_eq!(world.submit_and_sync(copy, action).outcome, Some(Outcome::Succeeded));
    assert_eq!(world.effects.len(), 1);
}

#[test]
fn store_returns_to_its_guard_after_a_refusal_which_stays_final() {
    let mut world = World::create_with_shares([0, 0, 400]);
    let backup = world.take_backup(WATCH);
    world.get_store(WATCH).put("rule", "yes").unwrap();
    world.get_store(PHONE).put("rule", "no").unwrap();
    [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
    let reads = vec![world.get_store(WATCH).get("rule").unwrap().token];
    let store = open_as_new_holder(&world, false);
    let action = Action { reads, ..Action::new("trip", "book") };
    assert_refused(&store.submit_action(action.clone()).unwrap(), Reason::Conflict);
    world.reopen_device(WATCH, Some(&store));
    assert_eq!(world.get_share(WATCH), 400);

    world.reopen_device(WATCH, Some(&backup));
    assert_refused(&world.submit(WATCH, action), Reason::Conflict);
}

#[test]
fn explanation_fails_like_the_submission_if_the_guard_has_no_room_for_a_refusal() {
    let world = World::create();
    let build_action =
        |index: usize| Action { on_unavailable: OnUnavailable::Refuse, ..Action::new(index.to_string(), "book") };
    let store = world.get_store(WATCH);
    (0..GuardState::MAX_REFUSALS).for_each(|index| _ = store.submit_action(build_action(index)).unwrap());
    let action = build_action(GuardState::MAX_REFUSALS);
    let error = store.explain_action(&action).unwrap_err();
    assert_eq!(error.to_string(), store.submit_action(action).unwrap_err().to_string());
}

#[test]
fn synchronized_copy_does_not_run_what_its_original_has_cancelled() {
    let mut world = World::create();
    let copy = open_copy(&mut world);
    world.sync(copy);
    for index in [WATCH, copy] {
        world.submit(index, Action { executor: Executor::Device, ..Action::new("trip", "book") });
    }
    assert_refused(&world.get_store(WATCH).cancel_action("trip").unwrap(), Reason::Cancelled);
    for index in [copy, WATCH] {
        world.sync(index);
        assert_refused(&world.get_status(index, "trip"), Reason::Cancelled);
    }
}

#[test]
fn copy_with_another_guard_directory_keeps_reading_the_guard_of_its_original() {
    let (mut world, directory) = (World::create(), tempfile::tempdir().unwrap());
    let [first, second, hidden] = ["first", "second", "hidden"].map(|name| directory.path().join(name));
    let open_store = |source: &homestate::Store, path: &Path| {
        let store = source.copy_to_memory(&Options { guard: Arc::new(FileGuard::new(path)), ..Options::default() });
        store.inspect(|store| drop(store.get_guard_status())).unwrap()
    };
    world.devices[WATCH].store = open_store(world.get_store(WATCH), &first);
    world.sync(WATCH);
    // A store in memory has no path by which the guard could tell it from its original.
    std::fs::rename(&first, &hidden).unwrap();
    let copy = open_store(world.get_store(WATCH), &second);
    std::fs::rename(&hidden, &first).unwrap();
    assert_committed(&world.submit(WATCH, Action::new("door", "timer")));
    assert_eq!(open_store(&copy, &second).get_action_status("door").unwrap().outcome, Some(Outcome::Unknown));
}

#[test]
fn store_with_another_holder_submits_a_group() {
    let (world, directory) = (World::create(), tempfile::tempdir().unwrap());
    // The store's earlier guard is in memory, so it becomes a new holder, with a holder index that is a locked file.
    let options = Options { guard: Arc::new(FileGuard::new(directory.path())), ..Options::default() };
    let store = world.get_store(WATCH).copy_to_memory(&options).unwrap();
    let actions = vec![Action::new("flight", "book"), Action::new("hotel", "book")];
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || sender.send(store.submit_group(ActionGroup { group_id: "trip".into(), actions })));
    let status = receiver.recv_timeout(Duration::from_secs(60)).expect("the submission waits for its own lock");
    assert_eq!(status.unwrap().actions.len(), 2);
}
