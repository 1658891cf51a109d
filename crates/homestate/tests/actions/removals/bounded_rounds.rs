//! Removals and erasures end any number of held actions and items, in rounds of bounded size.

use homestate::action::{Action, Executor, Reason, Timestamp};
use homestate_authority::Round;
use homestate_core::{
    Principal, Role,
    contract::{self, HoldIndex},
    erasure, membership,
    request::Request,
    view::ItemView,
    wire::Message,
};

use crate::world::*;

const ACTION_COUNT: usize = 80;
const MAX_ROUND_BYTES: u64 = 8 << 10;

fn build_erasure() -> Request {
    Request::Erasure(erasure::Request::Erase { id: 1, prefix: "health/".into() })
}

fn queue_request(world: &mut World, request: Request) {
    world.authority.open_session(0, Principal::for_cloud(Role::Owner));
    world.authority.receive(0, Message::Request { id: 0, request });
}

/// Runs the rounds that are due, and returns the size of the keys and values of each.
fn measure_rounds(world: &mut World) -> Vec<u64> {
    let mut sizes = Vec::new();
    while let Some(round) = world.authority.prepare_round(&mut world.log, world.now_ms).unwrap() {
        if let Round::Append(append) = round {
            let entries = append.records.iter().flat_map(|record| record.batch.iter_entries());
            sizes.push(entries.map(|entry| (entry.header.key.len() + entry.value_range.len()) as u64).sum());
            assert!(world.log.apply(&append).unwrap());
        }
        world.authority.finish_round(&mut world.log).unwrap();
    }
    sizes
}

#[test]
fn erasure_and_removal_refuse_held_actions_in_bounded_rounds() {
    let removal = Request::Membership(membership::Request::RemoveDevice { device: get_device_id(WATCH) });
    for (request, reason) in [(build_erasure(), Reason::StaleRead), (removal, Reason::Cancelled)] {
        let mut world = World::create();
        world.put_from_cloud("health/plan", "plan");
        world.sync(WATCH);
        let reads = vec![world.get_store(WATCH).get("health/plan").unwrap().token];
        for index in 0..ACTION_COUNT {
            let action = Action {
                executor: Executor::Cloud,
                reads: reads.clone(),
                payload: Some(serde_json::from_str(&format!("\"{}\"", "x".repeat(2000))).unwrap()),
                not_before: Some(Timestamp(world.now_ms + DAY_MS)),
                ..Action::new(index.to_string(), "book")
            };
            assert_held(&world.submit_and_sync(WATCH, action), Reason::Scheduled);
        }
        world.authority.set_max_round_bytes(MAX_ROUND_BYTES);
        queue_request(&mut world, request);
        let sizes = measure_rounds(&mut world);
        assert!(sizes.iter().all(|size| *size < 4 * MAX_ROUND_BYTES), "{sizes:?}");
        assert!(HoldIndex::load(&mut world.log).unwrap().is_empty());
        for index in 0..ACTION_COUNT {
            let status = contract::get_action_status(&mut world.log, &index.to_string(), get_device_id(WATCH));
            assert_refused(&status.unwrap(), reason);
        }
    }
}

#[test]
fn erasure_adds_one_disk_allowance_a_second_and_waits_without_one() {
    let mut world = World::create();
    (0..200).for_each(|index| world.put_from_cloud(&format!("health/{index:0500}"), "seen"));
    world.authority.set_erasure_allowance(Some(0));
    queue_request(&mut world, build_erasure());
    assert_eq!(measure_rounds(&mut world).len(), 1, "only the job is logged");
    assert_eq!(world.authority.get_deadline_ms(), Some(world.now_ms + 1000));
    world.authority.set_erasure_allowance(Some(MAX_ROUND_BYTES));
    for second in 0.. {
        world.now_ms += 1000;
        let sizes = measure_rounds(&mut world);
        assert!(sizes.iter().sum::<u64>() < 2 * MAX_ROUND_BYTES && second < 30, "{sizes:?} in second {second}");
        if !world.authority.is_erasing() {
            break;
        }
    }
    assert_eq!(world.log.list_items("health/", None, 1).unwrap(), []);
}
