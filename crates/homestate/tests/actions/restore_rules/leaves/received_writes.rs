//! What a restore has lost, and only a leaf has received.

use super::{super::damaged_stores::try_sync, *};

const FOURTH: usize = 3;

/// The watch subscribes to `rule/`, and the archive is never behind.
fn create_unheld_world() -> ArchivedWorld {
    let mut world = create_archived_world();
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    world
}

fn restore_backup(world: &mut ArchivedWorld, backup: core::memory_log::MemoryLog) {
    world.restore_snapshot(backup);
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
}

/// A leaf's session may end with a wait for another device.
fn run_sessions(world: &mut ArchivedWorld, indexes: &[usize]) {
    for &index in indexes {
        if let Err(error) = try_sync(world, index) {
            assert!(error.to_string().contains("cannot sync until these devices have"), "{error}");
        }
    }
}

/// The cloud service replaces the live versions of `key`.
fn replace_from_cloud(world: &mut World, key: &str, value: Option<&'static str>) {
    let supersedes = world.log.get_item(key).unwrap().get_version_ids().into_iter().collect();
    let basis = CausalContext { supersedes, read_position: world.get_head() };
    let write = PreparedWrite { key: key.into(), value: value.map(Into::into), basis };
    world.send_as_operator(Request::Write(vec![write])).unwrap();
}

/// Known issue, rank 1: A restore without a complete archive loses a put or a delete of the cloud service or of a
/// signed-in member. A leaf that has the only copy drops it.
#[test]
#[should_panic(expected = "rule/seat on device")]
fn known_issue_leaf_does_not_return_the_lost_puts_and_deletes_of_the_cloud_service() {
    let mut world = create_unheld_world();
    ["rule/seat", "rule/meal"].into_iter().for_each(|key| world.put_from_cloud(key, "archived"));
    world.sync_all();
    let backup = world.log.clone();
    put(&world, WATCH, "rule/seat", "watch");
    world.sync(WATCH);
    world.put_from_cloud("note/a", "no store has it");
    ["window", "aisle"].into_iter().for_each(|value| replace_from_cloud(&mut world, "rule/seat", Some(value)));
    replace_from_cloud(&mut world, "rule/meal", None);
    world.put_from_cloud("rule/new", "service");
    world.sync(WATCH);
    restore_backup(&mut world, backup);
    run_sessions(&mut world, &[WATCH, LAPTOP, PHONE, WATCH, LAPTOP, PHONE]);
    assert_eq!(restore::get_awaited_devices(&mut world.log).unwrap(), None);
    assert_everywhere(&world, "rule/seat", &["aisle"]);
    assert_everywhere(&world, "rule/meal", &[]);
    assert_everywhere(&world, "rule/new", &["service"]);
}

#[test]
fn leaf_does_not_return_a_value_of_the_cloud_service_that_another_store_has_seen_replaced() {
    // The other store is a leaf or a full replica, and reports during the hold or after an override.
    for (other, is_overridden) in [(FOURTH, false), (FOURTH, true), (PHONE, false), (PHONE, true)] {
        for overwrite_count in usize::from(other == FOURTH)..=2 {
            let mut world = create_unheld_world();
            world.enroll_store(Some(LeafSubscription::for_prefixes(["rule/"])));
            world.sync_all();
            let backup = world.log.clone();
            world.put_from_cloud("note/a", "outside the subscription");
            world.put_from_cloud("rule/seat", "window");
            world.sync(WATCH);
            let values = &["window", "middle", "aisle"][..=overwrite_count];
            values[1..].iter().for_each(|value| replace_from_cloud(&mut world, "rule/seat", Some(value)));
            world.sync(other);
            restore_backup(&mut world, backup);
            if is_overridden {
                world.send_as_operator(OVERRIDE).unwrap();
            }
            run_sessions(&mut world, &[WATCH, FOURTH, LAPTOP, PHONE].repeat(3));
            for index in [LAPTOP, PHONE, WATCH, FOURTH] {
                let context = format!("device {index}, other {other}, is_overridden {is_overridden}");
                let actual = read_values(&world, index, "rule/seat");
                // The loss of a last value that only a leaf has is the known issue above.
                assert!(
                    actual == values[overwrite_count..] || (other == FOURTH && actual.is_empty()),
                    "{context}: {actual:?}"
                );
            }
        }
    }
}

#[test]
fn outdated_leaf_does_not_return_a_value_of_the_cloud_service_that_another_leaf_has_seen_erased() {
    let mut world = create_unheld_world();
    world.enroll_store(Some(LeafSubscription::for_prefixes(["rule/"])));
    world.sync_all();
    let backup = world.log.clone();
    world.put_from_cloud("rule/seat", "private");
    [WATCH, FOURTH].into_iter().for_each(|index| world.sync(index));
    let erasure = Request::Erasure(core::erasure::Request::Erase { id: 1, prefix: "rule/".into() });
    let erased = core::request::Response::Erasure(core::erasure::Response::Erased);
    while world.send_as_operator(erasure.clone()).unwrap() != erased {}
    world.sync(FOURTH);
    assert_eq!(read_values(&world, FOURTH, "rule/seat"), [""; 0]);
    restore_backup(&mut world, backup);
    world.send_as_operator(OVERRIDE).unwrap();
    run_sessions(&mut world, &[WATCH, FOURTH, LAPTOP, PHONE].repeat(3));
    assert_everywhere(&world, "rule/seat", &[]);
}

/// The restore has lost the enrollment and the payment of a fourth device. The watch knows of it if `informs_watch`.
fn lose_enrollment(subscription: Option<LeafSubscription>, informs_watch: bool) -> ArchivedWorld {
    let mut world = create_unheld_world();
    let backup = world.log.clone();
    assert_eq!(world.enroll_store(subscription), FOURTH);
    world.sync(FOURTH);
    pay(&mut world, FOURTH);
    if informs_watch {
        world.sync(WATCH);
    }
    restore_backup(&mut world, backup);
    run_sessions(&mut world, &[LAPTOP, PHONE, WATCH, WATCH]);
    world
}

#[test]
fn hold_awaits_a_device_that_only_a_leaf_knows_of() {
    for subscription in [None, Some(LeafSubscription::for_prefixes(["rule/"]))] {
        let mut world = lose_enrollment(subscription, true);
        assert_held(&world.submit_and_sync(LAPTOP, build_payment("repeated")), Reason::CloudRestored);
        run_sessions(&mut world, &[FOURTH, WATCH, FOURTH]);
        assert_repeat_is_duplicate(&mut world);
        assert_eq!(restore::get_awaited_devices(&mut world.log).unwrap(), None);
    }
}

/// Known issue, rank 1: A restore without a complete archive loses an enrollment that no other store knows of. That
/// device's idempotency keys are free until it syncs.
#[test]
#[should_panic(expected = "CloudRestored")]
fn known_issue_hold_does_not_await_a_device_that_no_other_store_knows_of() {
    let mut world = lose_enrollment(Some(LeafSubscription::for_prefixes(["rule/"])), false);
    assert_held(&world.submit_and_sync(LAPTOP, build_payment("repeated")), Reason::CloudRestored);
}

#[test]
fn removal_that_only_a_leaf_knows_of_stays_in_effect() {
    let mut world = create_unheld_world();
    let backup = world.log.clone();
    world.change_membership(membership::Request::RemoveDevice { device: get_device_id(PHONE) });
    world.sync(WATCH);
    restore_backup(&mut world, backup);
    world.submit(PHONE, build_payment("after-removal"));
    run_sessions(&mut world, &[PHONE, LAPTOP, WATCH, WATCH]);
    assert!(membership::get_device(&mut world.log, get_device_id(PHONE)).unwrap().unwrap().is_removed());
    assert!(try_sync(&mut world, PHONE).is_err());
    assert_eq!((restore::get_awaited_devices(&mut world.log).unwrap(), world.effects.len()), (None, 0));
}

/// Known issue, rank 1: A restore without a complete archive loses the write of a lost device. A leaf that has the only
/// copy drops it.
#[test]
#[should_panic(expected = "rule/seat on device")]
fn known_issue_leaf_does_not_return_the_write_of_a_lost_device() {
    let mut world = create_unheld_world();
    let backup = world.log.clone();
    put(&world, PHONE, "rule/seat", "aisle");
    [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
    restore_backup(&mut world, backup);
    world.send_as_operator(OVERRIDE).unwrap();
    run_sessions(&mut world, &[LAPTOP, WATCH, LAPTOP]);
    assert_everywhere(&world, "rule/seat", &["aisle"]);
}

/// Known issue, rank 1: A restore without a complete archive loses a leaf's purged delete that no full replica saw. The
/// deleted value returns.
#[test]
#[should_panic(expected = "rule/seat on device")]
fn known_issue_leaf_does_not_return_its_delete_whose_tombstone_was_purged() {
    let mut world = create_unheld_world();
    put(&world, WATCH, "rule/seat", "aisle");
    world.sync_all();
    let backup = world.log.clone();
    world.get_store(WATCH).delete("rule/seat").unwrap();
    world.log.retained_tombstone_count = Some(0);
    world.sync(WATCH);
    (0..2).for_each(|_| world.sync(WATCH));
    assert_eq!(world.get_store(WATCH).get("rule/seat").unwrap().item.versions, [], "the tombstone was not purged");
    restore_backup(&mut world, backup);
    run_sessions(&mut world, &[LAPTOP, PHONE, WATCH, LAPTOP, PHONE]);
    assert_everywhere(&world, "rule/seat", &[]);
}
