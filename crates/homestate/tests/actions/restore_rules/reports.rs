//! The hold, the reports that end it, and the generation fence.

mod contested;
mod lost_data;
mod lost_policy;
mod lost_reads;
mod removed_devices;
mod requests;

use super::{
    damaged_stores::{build_value, damage_values, repair_store},
    *,
};

/// Gives every store and the archive a value that has pages of its own.
fn archive_photo(world: &mut ArchivedWorld) {
    world.get_store(LAPTOP).put("photo", ["a", "b", "c", "d", "e", "f", "g"].map(build_value).concat()).unwrap();
    (0..2).for_each(|_| world.sync_all());
    world.advance_archive();
}

/// Synchronizes the store `index`. With `is_repaired`, it first has to repair the value from [`archive_photo`].
fn send_report(world: &mut ArchivedWorld, index: usize, is_repaired: bool) {
    if is_repaired {
        damage_values(world, index, &["d"]);
        repair_store(world, index);
        assert!(world.get_store(index).get_losses().unwrap().is_empty());
    }
    world.sync(index);
}

#[test]
fn refund_of_an_unreported_commit_names_the_hold_and_succeeds_after_the_report() {
    let mut world = ArchivedWorld::create();
    world.set_budget(1000, 0);
    world.advance_archive();
    assert_committed(&world.submit_and_sync(PHONE, build_booking("first", 900)));
    world.restore();
    let refund = contract::Request::Refund { request_id: "first".into(), refund_id: "refund".into(), amount: 400 };
    let error = world.send_request(refund.clone()).unwrap_err();
    assert!(error.to_string().contains("until the hold after a cloud restore ends"), "{error}");
    world.sync_all();
    world.send_request(refund).unwrap();
    assert_eq!(world.get_budget().spent, 500);
}

#[test]
fn commits_are_held_until_every_active_store_has_reported() {
    let mut world = ArchivedWorld::create();
    pay(&mut world, PHONE);
    world.restore();
    assert_eq!(world.list_awaited(), [LAPTOP, PHONE]);
    assert_repeat_waits_for(&mut world, PHONE);
}

#[test]
fn lost_debits_count_against_the_budget() {
    let mut world = ArchivedWorld::create();
    world.set_budget(1000, 0);
    world.advance_archive();
    assert_committed(&world.submit_and_sync(PHONE, build_booking("first", 900)));
    world.restore();
    assert_held(&world.submit_and_sync(LAPTOP, build_booking("second", 900)), Reason::CloudRestored);
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_refused(&world.get_status(LAPTOP, "second"), Reason::OverBudget);
}

#[test]
fn copy_does_not_report_for_its_original() {
    let mut world = ArchivedWorld::create();
    let copy = world.copy_device(PHONE);
    pay(&mut world, PHONE);
    world.restore();
    world.activate(copy);
    assert_repeat_waits_for(&mut world, PHONE);
}

#[test]
fn no_timeout_ends_the_hold() {
    let mut world = ArchivedWorld::create();
    pay(&mut world, PHONE);
    world.restore();
    world.advance_time(400 * DAY_MS);
    world.activate(LAPTOP);
    assert_eq!(world.list_awaited(), [PHONE]);
    // The phone has been deactivated as idle, and a second restore still awaits it.
    world.restore();
    assert_held(&world.submit_and_sync(LAPTOP, build_payment("repeated")), Reason::CloudRestored);
    world.activate(PHONE);
    assert_repeat_is_duplicate(&mut world);
}

#[test]
fn overridden_store_is_not_awaited_again_and_its_late_report_is_charged() {
    let mut world = ArchivedWorld::create();
    world.set_budget(1000, 0);
    world.advance_archive();
    assert_committed(&world.submit_and_sync(PHONE, build_booking("lost", 300)));
    world.restore();
    world.sync(LAPTOP);
    world.start_call(OVERRIDE);
    assert_committed(&world.submit_and_sync(LAPTOP, build_booking("later", 200)));
    world.advance_archive();
    world.restore();
    assert_eq!(world.list_awaited(), [LAPTOP]);
    world.sync(LAPTOP);
    world.activate(PHONE);
    assert_eq!((world.list_awaited(), world.get_budget().spent), (Vec::new(), 500));
}

#[test]
fn store_reports_to_each_generation() {
    let mut world = ArchivedWorld::create();
    world.restore();
    world.sync(LAPTOP);
    world.advance_archive();
    world.restore();
    assert_eq!(world.list_awaited(), [LAPTOP, PHONE]);
    world.sync_all();
    assert!(world.list_awaited().is_empty());
}

#[test]
fn reported_decision_survives_a_second_restore() {
    let mut world = ArchivedWorld::create();
    pay(&mut world, PHONE);
    world.restore();
    world.sync(PHONE);
    world.get_store(PHONE).compact().unwrap();
    world.restore();
    assert_repeat_waits_for(&mut world, PHONE);
}

#[test]
fn store_that_has_reported_rejects_the_older_cluster_and_its_permit() {
    let mut world = ArchivedWorld::create();
    world.connect(PHONE);
    world.get_store(PHONE).submit_action(build_payment("first")).unwrap();
    world.step_device(PHONE, Vec::new());
    let permit = world.take_cloud_messages(PHONE);
    let mut old_link = world.devices[PHONE].link.take().unwrap();
    let mut old_cluster = world.restore();
    world.sync(PHONE);

    let step = old_link.exchange.run_step(world.get_store(PHONE), permit, usize::MAX);
    assert!(matches!(step.error, Some(Error::Closed(CloseReason::StaleGeneration))), "{:?}", step.error);
    assert!(!world.run_effects(PHONE));
    world.switch_cluster(&mut old_cluster);
    assert_eq!(world.send_from_device(PHONE, build_removal(LAPTOP)), (None, Some(CloseReason::StaleGeneration)));
    world.switch_cluster(&mut old_cluster);
    [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_repeat_is_duplicate(&mut world);
}

#[test]
fn writes_are_relayed_but_not_confirmed_during_the_hold() {
    let mut world = ArchivedWorld::new(World::create());
    world.restore();
    world.sync(LAPTOP);
    let version = world.get_store(LAPTOP).put("rule", "no red-eye flights").unwrap();
    let get_confirmation = |world: &ArchivedWorld| {
        let store = world.get_store(LAPTOP);
        let is_summarized = store.get_version_summary().unwrap().confirmed.contains(version);
        (store.is_confirmed(version).unwrap(), is_summarized, store.get_status().unwrap().unsynced_writes)
    };
    // The second session finds the write in the log already.
    for _ in 0..2 {
        world.open_link(LAPTOP);
        world.step_device(LAPTOP, Vec::new());
        let mut replies = world.take_cloud_messages(LAPTOP);
        replies.retain(|message| !matches!(message, Message::Log(_)));
        world.step_device(LAPTOP, replies);
        assert_eq!(get_confirmation(&world), (false, false, 1));
    }
    [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    assert!(!world.get_store(PHONE).get("rule").unwrap().item.is_absent());
    assert_eq!(get_confirmation(&world), (false, false, 1));
    [WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_eq!(get_confirmation(&world), (true, true, 0));
}

/// The cloud service replaces the values of `note`, always with the same request id.
fn send_note(world: &mut ArchivedWorld) -> core::Result<Response> {
    let basis = CausalContext { supersedes: world.log.get_item("note").unwrap().get_version_ids(), read_position: 0 };
    let write = PreparedWrite { key: "note".into(), value: Some("text".into()), basis };
    let call =
        world.start_call(Request::WriteOnce(contract::WriteId::new("put".into(), &"text").unwrap(), vec![write]));
    world.poll_call(call).unwrap()
}

pub(super) fn put_note(world: &mut ArchivedWorld) -> Vec<Version> {
    let Ok(Response::Written(versions)) = send_note(world) else { panic!("the put failed") };
    versions
}

#[test]
fn put_that_the_service_repeats_during_the_hold_is_stored_once() {
    for is_overwritten in [false, true] {
        let mut world = ArchivedWorld::create();
        world.put_from_cloud("note", "archived");
        world.advance_archive();
        let versions = put_note(&mut world);
        world.sync(PHONE);
        let overwrite = is_overwritten.then(|| vec![world.get_store(PHONE).put("note", "later").unwrap()]);
        world.sync(PHONE);
        world.restore();
        let head = world.get_head();
        assert!(matches!(send_note(&mut world), Err(core::Error::Unavailable(_))));
        assert_eq!(world.get_head(), head, "the refused put has changed the log");
        world.put_from_cloud("other", "a put without a request id");
        world.sync(PHONE);
        assert_eq!((put_note(&mut world), world.list_awaited()), (versions.clone(), vec![LAPTOP]));
        world.sync_all();
        assert!(world.list_awaited().is_empty());
        assert_eq!(put_note(&mut world), versions);
        let expected = overwrite.unwrap_or(versions);
        assert_eq!(world.log.get_item("note").unwrap().get_version_ids(), expected);
        assert_eq!(world.get_store(PHONE).get("note").unwrap().item.get_version_ids(), expected);
    }
}

#[test]
fn put_that_the_service_has_repeated_is_stored_once_if_the_original_is_reported_during_a_hold() {
    for is_overwritten in [false, true] {
        let mut world = ArchivedWorld::create();
        world.put_from_cloud("note", "archived");
        world.advance_archive();
        put_note(&mut world);
        world.sync(PHONE);
        let overwrite = is_overwritten.then(|| vec![world.get_store(PHONE).put("note", "later").unwrap()]);
        world.sync(PHONE);
        world.restore();
        world.sync(LAPTOP);
        world.start_call(OVERRIDE);
        let versions = put_note(&mut world);
        world.advance_archive();
        world.restore();
        assert_eq!(put_note(&mut world), versions);
        world.activate(PHONE);
        assert_eq!((put_note(&mut world), world.list_awaited()), (versions.clone(), vec![LAPTOP]));
        world.sync_all();
        assert_eq!(put_note(&mut world), versions);
        let expected = overwrite.unwrap_or(versions);
        assert_eq!(world.log.get_item("note").unwrap().get_version_ids(), expected);
        assert_eq!(world.get_store(PHONE).get("note").unwrap().item.get_version_ids(), expected);
    }
}

#[test]
fn put_that_the_service_repeats_after_an_override_is_stored_once() {
    for is_overwritten in [false, true] {
        let mut world = ArchivedWorld::create();
        world.put_from_cloud("note", "archived");
        world.advance_archive();
        put_note(&mut world);
        world.sync(PHONE);
        let overwrite = is_overwritten.then(|| vec![world.get_store(PHONE).put("note", "later").unwrap()]);
        world.sync(PHONE);
        world.restore();
        world.start_call(OVERRIDE);
        let versions = put_note(&mut world);
        [LAPTOP, PHONE].into_iter().for_each(|index| world.activate(index));
        assert_eq!(put_note(&mut world), versions);
        let expected = overwrite.unwrap_or(versions);
        assert_eq!(world.log.get_item("note").unwrap().get_version_ids(), expected);
        assert_eq!(world.get_store(PHONE).get("note").unwrap().item.get_version_ids(), expected);
    }
}

#[test]
fn restore_from_a_snapshot_awaits_the_devices_that_reports_reveal() {
    let mut world = World::create_with_devices(2);
    let backup = world.log.clone();
    let watch = world.enroll_device();
    world.sync(PHONE);
    assert_committed(&world.submit_and_sync(watch, build_payment("first")));
    world.restore_snapshot(backup);
    world.sync(PHONE);
    assert_held(&world.submit_and_sync(LAPTOP, build_payment("repeated")), Reason::CloudRestored);
    [watch, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_refused(&world.get_status(LAPTOP, "repeated"), Reason::Duplicate);

    let later = world.enroll_device();
    assert_eq!(restore::get_awaited_devices(&mut world.log).unwrap(), None, "device {later} has nothing to report");
    assert_committed(&world.submit_and_sync(LAPTOP, Action::new("trip", "book")));
}
