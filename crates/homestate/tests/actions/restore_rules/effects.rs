//! Webhooks and grants wait for the archive.

mod gaps;

use super::*;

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
fn grants_are_held_until_every_active_store_has_reported() {
    let mut world = ArchivedWorld::create();
    world.set_budget(1000, 100);
    world.split_budget([100, 0]);
    world.activate(LAPTOP);
    assert_committed(&world.submit_and_sync(PHONE, build_booking("lost", 850)));
    world.restore();
    assert_committed(&world.submit(LAPTOP, build_purchase("offline", 100)));
    world.connect(LAPTOP);
    (0..3).for_each(|_| world.advance_archive());
    assert_eq!(world.get_share(LAPTOP), 0);
    world.sync(PHONE);
    (0..3).for_each(|_| world.advance_archive());
    assert_eq!(world.get_share(LAPTOP), 50);
}
