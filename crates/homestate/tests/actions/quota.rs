//! The quota on what is not a user put: records, payloads, results, receipts, invites and a restore's uploads.

use homestate::{
    CloseReason,
    action::{Action, ActionState, ActionWrite, Executor, JsonText, Outcome, Report},
};
use homestate_authority::{Round, SYSTEM_ALLOWANCE_BYTES};
use homestate_core::{
    Error,
    contract::{self, WriteId},
    item::{CausalContext, PreparedWrite},
    log::{HouseholdLog, LogSource},
    request::Request,
    view::ItemView,
    wire::Message,
};

use crate::world::*;

const QUOTA_BYTES: u64 = 1 << 20;

fn create_world(device_count: usize) -> World {
    let mut world = World::create_with_devices(device_count);
    world.send_as_operator(Request::SetQuota { quota_bytes: QUOTA_BYTES }).unwrap();
    world.sync_all();
    world
}

fn build_json(byte_count: usize) -> Option<JsonText> {
    Some(format!("\"{}\"", "x".repeat(byte_count)).parse().unwrap())
}

fn build_report() -> Report {
    Report { result: build_json(16_000), ..Outcome::Succeeded.into() }
}

fn build_delete(world: &mut World, key: &str) -> PreparedWrite {
    let supersedes = world.log.get_item(key).unwrap().get_version_ids();
    PreparedWrite { key: key.into(), value: None, basis: CausalContext { supersedes, read_position: 0 } }
}

fn get_usage_ratio(world: &mut World) -> f64 {
    world.log.count_live_bytes(0).unwrap() as f64 / QUOTA_BYTES as f64
}

/// Sends requests until one is refused, and returns their number.
fn send_until_refused(world: &mut World, build_request: impl Fn(&mut World, usize) -> Request) -> usize {
    for index in 0..40_000 {
        let request = build_request(world, index);
        match world.send_as_operator(request) {
            Err(Error::QuotaExceeded(_)) => return index,
            result => drop(result.unwrap()),
        }
    }
    panic!("no request was refused at {} times the quota", get_usage_ratio(world))
}

fn build_submission(action: Action) -> Request {
    Request::Contract(contract::Request::SubmitAction(action))
}

/// Returns whether the cloud took the whole upload.
fn try_sync(world: &mut World, index: usize) -> bool {
    world.open_link(index);
    let mut incoming = Vec::new();
    for _ in 0..100 {
        let device = &mut world.devices[index];
        let link = device.link.as_mut().unwrap();
        let step = link.exchange.run_step(&device.store, incoming, usize::MAX);
        step.messages.into_iter().for_each(|message| world.authority.receive(link.session, message));
        if let Some(error) = step.error {
            assert!(matches!(error, homestate::Error::Closed(CloseReason::Failed(Error::QuotaExceeded(_)))), "{error}");
            world.disconnect(index);
            return false;
        }
        incoming = world.take_cloud_messages(index);
    }
    world.disconnect(index);
    true
}

#[test]
fn no_request_grows_a_household_without_bound_and_a_delete_reopens_the_gate() {
    let build_requests: [fn(&mut World, usize) -> Request; 4] = [
        |_, index| {
            let action = Action::new(format!("webhook-{index}"), "book");
            build_submission(Action { executor: Executor::Cloud, payload: build_json(100_000), ..action })
        },
        |world, index| {
            let request_id = format!("reported-{index}");
            _ = world.send_as_operator(build_submission(Action::new(&request_id, "book")));
            Request::Contract(contract::Request::Report {
                request_id,
                report: build_report(),
                on_unread: Default::default(),
            })
        },
        |world, index| Request::Write(vec![build_delete(world, &format!("{index:01000}"))]),
        |world, index| {
            Request::WriteOnce(WriteId::new(index.to_string(), &()).unwrap(), vec![build_delete(world, "absent")])
        },
    ];
    for build_request in build_requests {
        let mut world = create_world(2);
        world.get_store(LAPTOP).put("video", vec![0; 1_000_000]).unwrap();
        world.sync_all();
        let first = world.submit_and_sync(PHONE, Action::new("first", "book"));
        send_until_refused(&mut world, build_request);
        send_until_refused(&mut world, |_, index| build_submission(Action::new(format!("{index:0200}"), "book")));
        let ratio = get_usage_ratio(&mut world);
        assert!((2.1..2.13).contains(&ratio), "{ratio}");

        let held = Action::new("n".repeat(256), "book");
        assert_eq!(world.submit_and_sync(PHONE, held.clone()).state, ActionState::Held);
        assert_eq!(world.submit_and_sync(PHONE, Action::new("first", "book")), first);
        world.get_store(LAPTOP).delete("video").unwrap();
        world.sync(LAPTOP);
        assert_committed(&world.submit_and_sync(PHONE, held));
    }
}

#[test]
fn records_of_offline_devices_wait_past_the_limit_and_none_is_lost() {
    let mut world = create_world(2);
    let mut action_count = 0;
    for index in [LAPTOP, PHONE] {
        let store = world.get_store(index);
        let submit_timer = |number: usize| {
            let request_id = store.submit_action(Action::new(format!("{index}-{number}"), "timer"))?.request_id;
            store.report_outcome(&request_id, build_report())
        };
        let error = (0..200).find_map(|number| submit_timer(number).err()).expect("the device refuses");
        assert!(matches!(error, homestate::Error::Core(Error::QuotaExceeded(_))), "{error}");
        action_count += store.list_actions().unwrap().len();
    }
    assert_eq!([LAPTOP, PHONE].map(|index| try_sync(&mut world, index)), [true, false]);
    assert!(get_usage_ratio(&mut world) <= 2.25);
    world.send_as_operator(Request::SetQuota { quota_bytes: 3 * QUOTA_BYTES }).unwrap();
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_eq!(world.get_store(LAPTOP).list_actions().unwrap().len(), action_count);
}

#[test]
fn writes_of_a_report_count_against_the_quota() {
    let mut world = create_world(1);
    world.get_store(LAPTOP).put("video", vec![0; 1_000_000]).unwrap();
    world.submit(LAPTOP, Action::new("timer", "timer"));
    let writes = vec![ActionWrite { key: "photo".into(), value: Some(vec![0; 100_000].into()) }];
    let error = world.get_store(LAPTOP).report_outcome("timer", Report { writes, ..Outcome::Succeeded.into() });
    assert!(matches!(error, Err(homestate::Error::Core(Error::QuotaExceeded(_)))), "{error:?}");
}

#[test]
fn uploads_after_a_restore_wait_past_the_limit_and_none_is_lost() {
    // The devices' writes are pending, or each store has to upload all of them again.
    for is_rewound in [false, true] {
        let mut world = create_world(6);
        let backup = world.log.clone();
        for index in 0..6 {
            let store = world.get_store(index);
            let value: Vec<u8> = (0..125_000).flat_map(|_| store.get_random().generate_u64().to_le_bytes()).collect();
            store.put(&format!("video/{index}"), value).unwrap();
        }
        let raise_quota = |world: &mut World| {
            world.send_as_operator(Request::SetQuota { quota_bytes: 4 * QUOTA_BYTES }).unwrap();
            (0..2).for_each(|_| world.sync_all());
        };
        if is_rewound {
            raise_quota(&mut world);
        }
        world.restore_snapshot(backup);
        let synced_count = (0..6).filter(|index| try_sync(&mut world, *index)).count();
        assert_eq!(synced_count, if is_rewound { 0 } else { 2 });
        assert!(get_usage_ratio(&mut world) <= if is_rewound { 5.0 } else { 2.0 });
        raise_quota(&mut world);
        assert_eq!(world.get_store(LAPTOP).get_restore_hold().unwrap(), None);
        assert_eq!(world.get_store(LAPTOP).list("video/").unwrap().items.len(), 6);
    }
}

#[test]
fn gate_and_deletes_outlast_puts_on_a_full_disk_and_are_bounded_too() {
    let mut world = create_world(1);
    world.put_from_cloud("note", "text");
    world.authority.set_disk_allowance(Some(SYSTEM_ALLOWANCE_BYTES));
    let put = PreparedWrite { key: "photo".into(), value: Some("bytes".into()), basis: CausalContext::default() };
    assert!(matches!(world.send_as_operator(Request::Write(vec![put])), Err(Error::QuotaExceeded(_))));
    world.send_as_operator(build_submission(Action::new("first", "book"))).unwrap();
    world.authority.set_disk_allowance(Some(0));
    assert_eq!(send_until_refused(&mut world, |_, _| build_submission(Action::new("second", "book"))), 0);
    world.send_as_operator(build_submission(Action::new("first", "book"))).unwrap();
    let delete = build_delete(&mut world, "note");
    world.send_as_operator(Request::Write(vec![delete])).unwrap();
}

#[test]
fn open_session_resends_an_action_after_a_quota_error() {
    let mut world = World::create();
    for index in 0..6 {
        let value = Some(vec![index; 500_000].into());
        let write = PreparedWrite { key: format!("memory/{index}"), value, basis: CausalContext::default() };
        world.send_as_operator(Request::Write(vec![write])).unwrap();
    }
    world.connect(PHONE);
    world.send_as_operator(Request::SetQuota { quota_bytes: QUOTA_BYTES }).unwrap();
    let writes = vec![ActionWrite { key: "trip/17".into(), value: Some("booked".into()) }];
    let status = world.submit(PHONE, Action { writes, ..Action::new("trip", "book") });
    assert_eq!(status.state, ActionState::Held);
    world.send_as_operator(Request::SetQuota { quota_bytes: 100 * QUOTA_BYTES }).unwrap();
    let deadline_ms = world.devices[PHONE].link.as_ref().unwrap().exchange.get_deadline_ms();
    world.advance_time(deadline_ms.expect("a retry is scheduled") as i64);
    world.deliver_messages();
    assert_committed(&world.get_status(PHONE, "trip"));
}

fn build_write_id(request_id: impl ToString) -> WriteId {
    WriteId::new(request_id.to_string(), &()).unwrap()
}

fn build_overwrite(world: &mut World, index: usize) -> Request {
    let write = PreparedWrite { value: Some("v".into()), ..build_delete(world, "counter") };
    Request::WriteOnce(build_write_id(index), vec![write])
}

#[test]
fn request_ids_are_summarized_early_and_still_deduplicate() {
    for is_saturated in [false, true] {
        let mut world = create_world(1);
        world.get_store(LAPTOP).put("video", vec![0; 600_000]).unwrap();
        world.sync_all();
        let first = build_overwrite(&mut world, 0);
        let response = world.send_as_operator(first.clone()).unwrap();
        let mut max_ratio = 0f64;
        for index in 1..4000 {
            let request = build_overwrite(&mut world, index);
            if !is_saturated {
                world.send_as_operator(request).unwrap();
                continue;
            }
            // A request is waiting at the start of every round.
            world.authority.receive(0, Message::Request { id: 0, request });
            while world.authority.poll_reply(0).is_none() {
                let round = world.authority.prepare_round(&mut world.log, world.now_ms).unwrap();
                if let Some(Round::Append(append)) = round {
                    assert!(world.log.apply(&append).unwrap());
                }
                world.authority.finish_round(&mut world.log).unwrap();
            }
            max_ratio = max_ratio.max(if index % 100 == 0 { get_usage_ratio(&mut world) } else { 0.0 });
        }
        // The receipts alone would add 0.27.
        assert!(max_ratio.max(get_usage_ratio(&mut world)) < 0.76, "{is_saturated}: {max_ratio}");
        assert_eq!(world.send_as_operator(first).unwrap(), response);
    }
}

#[test]
fn request_ids_leave_room_for_the_gate_and_block_no_delete() {
    let mut world = create_world(1);
    world.send_as_operator(Request::SetQuota { quota_bytes: 2 * QUOTA_BYTES }).unwrap();
    ["counter", "a", "b"].into_iter().for_each(|key| world.put_from_cloud(key, "v"));
    world.sync_all();
    (0..2).for_each(|index| _ = world.get_store(LAPTOP).put(&format!("video/{index}"), vec![0; 780_000]).unwrap());
    world.sync_all();
    world.send_as_operator(Request::SetQuota { quota_bytes: QUOTA_BYTES }).unwrap();
    let count = send_until_refused(&mut world, build_overwrite);
    assert!(get_usage_ratio(&mut world) <= 1.5, "{}", get_usage_ratio(&mut world));
    let [request, retry] = [count, 0].map(|index| build_overwrite(&mut world, index));
    assert!(world.send_as_operator(request).unwrap_err().to_string().contains("without a request_id"));
    world.send_as_operator(retry).unwrap();
    world.sync_all();

    let save_on_device = |world: &World, request_id: usize, key: &str, value: Option<&'static str>| {
        let writes = [homestate::Write { key: key.into(), value: value.map(Into::into), replaces: None }];
        world.get_store(LAPTOP).write(|transaction| {
            let keys = [(key, value.is_some())].into_iter();
            transaction
                .save_once(&build_write_id(request_id), keys, |transaction| transaction.add_stored_writes(&writes))
        })
    };
    let error = (0..1000).find_map(|index| save_on_device(&world, index, "counter", Some("v")).err());
    assert!(error.expect("the device refuses").to_string().contains("without a request_id"));
    let writes = vec![ActionWrite { key: "trip".into(), value: Some("booked".into()) }];
    assert_committed(&world.submit_and_sync(LAPTOP, Action { writes, ..Action::new("trip", "book") }));

    // Every other limit is exceeded too.
    send_until_refused(&mut world, |world, index| Request::Write(vec![build_delete(world, &format!("{index:01000}"))]));
    send_until_refused(&mut world, |_, index| build_submission(Action::new(index.to_string(), "book")));
    send_until_refused(&mut world, |world, index| Request::Write(vec![build_delete(world, &index.to_string())]));
    let delete = build_delete(&mut world, "a");
    world.send_as_operator(Request::WriteOnce(build_write_id("delete"), vec![delete])).unwrap();
    world.sync_all();
    save_on_device(&world, 1000, "b", None).unwrap();
    assert!(save_on_device(&world, 1001, "b", None).is_err());
    assert!(try_sync(&mut world, LAPTOP));
    assert!(["a", "b"].iter().all(|key| world.log.get_item(key).unwrap().is_absent()));
}

/// Known issue, rank 3: Each process that writes adds an entry to the household's actor table for good, outside the quota.
#[test]
#[should_panic(expected = "the actor table grows")]
fn known_issue_actor_table_grows_with_each_process() {
    let mut world = create_world(1);
    for index in 0..200 {
        world.restart_device(LAPTOP);
        world.get_store(LAPTOP).put("counter", index.to_string()).unwrap();
        world.sync(LAPTOP);
    }
    world.log.compact().unwrap();
    let actor_count = world.log.get_actor_changes(0).unwrap().len();
    assert!(actor_count < 100, "the actor table grows to {actor_count} entries for one item");
}

/// Known issue, rank 3: At twice the quota a device's upload waits, although its later deletes free more than it adds.
#[test]
#[should_panic(expected = "the upload waits")]
fn known_issue_backlog_that_shrinks_on_balance_waits_at_twice_the_quota() {
    let mut world = create_world(3);
    world.get_store(LAPTOP).put("video/old", vec![0; 450_000]).unwrap();
    world.sync_all();
    world.get_store(LAPTOP).put("video/new", vec![0; 400_000]).unwrap();
    world.get_store(LAPTOP).delete("video/old").unwrap();
    world.get_store(PHONE).put("video/phone", vec![0; 550_000]).unwrap();
    world.get_store(WATCH).put("video/watch", vec![0; 550_000]).unwrap();
    let write =
        PreparedWrite { key: "video/cloud".into(), value: Some(vec![0; 400_000].into()), basis: Default::default() };
    world.send_as_operator(Request::Write(vec![write])).unwrap();
    [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
    assert!(try_sync(&mut world, LAPTOP), "the upload waits");
}
