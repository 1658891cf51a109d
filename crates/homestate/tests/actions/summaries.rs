//! Duplicate records after 90 days, when only their summaries remain.

use homestate::action::{Action, ActionId, ActionStatus, ActionWrite, Consistency, Executor, Outcome, Reason, Report};
use homestate_core::{
    contract::{self, ACTION_PREFIX, WriteId},
    escrow::Funding,
    item::PreparedWrite,
    request::{Request, Response},
    view::Transaction,
};

use crate::world::*;

/// Lets `day_count` days pass, with a write in every week.
fn pass_days(world: &mut World, day_count: i64) {
    for _ in 0..day_count.unsigned_abs().div_ceil(8) {
        world.advance_time(8 * DAY_MS);
        world.put_from_cloud("weekly", "write");
    }
}

fn count_items(world: &World, prefix: &str) -> usize {
    world.log.iter_items().filter(|item| item.key.starts_with(prefix)).count()
}

#[track_caller]
pub fn summarize_records(world: &mut World) {
    pass_days(world, 110);
    assert_eq!([ACTION_PREFIX, "\0idempotency/", "\0receipt/"].map(|prefix| count_items(world, prefix)), [0; 3]);
}

fn build_keyed_booking(request_id: &str) -> Action {
    Action { idempotency_key: Some("trip".into()), ..build_booking(request_id, 100) }
}

fn refund(world: &mut World, request_id: &str, refund_id: &str, amount: u64) -> Option<Option<u64>> {
    let request = contract::Request::Refund { request_id: request_id.into(), refund_id: refund_id.into(), amount };
    let Response::Contract(contract::Response::Status(status)) = world.send_request(request).ok()? else { panic!() };
    Some(status.charged)
}

fn drop_details(status: ActionStatus) -> ActionStatus {
    ActionStatus { detail: None, changed_keys: Vec::new(), changes: Vec::new(), result: None, ..status }
}

#[test]
fn retry_is_its_own_duplicate_on_a_device_and_at_the_gate() {
    let mut world = World::create_with_shares([300, 0, 0]);
    let backup = world.take_backup(LAPTOP);
    let writes = vec![ActionWrite { key: "trip".into(), value: Some("booked".into()) }];
    let actions = [
        Action::new("timer", "timer"),
        build_purchase("milk", 10),
        Action { writes, payload: Some("0.1".parse().unwrap()), ..build_booking("flight", 100) },
        build_booking("yacht", 5000),
    ]
    .map(|action| Action { executor: Executor::Device, ..action });
    let statuses = actions.clone().map(|action| drop_details(world.submit_and_sync(LAPTOP, action)));
    assert_refused(&statuses[3], Reason::OverBudget);
    world.sync(LAPTOP);
    pass_days(&mut world, 80);
    assert_eq!(count_items(&world, ACTION_PREFIX), 4, "no record is 90 days old");
    summarize_records(&mut world);
    world.log.compact().unwrap();
    world.sync_all();
    assert_eq!(world.get_store(PHONE).list_actions().unwrap(), []);

    for (action, expected) in actions.iter().zip(&statuses) {
        assert_eq!(&world.submit_and_sync(LAPTOP, action.clone()), expected);
        assert_eq!(&world.get_status(PHONE, &action.request_id), expected);
        let other = Action { payload: Some("0.10000000000000000001".parse().unwrap()), ..action.clone() };
        assert!(world.get_store(LAPTOP).submit_action(other).unwrap_err().to_string().contains("other content"));
    }
    // This store has no record, and so asks the gate.
    world.reopen_device(LAPTOP, Some(&backup));
    actions.iter().for_each(|action| _ = world.submit(LAPTOP, action.clone()));
    world.sync(LAPTOP);
    assert_eq!(actions.each_ref().map(|action| world.get_status(LAPTOP, &action.request_id)), statuses);
    assert_eq!((world.effects.len(), world.get_budget().spent, count_items(&world, "\0lost/")), (3, 0, 0));
    assert_committed(&world.submit_and_sync(PHONE, actions[0].clone()));
    assert_eq!(world.effects.len(), 4, "a request id belongs to its device");
}

#[test]
fn idempotency_key_stays_taken_until_a_late_report_releases_it() {
    let mut world = World::create_with_shares([0; 3]);
    assert_committed(&world.submit_and_sync(LAPTOP, build_keyed_booking("first")));
    summarize_records(&mut world);
    assert_refused(&world.submit_and_sync(PHONE, build_keyed_booking("second")), Reason::Duplicate);
    world.get_store(PHONE).report_outcome("first", Outcome::Failed.into()).unwrap();
    assert_committed(&world.submit_and_sync(PHONE, build_keyed_booking("third")));
    assert_eq!(world.get_budget().spent, 100, "the credit belongs to a closed period");
    summarize_records(&mut world);
    assert_refused(&world.submit_and_sync(LAPTOP, build_keyed_booking("fourth")), Reason::Duplicate);
    assert_eq!(world.get_status(LAPTOP, "first").outcome, Some(Outcome::Failed));
}

#[test]
fn refunds_and_reports_apply_once_across_summaries_and_an_absence() {
    let mut world = World::create_with_shares([0; 3]);
    world.submit_and_sync(LAPTOP, build_booking("flight", 400));
    assert_eq!(refund(&mut world, "flight", "bag", 50), Some(Some(350)));
    summarize_records(&mut world);
    for (refund_id, amount, expected) in
        [("bag", 50, Some(350)), ("bag", 51, None), ("seat", 351, None), ("seat", 30, Some(320))]
    {
        assert_eq!(refund(&mut world, "flight", refund_id, amount).flatten(), expected, "{refund_id} {amount}");
    }
    summarize_records(&mut world);

    // The laptop's copy of the record has neither refund.
    let writes = vec![ActionWrite { key: "receipt".into(), value: Some("paid".into()) }];
    let report = Report { charged: Some(380), writes, ..Outcome::Succeeded.into() };
    world.get_store(LAPTOP).report_outcome("flight", report.clone()).unwrap();
    world.sync_all();
    assert_eq!(world.get_store(PHONE).list_actions().unwrap()[0].charged, Some(300));
    summarize_records(&mut world);
    world.sync(LAPTOP);
    let versions = world.get_store(LAPTOP).get("receipt").unwrap().item.versions;
    assert_eq!(world.get_store(LAPTOP).report_outcome("flight", report).unwrap().charged, Some(300));
    assert_eq!(world.get_store(LAPTOP).get("receipt").unwrap().item.versions, versions);
    assert!(world.get_store(LAPTOP).report_outcome("flight", Outcome::Failed.into()).is_err());
}

#[test]
fn pending_effect_and_unknown_outcome_keep_their_records() {
    let mut world = World::create();
    for (request_id, outcome) in [("unknown", Some(Outcome::Unknown)), ("pending", None)] {
        world.effect_outcome = outcome;
        world.submit_and_sync(LAPTOP, Action { executor: Executor::Device, ..Action::new(request_id, "timer") });
    }
    world.sync(LAPTOP);
    pass_days(&mut world, 200);
    world.sync(PHONE);
    assert_eq!(world.get_store(PHONE).list_actions().unwrap().len(), 2);
}

#[test]
fn write_with_a_request_id_is_stored_once() {
    let mut world = World::create();
    let send_write = |world: &mut World, value: &'static str| {
        let build_write =
            |key: &str| PreparedWrite { key: key.into(), value: Some(value.into()), basis: Default::default() };
        let id = WriteId::new("once".into(), &value).unwrap();
        world.send_as_operator(Request::WriteOnce(id, vec![build_write("a"), build_write("b")]))
    };
    let written = send_write(&mut world, "value").unwrap();
    summarize_records(&mut world);
    let head = world.get_head();
    assert_eq!(send_write(&mut world, "value"), Ok(written));
    assert!(send_write(&mut world, "other").unwrap_err().to_string().contains("other content"));
    assert_eq!(world.get_head(), head);
}

#[test]
fn restore_keeps_the_summaries_of_both_logs_and_their_charges() {
    let mut world = World::create_with_shares([0; 3]);
    let summarize_now = |world: &mut World| {
        world.authority.set_summary_age_ms(0);
        for _ in 0..2 {
            world.advance_time(1);
            world.put_from_cloud("tick", "write");
        }
        assert_eq!(count_items(world, ACTION_PREFIX), 0);
    };
    let submit_timers = |world: &mut World, index: usize, prefix: &str| {
        (0..400).for_each(|number| _ = world.submit(index, Action::new(format!("{prefix}{number}"), "timer")));
        world.sync(index);
    };
    world.submit_and_sync(LAPTOP, build_booking("kept", 1));
    world.restore_cloud(world.log.clone());
    summarize_now(&mut world);
    let backup = world.log.clone();
    world.submit_and_sync(LAPTOP, build_keyed_booking("lost"));
    submit_timers(&mut world, LAPTOP, "lost-");
    summarize_now(&mut world);
    world.sync(LAPTOP);

    // The operator does not wait for the laptop, so the new log splits the same nodes.
    world.restore_snapshot(backup);
    world.send_as_operator(Request::Restore(homestate_core::restore::Request::OverrideHold)).unwrap();
    world.authority.set_summary_age_ms(0);
    world.submit_and_sync(PHONE, build_booking("new", 20));
    submit_timers(&mut world, PHONE, "new-");
    summarize_now(&mut world);
    world.sync_all();
    world.sync_all();
    assert_eq!(world.get_budget().spent, 121);
    assert_refused(&world.submit_and_sync(WATCH, build_keyed_booking("again")), Reason::Duplicate);
    for number in 0..400 {
        ["lost-", "new-"]
            .iter()
            .for_each(|prefix| assert_committed(&world.get_status(WATCH, &format!("{prefix}{number}"))));
    }
}

#[test]
fn summaries_take_under_30_bytes_an_action() {
    const ACTION_COUNT: u64 = 5000;
    let mut world = World::create_with_shares([600, 0, 0]);
    let build_action = |number: u64| match number % 3 {
        0 => Action::new(format!("{number:036}"), "timer"),
        1 => build_purchase(&format!("{number:036}"), 0),
        _ => build_booking(&format!("{number:036}"), 0),
    };
    world.connect(LAPTOP);
    (0..ACTION_COUNT).for_each(|number| assert_committed(&world.submit(LAPTOP, build_action(number))));
    world.disconnect(LAPTOP);
    summarize_records(&mut world);
    let nodes: Vec<_> = world.log.iter_items().filter(|item| item.key.starts_with("\0summaries")).collect();
    let byte_count: usize = nodes.iter().flat_map(|item| item.iter_values()).map(|value| value.len()).sum();
    assert!(nodes.len() > 17 && byte_count < 30 * ACTION_COUNT as usize, "{byte_count} bytes in {} nodes", nodes.len());
    world.sync(PHONE);
    (0..ACTION_COUNT).for_each(|number| assert_committed(&world.get_status(PHONE, &format!("{number:036}"))));
}

fn send_write(world: &mut World) -> homestate_core::Result<Response> {
    let write = PreparedWrite { key: "note".into(), value: Some("value".into()), basis: Default::default() };
    world.send_as_operator(Request::WriteOnce(WriteId::new("once".into(), &()).unwrap(), vec![write]))
}

/// Returns a held household that has lost the write of [`send_write`], and that write's response.
fn lose_summarized_write() -> (World, Response) {
    let mut world = World::create();
    let backup = world.log.clone();
    let original = send_write(&mut world).unwrap();
    world.sync(WATCH);
    summarize_records(&mut world);
    world.sync(LAPTOP);
    // The phone has a later version of the node, and so uploads the receipt's summary once more.
    world.submit_and_sync(PHONE, Action::new("timer", "timer"));
    summarize_records(&mut world);
    world.sync(PHONE);
    world.restore_snapshot(backup);
    (world, original)
}

#[track_caller]
fn assert_write_is_kept_once(world: &mut World, expected: Response) {
    for index in [LAPTOP, PHONE, WATCH, LAPTOP] {
        world.sync(index);
        let versions = world.get_store(index).get("note").unwrap().item.get_version_ids();
        assert_eq!(Response::Written(versions), expected);
    }
    assert_eq!(homestate_core::restore::get_awaited_devices(&mut world.log).unwrap(), None);
    summarize_records(world);
    assert_eq!(send_write(world).unwrap(), expected);
}

#[test]
fn write_that_a_restore_made_the_service_repeat_is_kept_once_if_its_receipt_is_a_summary() {
    let (mut world, original) = lose_summarized_write();
    assert!(matches!(send_write(&mut world), Err(homestate_core::Error::Unavailable(_))));
    assert_write_is_kept_once(&mut world, original);
}

#[test]
fn write_that_the_service_repeats_after_an_override_is_kept_once_if_its_receipt_is_a_summary() {
    let (mut world, _) = lose_summarized_write();
    world.send_as_operator(Request::Restore(homestate_core::restore::Request::OverrideHold)).unwrap();
    let repeated = send_write(&mut world).unwrap();
    assert_write_is_kept_once(&mut world, repeated);
}

#[test]
fn record_of_format_version_1_is_summarized_with_its_refunds() {
    let mut world = World::create_with_shares([0; 3]);
    let (action, device) = (build_booking("old", 100), get_device_id(LAPTOP));
    let hash = world.get_store(LAPTOP).read(|view| Ok(action.prepare(view, device)?.content_hash)).unwrap();
    // A gated commit with no executor, of whose 100 the refund "bag" has returned 40. Each `0u8` is `None`.
    let charge = ((BUDGET, 100u64), Funding::Gate { time_ms: 0 }, 0u8, [("bag", 40u64)].to_vec(), 40u64);
    let commit = (Consistency::Gated, Executor::None, 0u8, 0u8, Some(charge), [0u8; 4], false);
    let value = postcard::to_stdvec(&(1u8, hash, "book", 7u64, Some(5i64), (1u8, commit))).unwrap();
    let key = ActionId::new("old", device).build_key(ACTION_PREFIX);
    let write = PreparedWrite { key, value: Some(value.into()), basis: Default::default() };
    world.get_store(LAPTOP).write(|transaction| Ok(Transaction::write(transaction, write)?)).unwrap();
    world.sync(LAPTOP);
    let expected = world.get_status(LAPTOP, "old");
    summarize_records(&mut world);
    world.sync(LAPTOP);
    assert_eq!(world.submit_and_sync(LAPTOP, action), expected);
    assert!(world.get_store(LAPTOP).submit_action(build_booking("old", 101)).is_err());
    assert_eq!(refund(&mut world, "old", "bag", 40), Some(Some(60)));
}
