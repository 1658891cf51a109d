//! The rules of a cloud restore. Each test is the shortest trace that breaks a promise without its rule.

use homestate::{
    CloseReason, Error, Role, Version,
    action::{Action, Executor, Outcome, Reason},
    core::{
        self, DeviceId,
        contract::{self, ActionId, EffectState},
        item::{Basis, PreparedWrite},
        membership,
        request::{Request, Response},
        restore::{self, ArchiveProgress},
        view::ItemView,
        wire::Message,
    },
};

use crate::{archive::*, world::*};

const OVERRIDE: Request = Request::Restore(restore::Request::OverrideHold);

fn pay(world: &mut ArchivedWorld, index: usize) {
    assert_committed(&world.submit_and_sync(index, build_payment("first")));
    assert_eq!(world.effects.len(), 1);
}

/// The laptop repeats the payment, which is held until the store `index` has reported.
fn assert_repeat_waits_for(world: &mut ArchivedWorld, index: usize) {
    assert_held(&world.submit_and_sync(LAPTOP, build_payment("repeated")), Reason::CloudRestored);
    world.sync(index);
    assert_repeat_is_duplicate(world);
}

fn assert_repeat_is_duplicate(world: &mut ArchivedWorld) {
    assert_refused(&world.submit_and_sync(LAPTOP, build_payment("repeated")), Reason::Duplicate);
    assert_eq!(world.effects.len(), 1);
}

/// Enrolls a third device and archives its enrollment, but no activation.
fn enroll_inactive_device(world: &mut ArchivedWorld) -> usize {
    world.authority.set_archive_progress(ArchiveProgress::Disabled);
    let index = world.enroll_device();
    world.advance_archive();
    index
}

/// The laptop knows that the phone was removed, and the archive does not.
fn lose_removal_of_phone(world: &mut ArchivedWorld) {
    world.start_call(build_removal(PHONE));
    world.sync(LAPTOP);
    world.restore();
}

/// The cloud service submits the payment with a webhook.
fn submit_webhook(world: &mut ArchivedWorld) {
    let action = Action { executor: Executor::Cloud, ..build_payment("webhook") };
    world.send_request(contract::Request::SubmitAction(action)).unwrap();
}

fn start_webhook(world: &mut ArchivedWorld) -> EffectState {
    let id = ActionId::new("webhook", DeviceId::CLOUD);
    match world.send_request(contract::Request::StartAttempt { id, dispatcher: 1, retry_window_ms: None }) {
        Ok(Response::Contract(contract::Response::Effect(state))) => state,
        other => panic!("the authority answered a start with {other:?}"),
    }
}

fn get_webhook_status(world: &mut ArchivedWorld) -> (Option<Reason>, Option<Outcome>) {
    let status = contract::get_action_status(&mut world.log, "webhook", DeviceId::CLOUD).unwrap();
    (status.reason, status.outcome)
}

#[test]
fn webhook_waits_for_the_archive_with_a_visible_reason() {
    let mut world = ArchivedWorld::create();
    submit_webhook(&mut world);
    assert!(matches!(start_webhook(&mut world), EffectState::AwaitingArchive { .. }));
    world.restore();
    world.sync_all();
    submit_webhook(&mut world);
    world.advance_time(60_000);
    assert!(matches!(start_webhook(&mut world), EffectState::AwaitingArchive { .. }));
    assert_eq!(get_webhook_status(&mut world), (Some(Reason::AwaitingArchive), None));
    world.advance_archive();
    assert!(matches!(start_webhook(&mut world), EffectState::Started(_)));
    assert_eq!(get_webhook_status(&mut world), (None, None));
}

#[test]
fn older_cluster_sends_no_webhook_once_its_archive_is_sealed() {
    let mut world = ArchivedWorld::create();
    let mut old_cluster = world.restore();
    world.switch_cluster(&mut old_cluster);
    submit_webhook(&mut world);
    assert!(matches!(start_webhook(&mut world), EffectState::AwaitingArchive { .. }));
    world.advance_time(8 * DAY_MS);
    assert_eq!(start_webhook(&mut world), EffectState::Ended(Some(Outcome::NotRun)));
    world.switch_cluster(&mut old_cluster);
    [LAPTOP, PHONE].into_iter().for_each(|index| world.activate(index));
    pay(&mut world, LAPTOP);
}

/// The start record is lost, and the archive's end has the commit.
fn restore_after_webhook() -> ArchivedWorld {
    let mut world = ArchivedWorld::create();
    submit_webhook(&mut world);
    world.advance_archive();
    assert!(matches!(start_webhook(&mut world), EffectState::Started(_)));
    world.restore();
    world
}

#[test]
fn pending_effect_becomes_unknown() {
    let mut world = restore_after_webhook();
    assert_eq!(get_webhook_status(&mut world), (None, Some(Outcome::Unknown)));
    world.sync_all();
    world.advance_archive();
    assert_eq!(start_webhook(&mut world), EffectState::Ended(None));
}

#[test]
fn end_of_the_archive_has_every_commit_whose_webhook_was_sent() {
    let mut world = restore_after_webhook();
    world.sync_all();
    assert_refused(&world.submit_and_sync(LAPTOP, build_payment("repeated")), Reason::Duplicate);
}

#[test]
fn grant_is_spendable_once_it_is_archived_so_an_override_cannot_repeat_it() {
    let mut world = ArchivedWorld::create();
    world.set_budget(1000, 100);
    world.split_budget([0, 0]);
    world.sync_all();
    world.advance_archive();
    world.split_budget([0, 100]);
    world.sync(PHONE);
    assert_eq!((world.get_share(PHONE), world.get_budget().shares[1].awaiting_archive), (0, 100));

    world.restore();
    world.start_call(OVERRIDE);
    world.split_budget([100, 0]);
    world.activate(LAPTOP);
    assert_eq!(world.get_share(LAPTOP), 0);
    world.connect(LAPTOP);
    world.advance_archive();
    assert_eq!(world.get_share(LAPTOP), 100);

    world.disconnect(LAPTOP);
    world.connect(PHONE);
    for _ in 0..3 {
        world.advance_archive();
        assert_eq!(world.get_share(PHONE), 0);
    }
    assert_eq!(world.get_budget().escrowed, 100, "the phone has released the lost grant");
}

#[test]
fn sync_waits_for_its_grant_until_a_timeout() {
    for is_archive_up in [true, false] {
        let mut world = ArchivedWorld::create();
        world.set_budget(1000, 100);
        world.split_budget([100, 0]);
        world.open_link(LAPTOP);
        world.devices[LAPTOP].link.as_mut().unwrap().exchange.request_sync();
        world.deliver_messages();
        assert!(!world.devices[LAPTOP].link.as_ref().unwrap().is_sync_complete);
        if is_archive_up {
            world.advance_archive()
        } else {
            world.advance_time(5_000)
        }
        world.deliver_messages();
        assert!(world.devices[LAPTOP].link.as_ref().unwrap().is_sync_complete);
        assert_eq!(world.get_share(LAPTOP), if is_archive_up { 100 } else { 0 });
    }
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
fn copy_does_not_report_for_its_original() {
    let mut world = ArchivedWorld::create();
    let copy = world.copy_device(PHONE);
    pay(&mut world, PHONE);
    world.restore();
    world.activate(copy);
    assert_repeat_waits_for(&mut world, PHONE);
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
fn put_note(world: &mut ArchivedWorld) -> Vec<Version> {
    let basis = Basis { supersedes: world.log.get_item("note").unwrap().get_version_ids(), read_position: 0 };
    let write = PreparedWrite { key: "note".into(), value: Some("text".into()), basis };
    let call =
        world.start_call(Request::WriteOnce(contract::WriteId::new("put".into(), &"text").unwrap(), vec![write]));
    let Some(Ok(Response::Written(versions))) = world.poll_call(call) else { panic!("the put failed") };
    versions
}

#[test]
fn put_that_the_service_repeats_during_the_hold_is_stored_once() {
    for is_overwritten in [false, true] {
        let mut world = ArchivedWorld::create();
        world.put_from_cloud("note", "archived");
        world.advance_archive();
        put_note(&mut world);
        world.sync(PHONE);
        let overwrite = is_overwritten.then(|| vec![world.get_store(PHONE).put("note", "later").unwrap()]);
        world.sync(PHONE);
        world.restore();
        let versions = put_note(&mut world);
        world.sync_all();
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
