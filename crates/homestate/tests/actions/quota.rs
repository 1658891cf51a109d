//! The quota on what is not a user put: records, payloads, results, receipts, invites and a restore's uploads.

use homestate::{
    CloseReason,
    action::{Action, ActionState, ActionWrite, Executor, JsonText, Outcome, Report},
};
use homestate_authority::SYSTEM_ALLOWANCE_BYTES;
use homestate_core::{
    Error,
    contract::{self, WriteId},
    item::{CausalContext, PreparedWrite},
    log::HouseholdLog,
    request::Request,
    view::ItemView,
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
    for index in 0..20_000 {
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
