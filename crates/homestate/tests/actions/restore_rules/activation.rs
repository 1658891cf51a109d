//! Only active stores receive what is not archived, and only they are awaited.

use super::*;

/// Enrolls a third device and archives its enrollment, but no activation.
fn enroll_inactive_device(world: &mut ArchivedWorld) -> usize {
    world.authority.set_archive_progress(ArchiveProgress::Disabled);
    let index = world.enroll_device();
    world.advance_archive();
    index
}

#[test]
fn store_gets_no_permit_until_its_activation_is_archived() {
    let mut world = ArchivedWorld::create();
    let watch = enroll_inactive_device(&mut world);
    world.submit(watch, build_payment("first"));
    world.connect(watch);
    assert!(world.effects.is_empty());
    assert_eq!(world.authority.get_awaited_archive_position(), Some(world.get_head()));
    world.advance_archive();
    assert_eq!(world.effects.len(), 1);
    world.restore();
    world.sync(PHONE);
    assert_repeat_waits_for(&mut world, watch);
}

#[test]
fn inactive_store_gets_no_confirmation_and_no_log_and_is_not_awaited() {
    let mut world = ArchivedWorld::create();
    let watch = enroll_inactive_device(&mut world);
    let version = world.get_store(watch).put("rule", "no red-eye flights").unwrap();
    world.open_link(watch);
    world.step_device(watch, Vec::new());
    for _ in 0..2 {
        assert_eq!(world.take_cloud_messages(watch), [Message::AwaitingArchive]);
        assert_eq!(world.take_cloud_messages(watch), []);
        world.now_ms = world.authority.get_deadline_ms().unwrap();
    }
    assert!(!world.get_store(watch).is_confirmed(version).unwrap());
    world.restore();
    assert_eq!(world.list_awaited(), [LAPTOP, PHONE]);
}

#[test]
fn session_from_before_the_first_backup_waits_for_its_activation() {
    let mut world = World::create();
    world.connect(LAPTOP);
    let head = world.get_head();
    world.authority.set_archive_progress(ArchiveProgress::Through(head));
    world.put_from_cloud("unarchived", "value");
    world.deliver_messages();
    assert!(world.get_store(LAPTOP).get("unarchived").unwrap().item.is_absent());
    world.authority.set_archive_progress(ArchiveProgress::Disabled);
    world.deliver_messages();
    assert!(!world.get_store(LAPTOP).get("unarchived").unwrap().item.is_absent());
}

#[test]
fn active_store_is_served_by_a_leader_that_cannot_reach_the_archive() {
    let mut world = ArchivedWorld::create();
    let log = world.log.clone();
    world.restore_cloud(log);
    world.authority.set_archive_progress(ArchiveProgress::Through(0));
    pay(&mut world, PHONE);
}

#[test]
fn copy_of_a_store_needs_its_own_activation() {
    let mut world = ArchivedWorld::create();
    let copy = world.copy_device(PHONE);
    world.submit_and_sync(copy, build_payment("first"));
    assert!(world.effects.is_empty());
    world.connect(copy);
    world.advance_archive();
    assert_eq!(world.effects.len(), 1);
    world.restore();
    world.sync(PHONE);
    assert_repeat_waits_for(&mut world, copy);
}

#[test]
fn idle_store_is_not_awaited() {
    let mut world = ArchivedWorld::create();
    world.advance_time(7 * DAY_MS);
    world.activate(LAPTOP);
    world.restore();
    assert_eq!(world.list_awaited(), [LAPTOP, PHONE], "the idle timeout has not passed");
    world.sync_all();
    world.advance_time(8 * DAY_MS);
    world.activate(LAPTOP);
    world.restore();
    pay(&mut world, LAPTOP);
}

#[test]
fn deactivation_takes_effect_before_it_is_archived() {
    let mut world = ArchivedWorld::create();
    world.authority.set_store_idle_timeout_ms(600_000);
    world.advance_time(700_000);
    world.sync(LAPTOP);
    world.submit_and_sync(PHONE, build_payment("first"));
    assert!(world.effects.is_empty());
    world.connect(PHONE);
    world.advance_archive();
    world.restore();
    assert_repeat_waits_for(&mut world, PHONE);
}

#[test]
fn returning_store_is_refreshed_once_and_an_idle_session_only_after_half_the_timeout() {
    let mut world = ArchivedWorld::create();
    let get_deactivation_ms = |world: &mut ArchivedWorld| {
        restore::find_next_deactivation_ms(&mut world.log, 7 * DAY_MS as u64).unwrap().unwrap()
    };
    let initial_ms = get_deactivation_ms(&mut world);
    world.advance_time(DAY_MS);
    [LAPTOP, PHONE].into_iter().for_each(|index| world.connect(index));
    assert_eq!(get_deactivation_ms(&mut world), initial_ms + DAY_MS);
    for (day_count, expected_day_count) in [(3, 1), (1, 5)] {
        world.now_ms += day_count * DAY_MS;
        world.send_request(contract::Request::GetOutbox).unwrap();
        assert_eq!(get_deactivation_ms(&mut world), initial_ms + expected_day_count * DAY_MS);
    }
    world.now_ms += DAY_MS;
    world.put_from_cloud("note", "value");
    assert_eq!(get_deactivation_ms(&mut world), initial_ms + 6 * DAY_MS);
}

#[test]
fn holder_whose_guard_was_lost_is_not_awaited_after_its_successor_has_synchronized() {
    let mut world = ArchivedWorld::create();
    world.devices[PHONE].guard = Default::default();
    world.restart_device(PHONE);
    world.activate(PHONE);
    world.restore();
    world.sync_all();
    assert!(world.list_awaited().is_empty());
}

#[test]
fn original_is_activated_again_after_its_copy_has_synchronized_first() {
    let mut world = ArchivedWorld::create();
    let copy = world.copy_device(PHONE);
    world.activate(copy);
    world.submit_and_sync(PHONE, build_payment("first"));
    assert!(world.effects.is_empty());
    world.connect(PHONE);
    world.advance_archive();
    assert_eq!(world.effects.len(), 1);
    assert_committed(&world.submit_and_sync(copy, Action::new("both-are-active", "book")));
    world.restore();
    world.sync(copy);
    assert_repeat_waits_for(&mut world, PHONE);
}
