//! Enrollments, removals, and an owner whose removal the restore lost.

use super::*;

/// The laptop knows that the phone was removed, and the archive does not.
fn lose_removal_of_phone(world: &mut ArchivedWorld) {
    world.start_call(build_removal(PHONE));
    world.sync(LAPTOP);
    world.restore();
}

#[test]
fn removal_applies_at_once_and_succeeds_once_it_is_archived() {
    let mut world = ArchivedWorld::create();
    let call = world.start_call(build_removal(PHONE));
    assert_eq!(world.send_from_device(PHONE, build_removal(LAPTOP)), (None, Some(CloseReason::DeviceRemoved)));
    assert_eq!(world.poll_call(call), None);
    assert_eq!(world.send_from_device(LAPTOP, build_removal(PHONE)), (None, None), "a repeated removal waits too");
    world.advance_archive();
    assert!(matches!(world.poll_call(call), Some(Ok(_))));
    world.restore();
    assert_eq!(world.send_from_device(PHONE, build_removal(LAPTOP)), (None, Some(CloseReason::DeviceRemoved)));
    assert_eq!(world.list_awaited(), [LAPTOP]);
}

#[test]
fn enrollment_succeeds_once_it_is_archived() {
    let mut world = ArchivedWorld::create();
    let (secret_hash, member) = ([9; 32], "kim".to_owned());
    world.change_membership(membership::Request::CreateInvite {
        secret_hash,
        member,
        role: Role::Member,
        lifetime_ms: 1,
    });
    let (device, name) = (get_device_id(9), "tablet".to_owned());
    let enrollment = membership::Request::Enroll { secret_hash, device, name, key_hash: secret_hash };
    let call = world.start_call(Request::Membership(enrollment));
    assert_eq!(world.poll_call(call), None);
    world.advance_archive();
    assert!(matches!(world.poll_call(call), Some(Ok(_))));
}

#[test]
fn reported_removal_ends_the_wait_for_the_removed_device() {
    let mut world = ArchivedWorld::create();
    lose_removal_of_phone(&mut world);
    pay(&mut world, LAPTOP);
}

#[test]
fn reported_removal_brings_the_commits_that_preceded_it() {
    let mut world = ArchivedWorld::create();
    pay(&mut world, PHONE);
    lose_removal_of_phone(&mut world);
    assert_repeat_is_duplicate(&mut world);
}

#[test]
fn owner_whose_removal_was_lost_changes_neither_membership_nor_policy() {
    let mut world = ArchivedWorld::create();
    lose_removal_of_phone(&mut world);
    let (secret_hash, member) = ([9; 32], "thief".to_owned());
    let invite = membership::Request::CreateInvite { secret_hash, member, role: Role::Owner, lifetime_ms: DAY_MS };
    let policy = contract::Request::SetPolicy(Default::default());
    for request in [build_removal(LAPTOP), Request::Membership(invite), Request::Contract(policy)] {
        let (response, _) = world.send_from_device(PHONE, request);
        assert!(matches!(response, Some(Err(core::Error::PermissionDenied(_)))), "{response:?}");
    }
    assert_held(&world.submit_and_sync(PHONE, build_payment("stolen")), Reason::CloudRestored);
    pay(&mut world, LAPTOP);
    assert_refused(&world.get_status(LAPTOP, "stolen"), Reason::Cancelled);
    assert_eq!(world.send_from_device(PHONE, build_removal(LAPTOP)), (None, Some(CloseReason::DeviceRemoved)));
}

#[test]
fn grant_by_an_owner_whose_removal_was_lost_is_flagged_when_the_removal_is_reported() {
    let mut world = ArchivedWorld::create();
    world.get_store(PHONE).put("grant/groceries", "before the removal").unwrap();
    world.sync(PHONE);
    lose_removal_of_phone(&mut world);
    world.get_store(PHONE).put("grant/travel", "after the removal").unwrap();
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    let is_flagged = |key| world.get_store(LAPTOP).get(key).unwrap().item.is_conflict();
    assert_eq!((is_flagged("grant/groceries"), is_flagged("grant/travel")), (false, true));
}

#[test]
fn only_the_operator_overrides_the_hold() {
    let mut world = ArchivedWorld::create();
    lose_removal_of_phone(&mut world);
    let (response, _) = world.send_from_device(PHONE, OVERRIDE);
    assert!(matches!(response, Some(Err(core::Error::PermissionDenied(_)))), "{response:?}");
    assert_eq!(world.list_awaited(), [LAPTOP]);
    world.start_call(OVERRIDE);
    assert!(world.list_awaited().is_empty());
}
