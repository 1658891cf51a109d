//! Which commits stay in a rollback guard that lists more than its minimum.

use homestate::action::{Action, ActionState, Executor};
use homestate_core::escrow::MIN_GUARDED_COMMITS;

use super::{build_timer, override_hold};
use crate::world::*;

const COMMIT_COUNT: usize = MIN_GUARDED_COMMITS + 100;

fn commit_timers(world: &mut World) {
    (0..COMMIT_COUNT).for_each(|index| assert_committed(&world.submit(WATCH, build_timer(index))));
}

#[test]
fn gate_commit_displaces_no_lost_commit_whose_record_is_unsent() {
    let mut world = World::create();
    (0..30).for_each(|index| _ = world.submit(WATCH, Action::new(format!("trip-{index}"), "book")));
    let backup = world.take_backup(WATCH);
    commit_timers(&mut world);
    world.reopen_device(WATCH, Some(&backup));
    // The store merges its guard, and is restored again before its upload leaves.
    world.open_link(WATCH);
    loop {
        let incoming = world.take_cloud_messages(WATCH);
        let TestDevice { store, link, .. } = &mut world.devices[WATCH];
        let link = link.as_mut().unwrap();
        // Each message has a step of its own.
        let inputs = incoming.into_iter().map(|message| vec![message]).chain([Vec::new()]);
        let messages =
            Vec::from_iter(inputs.flat_map(|input| link.exchange.run_step(store, input, usize::MAX).messages));
        if store.explain_action(&build_timer("new")).unwrap().state == ActionState::Committed {
            break;
        }
        assert!(!messages.is_empty());
        messages.into_iter().for_each(|message| world.authority.receive(link.session, message));
    }
    assert_committed(&world.get_status(WATCH, "trip-29"));
    world.reopen_device(WATCH, Some(&backup));
    world.sync(WATCH);
    (0..COMMIT_COUNT).for_each(|index| _ = world.submit(WATCH, build_timer(index)));
    assert_eq!(world.effects.len(), COMMIT_COUNT);
}

#[test]
fn gate_commit_behind_a_long_upload_stays_among_the_last_commits() {
    let mut world = World::create();
    commit_timers(&mut world);
    world.sync(WATCH);
    let (backup, cloud_backup) = (world.take_backup(WATCH), world.log.clone());
    (0..COMMIT_COUNT).for_each(|index| _ = world.get_store(WATCH).put(&format!("note/{index}"), "text").unwrap());
    let trip = Action { executor: Executor::Device, ..Action::new("trip", "book") };
    assert_committed(&world.submit_and_sync(WATCH, trip.clone()));
    world.sync(WATCH);
    world.restore_snapshot(cloud_backup);
    world.reopen_device(WATCH, Some(&backup));
    world.sync_all();
    override_hold(&mut world);
    world.sync(WATCH);
    world.submit_and_sync(WATCH, trip);
    assert_eq!(world.effects.len(), COMMIT_COUNT + 1);
}
