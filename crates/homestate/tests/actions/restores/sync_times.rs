//! The recorded sync time of a coexisting store that has only a wrong wall clock.

use homestate::action::{Action, Reason};

use crate::world::*;

/// Synchronizes the phone's original store with the laptop after a reboot, and the laptop with the cloud.
fn relay_sync_after_reboot(world: &mut World, clock_error_ms: i64) {
    world.reboot_device(PHONE);
    world.devices[PHONE].clock.0.lock().0 = world.now_ms + clock_error_ms;
    (0..2).for_each(|_| world.sync_peers(PHONE, LAPTOP));
    world.sync(LAPTOP);
}

fn build_fresh_trip(request_id: &str) -> Action {
    Action { fresh_from: vec![get_device_id(PHONE)], ..Action::new(request_id, "book") }
}

#[test]
fn store_with_a_slow_wall_clock_is_awaited_after_a_peer_sync() {
    for has_record in [true, false] {
        let mut world = World::create();
        let copy = world.copy_device(PHONE);
        world.advance_time(20 * DAY_MS);
        [copy, if has_record { PHONE } else { copy }, LAPTOP].into_iter().for_each(|index| world.sync(index));
        relay_sync_after_reboot(&mut world, -365 * DAY_MS);
        world.sync(copy);
        world.submit_and_sync(LAPTOP, build_fresh_trip("trip"));
        [copy, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert_held(&world.get_status(LAPTOP, "trip"), Reason::FreshFrom);
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert_committed(&world.get_status(LAPTOP, "trip"));
    }
}

#[test]
fn store_with_a_fast_wall_clock_becomes_idle_after_its_last_peer_sync() {
    let mut world = World::create();
    let copy = world.copy_device(PHONE);
    [copy, PHONE].into_iter().for_each(|index| world.sync(index));
    world.put_from_cloud("note", "text");
    world.sync(LAPTOP);
    relay_sync_after_reboot(&mut world, 365 * DAY_MS);
    world.submit_and_sync(LAPTOP, Action { expires_in_s: Some(30 * 24 * 3600), ..build_fresh_trip("trip") });
    for day_count in 1..=10 {
        world.advance_time(DAY_MS);
        [copy, LAPTOP].into_iter().for_each(|index| world.sync(index));
        if day_count <= 7 {
            assert_held(&world.get_status(LAPTOP, "trip"), Reason::FreshFrom);
        }
    }
    assert_committed(&world.get_status(LAPTOP, "trip"));
}
