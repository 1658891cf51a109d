//! The steps of a restore whose writes have no bound take several rounds, and any new leader continues them.

use homestate::action::Report;
use homestate_authority::{Authority, Round};
use homestate_core::{EpochId, log::LogSource};

use super::*;

const MAX_ROUND_BYTES: u64 = 16 << 10;
/// A full round still rewrites some records.
const MAX_ROUND_WRITE_COUNT: u64 = 200;
const ITEM_COUNT: usize = 600;

/// Runs rounds until no work is left, each under a new leader, and asserts that each has few writes.
fn run_small_rounds(world: &mut World) {
    world.authority.set_max_round_bytes(MAX_ROUND_BYTES);
    for leader_index in 0.. {
        let start_position = world.get_head();
        let Some(Round::Append(append)) = world.authority.prepare_round(&mut world.log, world.now_ms).unwrap() else {
            break;
        };
        assert!(world.log.apply(&append).unwrap());
        let write_count = world.get_head() - start_position;
        assert!(write_count <= MAX_ROUND_WRITE_COUNT, "round {leader_index} has {write_count} writes");
        world.authority = Authority::new(EpochId((1 << 50) + leader_index));
        world.authority.set_max_round_bytes(MAX_ROUND_BYTES);
        world.authority.request_evaluation();
    }
}

fn queue_override(world: &mut World) {
    world.authority.open_session(0, homestate::Principal::for_cloud(Role::Owner));
    world.authority.receive(0, Message::Request { id: 0, request: OVERRIDE });
}

#[test]
fn credits_at_the_end_of_a_hold_may_exceed_an_entry() {
    const ACTION_COUNT: u64 = 1_100;
    let mut world = ArchivedWorld::create();
    world.set_budget(10 * ACTION_COUNT, 0);
    for index in 0..ACTION_COUNT {
        let action = Action { executor: Executor::None, ..build_booking(&index.to_string(), 10) };
        assert_committed(&world.submit_and_sync(PHONE, action));
    }
    world.advance_archive();
    world.restore();
    let report = serde_json::json!({"outcome": "succeeded", "charged": 1, "result": "r".repeat(16_000)}).to_string();
    for index in 0..ACTION_COUNT {
        let report: Report = serde_json::from_str(&report).unwrap();
        world.get_store(PHONE).report_outcome(&index.to_string(), report).unwrap();
    }
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert!(world.log.read_records(0, usize::MAX).unwrap().iter().all(|record| !record.is_oversized()));
    assert_eq!((world.list_awaited(), world.get_budget().spent), (Vec::new(), ACTION_COUNT));
}

#[test]
fn new_leaders_continue_to_end_the_pending_effects_and_to_credit() {
    let mut world = ArchivedWorld::create();
    world.set_budget(10_000, 0);
    world.effect_outcome = None;
    for index in 0..ITEM_COUNT {
        let effect = Action { executor: Executor::Device, ..Action::new(format!("effect/{index}"), "book") };
        let booking = Action { executor: Executor::None, ..build_booking(&format!("booking/{index}"), 10) };
        [effect, booking].into_iter().for_each(|action| assert_committed(&world.submit_and_sync(PHONE, action)));
    }
    world.advance_archive();
    world.restore();
    for index in 0..ITEM_COUNT {
        world.get_store(PHONE).report_outcome(&format!("booking/{index}"), Outcome::Failed.into()).unwrap();
    }
    world.sync(PHONE);
    queue_override(&mut world);
    run_small_rounds(&mut world);
    assert_eq!(world.get_budget().spent, 0);
    for index in 0..ITEM_COUNT {
        let status = contract::get_action_status(&mut world.log, &format!("effect/{index}"), get_device_id(PHONE));
        assert_eq!(status.unwrap().outcome, Some(Outcome::Unknown));
    }
}

#[test]
fn late_report_drops_many_repeated_puts_in_several_rounds() {
    let mut world = ArchivedWorld::create();
    let put_notes = |world: &mut ArchivedWorld| {
        let put_note = |index| {
            let write = PreparedWrite {
                key: format!("note/{index}"),
                value: Some("text".into()),
                basis: CausalContext::default(),
            };
            let id = contract::WriteId::new(format!("put/{index}"), &()).unwrap();
            world.send_as_operator(Request::WriteOnce(id, vec![write])).unwrap()
        };
        Vec::from_iter((0..ITEM_COUNT).map(put_note))
    };
    put_notes(&mut world);
    world.sync(PHONE);
    world.restore();
    world.start_call(OVERRIDE);
    let responses = put_notes(&mut world);
    world.authority.set_max_round_bytes(MAX_ROUND_BYTES);
    let start_position = world.get_head();
    world.activate(PHONE);
    for record in world.log.read_records(start_position, usize::MAX).unwrap() {
        let is_retirement = |entry: &core::batch::Entry<'_>| entry.header.operation == core::batch::Operation::Retire;
        let retirement_count = record.batch.iter_entries().filter(is_retirement).count() as u64;
        assert!(retirement_count <= MAX_ROUND_WRITE_COUNT, "a record retires {retirement_count} versions");
    }
    for (index, response) in responses.iter().enumerate() {
        assert_eq!(
            Response::Written(world.log.get_item(&format!("note/{index}")).unwrap().get_version_ids()),
            *response
        );
    }
    assert_eq!(put_notes(&mut world), responses);
}

#[test]
fn actions_that_remain_to_be_contested_take_a_few_bytes_each() {
    // Some of the watches have left the ring.
    let request_ids = Vec::from_iter((0..contract::MAX_WATCHED_ACTIONS + 200).map(|index| format!("{index:0200}")));
    let mut world = ArchivedWorld::create();
    let reads = vec![world.get_store(PHONE).get("rule").unwrap().token];
    for request_id in &request_ids {
        let action = Action { reads: reads.clone(), executor: Executor::None, ..Action::new(request_id, "book") };
        world.send_request(contract::Request::SubmitAction(action)).unwrap();
    }
    world.authority.set_max_round_bytes(MAX_ROUND_BYTES);
    let start_position = world.get_head();
    world.get_store(PHONE).put("rule", "no red-eye flights").unwrap();
    world.sync(PHONE);
    for record in world.log.read_records(start_position, usize::MAX).unwrap() {
        let check_size = |value: &[u8]| {
            assert!(value.len() <= 4 * request_ids.len(), "a value has {} bytes", value.len());
            Ok::<_, core::Error>(())
        };
        record.batch.visit_writes(|_, value| check_size(value)).unwrap();
    }
    for request_id in &request_ids {
        assert!(contract::get_action_status(&mut world.log, request_id, DeviceId::CLOUD).unwrap().contested);
    }
}

#[test]
fn deletion_of_the_batches_that_a_hold_has_kept_may_exceed_a_round() {
    let mut world = ArchivedWorld::create();
    (0..24).for_each(|index| _ = world.get_store(PHONE).put(&format!("note/{index}"), [0; 250_000]).unwrap());
    world.sync(PHONE);
    world.restore();
    world.authority.set_max_round_bytes(1);
    world.open_link(PHONE);
    let (mut deletion_counts, mut messages) = (Vec::new(), Vec::new());
    while world.list_awaited().contains(&PHONE) {
        world.step_device(PHONE, messages);
        let World { authority, log, now_ms, .. } = &mut *world;
        while let Some(round) = authority.prepare_round(log, *now_ms).unwrap() {
            if let Round::Append(append) = round {
                assert!(log.apply(&append).unwrap());
                let headers =
                    append.records.iter().flat_map(|record| record.batch.iter_entries()).map(|entry| entry.header);
                let deletions = headers.filter(|header| header.operation == core::batch::Operation::Retire);
                deletion_counts.push(deletions.filter(|header| header.key.contains("/writes/")).count());
            }
            authority.finish_round(log).unwrap();
        }
        messages = world.take_cloud_messages(PHONE);
    }
    deletion_counts.retain(|count| *count > 0);
    assert!(deletion_counts.len() > 1 && deletion_counts.iter().all(|count| *count == 1), "{deletion_counts:?}");
    assert_eq!(world.log.list_items("note/", None, usize::MAX).unwrap().len(), 24);
}

#[test]
fn offline_commits_with_success_writes_take_no_entry_of_the_hold_index() {
    for outcome in [Outcome::Succeeded, Outcome::Failed] {
        let mut world = ArchivedWorld::create();
        world.effect_outcome = Some(outcome);
        for index in 0..300 {
            let writes_on_success = crate::sequences::build_writes(&format!("log/{index}"), "on");
            let action =
                Action { executor: Executor::Device, writes_on_success, ..Action::new(index.to_string(), "timer") };
            assert_eq!(world.submit(PHONE, action).outcome, Some(outcome));
        }
        world.restore();
        world.sync(PHONE);
        assert!(restore::get_awaited_devices(&mut world.log).unwrap().is_some());
        let index = world.log.get_item(homestate_core::system::SystemKey::Holds.get_key()).unwrap();
        assert!(index.iter_values().all(|value| value.len() < 100), "{outcome:?}");
        world.sync_all();
        let expected_count = if outcome == Outcome::Succeeded { 300 } else { 0 };
        assert_eq!(world.get_store(LAPTOP).list("log/").unwrap().items.len(), expected_count);
    }
}

#[test]
fn offline_commits_take_no_entry_of_the_hold_index_in_a_full_round_or_for_a_dependency() {
    for (max_round_bytes, has_dependency) in [(1, false), (4 << 20, true)] {
        let mut world = ArchivedWorld::create();
        world.effect_outcome = Some(Outcome::Succeeded);
        for index in 0..40_u32 {
            let action = Action {
                executor: Executor::Device,
                writes_on_success: crate::sequences::build_writes(&format!("log/{index}"), "on"),
                depends_on: Vec::from_iter(index.checked_sub(1).filter(|_| has_dependency).map(|id| id.to_string())),
                ..Action::new(index.to_string(), "timer")
            };
            assert_eq!(world.submit(PHONE, action).outcome, Some(Outcome::Succeeded));
        }
        world.restore();
        world.authority.set_max_round_bytes(max_round_bytes);
        world.sync(PHONE);
        assert!(restore::get_awaited_devices(&mut world.log).unwrap().is_some());
        assert_eq!(world.log.list_items("log/", None, usize::MAX).unwrap().len(), 40);
        let index = world.log.get_item(homestate_core::system::SystemKey::Holds.get_key()).unwrap();
        assert!(index.is_absent(), "max_round_bytes {max_round_bytes}, has_dependency {has_dependency}");
        world.sync_all();
        assert_eq!(world.get_store(LAPTOP).list("log/").unwrap().items.len(), 40);
    }
}
