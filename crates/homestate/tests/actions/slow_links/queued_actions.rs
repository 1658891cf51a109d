//! Actions that wait on their device behind an upload, or whose own upload is slow.

use homestate::action::{ActionGroup, ActionWrite, Executor, OnUnavailable, Outcome};

use super::*;

mod send_deadlines;

/// Longer than a permit's lifetime.
const UPLOAD_DURATION_MS: i64 = 20_000;

/// Saves 4 MB on the phone, which take several round trips.
fn save_backlog(world: &World) {
    let first_index = world.get_store(PHONE).list("photo/").unwrap().items.len() as u64;
    let (mut random, mut value) = (StdRng::seed_from_u64(first_index), vec![0; 100_000]);
    for index in first_index..first_index + 40 {
        random.fill_bytes(&mut value);
        world.get_store(PHONE).put(&format!("photo/{index}"), &value).unwrap();
    }
}

/// Leaves `action` in the queue of the phone's session, behind a backlog. Its idempotency key keeps it from overtaking.
fn queue_action(world: &mut World, action: Action, is_live: bool) {
    let action = Action { idempotency_key: Some("trip".into()), ..action };
    if is_live {
        world.connect(PHONE);
    }
    save_backlog(world);
    world.get_store(PHONE).submit_action(action).unwrap();
    if !is_live {
        world.open_link(PHONE);
    }
    run_round_trips(world, PHONE, 2);
    assert_held(&world.get_status(PHONE, "trip"), Reason::NeedsGate);
}

#[test]
fn action_that_is_cancelled_behind_an_upload_does_not_commit() {
    for (is_live, expires_in_s) in [(false, None), (true, None), (false, Some(600)), (true, Some(600))] {
        let mut world = World::create();
        queue_action(
            &mut world,
            Action { executor: Executor::Cloud, expires_in_s, ..Action::new("trip", "book") },
            is_live,
        );
        world.get_store(PHONE).cancel_action("trip").unwrap();
        world.deliver_messages();
        world.sync(LAPTOP);
        [PHONE, LAPTOP]
            .into_iter()
            .for_each(|index| assert_refused(&world.get_status(index, "trip"), Reason::Cancelled));
    }
}

#[test]
fn queued_action_follows_a_later_write_under_its_reads() {
    let mut world = World::create();
    let reads = vec![world.get_store(PHONE).list("rule/").unwrap().token];
    queue_action(&mut world, Action { reads, ..Action::new("trip", "book") }, true);
    save_backlog(&world);
    world.get_store(PHONE).put("rule/red-eye", "never").unwrap();
    world.deliver_messages();
    assert_refused(&world.get_status(PHONE, "trip"), Reason::StaleRead);
}

#[test]
fn queued_action_follows_a_later_delete_of_its_grant() {
    let mut world = World::create();
    world.set_policy(r#"{"kinds": {"book": {"grant": "grant/travel"}}}"#);
    world.get_store(PHONE).put("grant/travel", "yes").unwrap();
    queue_action(&mut world, Action::new("trip", "book"), true);
    save_backlog(&world);
    world.get_store(PHONE).delete("grant/travel").unwrap();
    world.deliver_messages();
    assert_refused(&world.get_status(PHONE, "trip"), Reason::NoGrant);
}

#[test]
fn queued_action_precedes_later_writes_of_other_keys() {
    let mut world = World::create();
    let reads = vec![world.get_store(PHONE).list("rule/").unwrap().token];
    queue_action(&mut world, Action { reads, ..Action::new("trip", "book") }, true);
    (0..2).for_each(|_| save_backlog(&world));
    while world.get_status(PHONE, "trip").reason == Some(Reason::NeedsGate) {
        run_round_trips(&mut world, PHONE, 1);
    }
    assert_committed(&world.get_status(PHONE, "trip"));
    assert!(world.get_store(PHONE).get_status().unwrap().unsynced_writes > 0);
}

#[test]
fn action_that_must_not_be_held_is_refused_while_an_upload_waits() {
    let mut world = World::create();
    let build_action = |request_id| Action { on_unavailable: OnUnavailable::Refuse, ..Action::new(request_id, "book") };
    save_backlog(&world);
    world.open_link(PHONE);
    run_round_trips(&mut world, PHONE, 2);
    assert_refused(&world.get_store(PHONE).submit_action(build_action("early")).unwrap(), Reason::Unavailable);
    world.deliver_messages();
    world.get_store(PHONE).put("note", "small").unwrap();
    assert_committed(&world.submit(PHONE, build_action("late")));
}

#[test]
fn action_that_must_not_be_held_is_refused_behind_one_large_batch() {
    let mut world = World::create();
    let build_action = |request_id| Action { on_unavailable: OnUnavailable::Refuse, ..Action::new(request_id, "book") };
    world.connect(PHONE);
    let mut value = vec![0; 500_000];
    StdRng::seed_from_u64(0).fill_bytes(&mut value);
    let TestDevice { store, link: Some(link), .. } = &mut world.devices[PHONE] else { panic!("no link") };
    store.put("photo", &value).unwrap();
    let (step, session) = (link.exchange.run_step(store, Vec::new(), usize::MAX), link.session);
    assert_refused(&store.submit_action(build_action("early")).unwrap(), Reason::Unavailable);
    step.messages.into_iter().for_each(|message| world.authority.receive(session, message));
    world.deliver_messages();
    assert_committed(&world.submit(PHONE, build_action("late")));
}

#[test]
fn action_that_must_not_be_held_follows_an_upload_that_recent_throughput_covers() {
    for (latency_ms, byte_count, is_accepted) in
        [(400, 300_000, true), (400, 900_000, false), (UPLOAD_DURATION_MS, 300_000, false)]
    {
        let (mut world, mut random) = (World::create(), StdRng::seed_from_u64(0));
        let mut send_value = |world: &mut World, byte_count| {
            let mut value = vec![0; byte_count];
            random.fill_bytes(&mut value);
            world.get_store(PHONE).put("frame", &value).unwrap();
            world.step_device(PHONE, Vec::new());
        };
        world.connect(PHONE);
        send_value(&mut world, 300_000);
        world.advance_time(latency_ms);
        world.deliver_messages();
        send_value(&mut world, byte_count);
        let action = Action { on_unavailable: OnUnavailable::Refuse, ..Action::new("door", "book") };
        let status = world.submit(PHONE, action);
        if is_accepted {
            assert_committed(&status);
        } else {
            assert_refused(&status, Reason::Unavailable);
        }
    }
}

fn generate_value(seed: u64, byte_count: usize) -> Vec<u8> {
    let mut value = vec![0; byte_count];
    StdRng::seed_from_u64(seed).fill_bytes(&mut value);
    value
}

/// Saves a value on the phone and sends it, without receiving the acknowledgement.
fn send_frame(world: &mut World, index: u64, byte_count: usize) {
    world.get_store(PHONE).put(&format!("frame/{index}"), generate_value(index, byte_count)).unwrap();
    world.step_device(PHONE, Vec::new());
}

fn build_immediate_action(request_id: &str) -> Action {
    Action { on_unavailable: OnUnavailable::Refuse, executor: Executor::Device, ..Action::new(request_id, "book") }
}

/// Each occupies the phone's link in a way that a submission cannot foresee.
const LINK_LOADS: [fn(&mut World); 3] = [
    |world| {
        send_frame(world, 0, 300_000);
        world.deliver_messages();
        send_frame(world, 1, 300_000);
    },
    |world| {
        let writes = vec![ActionWrite { key: "album".to_owned(), value: Some(generate_value(0, 300_000).into()) }];
        world.get_store(PHONE).submit_action(Action { writes, ..Action::new("album", "save") }).unwrap();
        world.step_device(PHONE, Vec::new());
        run_round_trips(world, PHONE, 1);
    },
    |world| save_backlog(world),
];

fn submit_behind_load(load_link: fn(&mut World)) -> World {
    let mut world = World::create();
    world.connect(PHONE);
    load_link(&mut world);
    assert_held(&world.get_store(PHONE).submit_action(build_immediate_action("door")).unwrap(), Reason::NeedsGate);
    world.step_device(PHONE, Vec::new());
    world
}

#[test]
fn action_that_must_not_be_held_is_refused_unless_it_leaves_in_time() {
    for (load_link, delay_ms) in LINK_LOADS.into_iter().flat_map(|load_link| [(load_link, 4900), (load_link, 5000)]) {
        let mut world = submit_behind_load(load_link);
        world.get_store(PHONE).submit_action(Action::new("later", "book")).unwrap();
        world.advance_time(delay_ms);
        world.step_device(PHONE, Vec::new());
        let is_refused = delay_ms == 5000;
        assert_eq!(world.get_status(PHONE, "door").reason == Some(Reason::Unavailable), is_refused);
        world.deliver_messages();
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        for index in [PHONE, LAPTOP] {
            assert_eq!(world.get_status(index, "door").reason, is_refused.then_some(Reason::Unavailable));
            assert_committed(&world.get_status(index, "later"));
        }
        assert_eq!(world.effects.is_empty(), is_refused);
    }
}

#[test]
fn action_that_must_not_be_held_is_refused_after_a_disconnect_only_if_it_has_not_left() {
    for (load_link, expected) in [(LINK_LOADS[0], Some(Reason::Unavailable)), (|_| {}, None)] {
        let mut world = submit_behind_load(load_link);
        world.run_rounds();
        world.disconnect(PHONE);
        world.advance_time(UPLOAD_DURATION_MS);
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert_eq!([PHONE, LAPTOP].map(|index| world.get_status(index, "door").reason), [expected; 2]);
    }
}

#[test]
fn action_that_has_not_left_at_a_disconnect_stays_refused_after_a_restart() {
    for (load_link, expected) in [(LINK_LOADS[1], Some(Reason::Unavailable)), (|_| {}, None)] {
        let mut world = submit_behind_load(load_link);
        world.get_store(PHONE).refuse_unsent_actions();
        assert_held(&world.get_status(PHONE, "door"), Reason::NeedsGate);
        world.disconnect(PHONE);
        world.get_store(PHONE).refuse_unsent_actions();
        world.restart_device(PHONE);
        world.sync(PHONE);
        assert_eq!(world.get_status(PHONE, "door").reason, expected);
    }
}

#[test]
fn sync_completes_after_the_refusal_of_an_action_that_its_hello_announced() {
    let mut world = submit_behind_load(LINK_LOADS[2]);
    world.put_from_cloud("note", "new");
    world.open_link(PHONE);
    run_round_trips(&mut world, PHONE, 1);
    world.advance_time(5000);
    world.deliver_messages();
    assert_refused(&world.get_status(PHONE, "door"), Reason::Unavailable);
    assert_eq!(world.get_store(PHONE).list("note").unwrap().items.len(), 1);
}

#[test]
fn backup_does_not_send_an_action_that_was_refused_in_the_queue() {
    let mut world = submit_behind_load(LINK_LOADS[0]);
    let backup = world.take_backup(PHONE);
    world.advance_time(5000);
    world.step_device(PHONE, Vec::new());
    assert_refused(&world.get_status(PHONE, "door"), Reason::Unavailable);
    world.reopen_device(PHONE, Some(&backup));
    world.sync(PHONE);
    assert_eq!(world.get_status(PHONE, "door").state, homestate::action::ActionState::Refused);
}

#[test]
fn actions_that_must_not_be_held_commit_during_a_steady_upload() {
    for round_trip_ms in [400, 3500] {
        let mut world = World::create();
        world.round_trip = std::time::Duration::from_millis(round_trip_ms);
        world.connect(PHONE);
        let request_ids = Vec::from_iter((0..20).map(|index| format!("door-{index}")));
        for index in 0..6 {
            send_frame(&mut world, 2 * index, 200_000);
            for request_id in request_ids.iter().filter(|_| index == 3) {
                world.get_store(PHONE).submit_action(build_immediate_action(request_id)).unwrap();
            }
            world.step_device(PHONE, Vec::new());
            send_frame(&mut world, 2 * index + 1, 200_000);
            world.advance_time(round_trip_ms as i64);
            run_round_trips(&mut world, PHONE, 1);
        }
        request_ids.iter().for_each(|request_id| assert_committed(&world.get_status(PHONE, request_id)));
    }
}

#[test]
fn large_actions_that_must_not_be_held_share_round_trips() {
    let mut world = World::create();
    world.connect(PHONE);
    let request_ids = Vec::from_iter((0..60).map(|index| format!("letter-{index}")));
    for request_id in &request_ids {
        let writes = vec![ActionWrite { key: request_id.clone(), value: Some("x".repeat(140_000).into()) }];
        world.get_store(PHONE).submit_action(Action { writes, ..build_immediate_action(request_id) }).unwrap();
    }
    for _ in 0..12 {
        run_round_trips(&mut world, PHONE, 1);
        world.advance_time(600);
    }
    request_ids.iter().for_each(|request_id| assert_committed(&world.get_status(PHONE, request_id)));
}

fn submit_large_effect(world: &World, request_id: &str) {
    let writes = vec![ActionWrite { key: format!("sent/{request_id}"), value: Some("x".repeat(100_000).into()) }];
    let action = Action { executor: Executor::Device, writes, ..Action::new(request_id, "send") };
    world.get_store(PHONE).submit_action(action).unwrap();
}

/// Runs round trips in which each large message of the phone takes `upload_ms`, and the answers take `download_ms`.
/// Returns the number of large messages.
fn run_slow_round_trips(world: &mut World, upload_ms: i64, download_ms: i64) -> usize {
    let (mut incoming, mut large_count) = (Vec::new(), 0);
    for _ in 0..12 {
        let TestDevice { store, link: Some(link), .. } = &mut world.devices[PHONE] else { panic!("no link") };
        let (step, session) = (link.exchange.run_step(store, std::mem::take(&mut incoming), usize::MAX), link.session);
        assert!(step.error.is_none(), "{:?}", step.error);
        world.run_effects(PHONE);
        for message in step.messages {
            let is_large = postcard::to_stdvec(&message).unwrap().len() > 50_000;
            large_count += usize::from(is_large);
            world.advance_time(if is_large { upload_ms } else { 10 });
            world.authority.receive(session, message);
            incoming.extend(world.take_cloud_messages(PHONE));
        }
        world.advance_time(download_ms);
    }
    large_count
}

#[test]
fn effects_start_although_each_upload_outlasts_a_permit() {
    for (request_ids, expected_upload_count) in [(&["first"][..], 1), (&["first", "second", "third"], 5)] {
        let mut world = World::create();
        world.connect(PHONE);
        request_ids.iter().for_each(|request_id| submit_large_effect(&world, request_id));
        assert_eq!(run_slow_round_trips(&mut world, UPLOAD_DURATION_MS, 10), expected_upload_count);
        assert_eq!(world.effects.len(), request_ids.len());
        assert!(request_ids.iter().all(|id| world.get_status(PHONE, id).outcome == Some(Outcome::Succeeded)));
    }
}

#[test]
fn permit_whose_reply_is_late_starts_no_effect() {
    let mut world = World::create();
    world.connect(PHONE);
    submit_large_effect(&world, "first");
    run_slow_round_trips(&mut world, 10, UPLOAD_DURATION_MS);
    assert_committed(&world.get_status(PHONE, "first"));
    assert!(world.effects.is_empty());
}

const GROUP: [&str; 3] = ["flight", "hotel", "taxi"];

fn build_group() -> ActionGroup {
    let actions = GROUP.map(|request_id| Action { executor: Executor::Cloud, ..Action::new(request_id, "book") });
    ActionGroup { group_id: "trip".into(), actions: actions.into() }
}

#[track_caller]
fn assert_group_is_refused(world: &World, fault_id: &str, reason: Reason) {
    for request_id in GROUP {
        let expected_reason = if request_id == fault_id { reason } else { Reason::GroupFailed };
        assert_refused(&world.get_status(PHONE, request_id), expected_reason);
    }
}

#[test]
fn cancellation_of_any_action_of_a_queued_group_refuses_the_group() {
    for (request_id, is_live) in GROUP.into_iter().flat_map(|request_id| [(request_id, true), (request_id, false)]) {
        let mut world = World::create();
        if is_live {
            world.connect(PHONE);
        }
        save_backlog(&world);
        world.get_store(PHONE).submit_group(build_group()).unwrap();
        if !is_live {
            world.open_link(PHONE);
        }
        run_round_trips(&mut world, PHONE, 2);
        world.get_store(PHONE).cancel_action(request_id).unwrap();
        world.deliver_messages();
        assert_group_is_refused(&world, request_id, Reason::Cancelled);
    }
}

#[test]
fn time_on_the_link_counts_against_the_expiry_of_each_action_of_a_group() {
    for (index, request_id) in GROUP.into_iter().enumerate() {
        let (mut world, mut group) = (World::create(), build_group());
        group.actions[index].expires_in_s = Some(2);
        world.connect(PHONE);
        world.get_store(PHONE).submit_group(group).unwrap();
        stall_submission(&mut world, 8000);
        assert_group_is_refused(&world, request_id, Reason::Expired);
    }
}

/// Exchanges the phone's messages, and delays its submission on the link by `delay_ms`.
fn stall_submission(world: &mut World, delay_ms: i64) {
    use homestate_core::{contract, request::Request};
    for _ in 0..4 {
        let incoming = world.take_cloud_messages(PHONE);
        let TestDevice { store, link: Some(link), .. } = &mut world.devices[PHONE] else { panic!("no link") };
        let (session, messages) = (link.session, link.exchange.run_step(store, incoming, usize::MAX).messages);
        for message in messages {
            if matches!(message.get_request(), Some((Request::Contract(contract::Request::Submit { .. }), _))) {
                world.advance_time(delay_ms);
            }
            world.authority.receive(session, message);
        }
    }
    world.deliver_messages();
}

#[test]
fn audit_has_the_time_of_the_submission_of_an_action_that_was_queued() {
    for (expires_in_s, has_handler) in [(600, true), (5, true), (5, false)] {
        let mut world = World::create();
        let (submitted_at_ms, expires_in_s) = (world.now_ms, Some(expires_in_s));
        if !has_handler {
            world.get_store(PHONE).replace_effect_handler(None);
        }
        world.submit(PHONE, Action { expires_in_s, executor: Executor::Device, ..Action::new("trip", "book") });
        world.advance_time(8000);
        world.sync_all();
        assert_eq!(world.get_store(WATCH).audit_action("trip").unwrap().submitted_at_ms, Some(submitted_at_ms));
    }
}

#[test]
fn audit_of_an_action_that_is_cancelled_behind_an_upload_has_its_reads_and_payload() {
    let mut world = World::create();
    let (reads, payload) = (vec![world.get_store(PHONE).get("rule").unwrap().token], Some("17".parse().unwrap()));
    queue_action(&mut world, Action { reads, payload: payload.clone(), ..Action::new("trip", "book") }, true);
    world.get_store(PHONE).cancel_action("trip").unwrap();
    world.deliver_messages();
    let audit = world.get_store(PHONE).audit_action("trip").unwrap();
    assert_eq!((audit.payload, audit.reads.len()), (payload, 1));
}
