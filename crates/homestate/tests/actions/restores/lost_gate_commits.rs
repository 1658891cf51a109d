//! A restored store of whose gated commit only the guard knows.

use homestate::{
    action::{Action, Reason},
    core::membership,
};

use crate::world::*;

fn create_world_with_lost_commit() -> World {
    let mut world = World::create();
    let backup = world.take_backup(PHONE);
    assert_committed(&world.submit_and_sync(PHONE, Action::new("trip", "book")));
    world.reopen_device(PHONE, Some(&backup));
    world
}

#[test]
fn cancellation_reaches_the_cloud_with_the_next_sync() {
    let mut world = create_world_with_lost_commit();
    let status = world.get_store(PHONE).cancel_action("trip").unwrap();
    assert_eq!(status.reason, Some(Reason::NotCancelled));
    world.restart_device(PHONE);
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_eq!(world.get_status(LAPTOP, "trip").reason, Some(Reason::NotCancelled));
}

#[test]
fn resubmission_on_a_removed_device_is_not_refused() {
    let mut world = create_world_with_lost_commit();
    world.change_membership(membership::Request::RemoveDevice { device: get_device_id(PHONE) });
    world.sync(PHONE);
    assert_committed(&world.submit(PHONE, Action::new("trip", "book")));
    assert_committed(&world.get_status(PHONE, "trip"));
}
