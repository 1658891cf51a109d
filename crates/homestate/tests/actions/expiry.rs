//! The age of an action includes its time in the device's queue and on the link.

use homestate::action::{Action, ActionId, Executor, Reason};
use homestate_core::{
    contract::{self, EffectState, Request},
    request::{self, Response},
    wire::Message,
};

use crate::world::*;

fn build_action(expires_in_s: u64) -> Action {
    Action { expires_in_s: Some(expires_in_s), executor: Executor::Cloud, ..Action::new("taxi", "book") }
}

fn is_submission(message: &Message) -> bool {
    matches!(message, Message::Request { request: request::Request::Contract(Request::Submit { .. }), .. })
}

/// Runs the phone's open session. The first uploaded message that `is_delayed` accepts takes `delay_ms`.
fn deliver_with_delay(world: &mut World, is_delayed: fn(&Message) -> bool, delay_ms: i64) {
    let mut delay_ms = Some(delay_ms);
    loop {
        let incoming = world.take_cloud_messages(PHONE);
        let TestDevice { store, link: Some(link), .. } = &mut world.devices[PHONE] else { panic!("no link") };
        let (session, has_input) = (link.session, !incoming.is_empty());
        let step = link.exchange.run_step(store, incoming, usize::MAX);
        assert!(step.error.is_none(), "{:?}", step.error);
        if !has_input && step.messages.is_empty() {
            return assert_eq!(delay_ms, None, "no message was delayed");
        }
        for message in step.messages {
            delay_ms.take_if(|_| is_delayed(&message)).into_iter().for_each(|delay_ms| world.advance_time(delay_ms));
            world.authority.receive(session, message);
            world.run_rounds();
        }
    }
}

#[test]
fn delay_of_any_message_counts_against_the_expiry() {
    let delayed_messages: [fn(&Message) -> bool; 3] = [
        |message| matches!(message, Message::Hello(_)),
        |message| matches!(message, Message::Writes(_)),
        is_submission,
    ];
    for (is_delayed, delay_ms) in delayed_messages.into_iter().flat_map(|filter| [(filter, 5_000), (filter, 9_000)]) {
        let mut world = World::create();
        world.get_store(PHONE).put("photo", "bytes").unwrap();
        world.submit(PHONE, build_action(8));
        world.open_link(PHONE);
        deliver_with_delay(&mut world, is_delayed, delay_ms);
        if delay_ms > 8_000 {
            assert_refused(&world.get_status(PHONE, "taxi"), Reason::Expired);
        } else {
            let check = Request::CheckEffect { id: ActionId::new("taxi", get_device_id(PHONE)), retry_window_ms: None };
            let expected = contract::Response::Effect(EffectState::Pending { remaining_ms: 3_000 });
            assert_eq!(world.send_request(check), Ok(Response::Contract(expected)));
        }
    }
}

#[test]
fn action_of_a_connected_device_expires_on_the_link() {
    let mut world = World::create();
    world.connect(PHONE);
    world.get_store(PHONE).submit_action(build_action(8)).unwrap();
    deliver_with_delay(&mut world, is_submission, 9_000);
    assert_refused(&world.get_status(PHONE, "taxi"), Reason::Expired);
}

#[test]
fn time_before_a_reboot_and_time_on_the_link_add_up() {
    for (expires_in_s, expected_reason) in [(8, Some(Reason::Expired)), (11, None)] {
        let mut world = World::create();
        world.submit(PHONE, build_action(expires_in_s));
        world.advance_time(5_000);
        world.reboot_device(PHONE);
        world.open_link(PHONE);
        deliver_with_delay(&mut world, is_submission, 5_000);
        assert_eq!(world.get_status(PHONE, "taxi").reason, expected_reason);
    }
}

#[test]
fn upload_counts_against_an_expiry_that_only_the_gate_knows() {
    let mut world = World::create();
    let policy = serde_json::from_str(r#"{"kinds": {"book": {"expires_in_s": 8}}}"#).unwrap();
    world.send_request(Request::SetPolicy(policy)).unwrap();
    world.get_store(PHONE).put("photo", "bytes").unwrap();
    world.submit(PHONE, Action::new("taxi", "book"));
    world.open_link(PHONE);
    deliver_with_delay(&mut world, |message| matches!(message, Message::Writes(_)), 9_000);
    assert_refused(&world.get_status(PHONE, "taxi"), Reason::Expired);
}

#[test]
fn action_expires_while_its_device_is_off_and_its_wall_clock_stands_still() {
    for is_submitted_in_a_later_boot in [false, true] {
        let mut world = World::create();
        world.advance_time(3 * DAY_MS);
        if is_submitted_in_a_later_boot {
            world.reboot_device(PHONE);
        }
        world.submit(PHONE, build_action(47 * 3600));
        world.submit(PHONE, Action { request_id: "train".into(), ..build_action(49 * 3600) });
        world.advance_time(2 * DAY_MS);
        world.devices[PHONE].clock.0.lock().0 -= 2 * DAY_MS;
        world.reboot_device(PHONE);
        world.sync(PHONE);
        assert_refused(&world.get_status(PHONE, "taxi"), Reason::Expired);
        assert_committed(&world.get_status(PHONE, "train"));
    }
}

#[test]
fn expired_action_without_a_handler_is_refused_although_the_policy_has_raised_the_expiry() {
    let mut world = World::create();
    world.set_policy(r#"{"kinds": {"book": {"expires_in_s": 2}}}"#);
    world.submit(PHONE, Action { executor: Executor::Device, ..Action::new("taxi", "book") });
    world.get_store(PHONE).replace_effect_handler(None);
    world.advance_time(3000);
    world.set_policy(r#"{"kinds": {"book": {"expires_in_s": 86400}}}"#);
    assert_refused(&world.get_status(PHONE, "taxi"), Reason::Expired);
}

#[test]
fn clock_reading_does_not_count_against_the_lifetime_of_a_permit() {
    let mut world = World::create();
    world.connect(PHONE);
    world.get_store(PHONE).submit_action(Action { executor: Executor::Device, ..build_action(3600) }).unwrap();
    for _ in 0..10 {
        let messages = world.take_cloud_messages(PHONE);
        world.advance_time(6_000);
        world.step_device(PHONE, messages);
    }
    assert!(world.run_effects(PHONE));
}

#[test]
fn reading_of_a_lagging_cloud_time_does_not_expire_an_action_after_a_reboot() {
    let mut world = World::create();
    world.sync(PHONE);
    world.advance_time(7 * DAY_MS);
    world.now_ms -= 7 * DAY_MS;
    world.sync(PHONE);
    world.disconnect(PHONE);
    world.now_ms += 7 * DAY_MS;
    world.submit(PHONE, build_action(3600));
    world.reboot_device(PHONE);
    world.sync(PHONE);
    assert_committed(&world.get_status(PHONE, "taxi"));
}

#[test]
fn only_reading_of_a_boot_does_not_date_an_action_if_the_readings_around_it_agree() {
    let mut world = World::create();
    world.sync(PHONE);
    world.advance_time(7 * DAY_MS);
    world.now_ms -= 7 * DAY_MS;
    world.reboot_device(PHONE);
    world.sync(PHONE);
    world.now_ms += 7 * DAY_MS;
    world.submit(PHONE, build_action(3600));
    world.submit(PHONE, Action { request_id: "train".into(), ..build_action(60) });
    world.advance_time(120_000);
    world.reboot_device(PHONE);
    world.sync(PHONE);
    assert_committed(&world.get_status(PHONE, "taxi"));
    assert_refused(&world.get_status(PHONE, "train"), Reason::Expired);
}

#[test]
fn reading_from_before_a_submission_does_not_date_it() {
    let mut world = World::create();
    world.connect(PHONE);
    world.get_store(PHONE).submit_action(Action { request_id: "train".into(), ..build_action(60) }).unwrap();
    world.step_device(PHONE, Vec::new());
    let reading = world.take_cloud_messages(PHONE);
    world.now_ms += DAY_MS;
    world.get_store(PHONE).submit_action(build_action(60)).unwrap();
    world.step_device(PHONE, Vec::new());
    world.step_device(PHONE, reading);
    world.deliver_messages();
    assert_committed(&world.get_status(PHONE, "taxi"));
}
