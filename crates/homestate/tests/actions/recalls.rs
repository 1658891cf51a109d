//! How long a gated spend waits for the money that devices hold.

use std::time::Duration;

use homestate::action::Reason;
use homestate_core::{request::Request, restore, view::ItemView};

use crate::world::*;

const ROUND_TRIP_MS: i64 = 100;

/// The free pool is 400.
fn connect_holders() -> World {
    let mut world = World::create_with_shares([200, 200, 200]);
    world.round_trip = Duration::from_millis(ROUND_TRIP_MS as u64);
    [LAPTOP, PHONE, WATCH].into_iter().for_each(|index| world.connect(index));
    world
}

/// Runs one round trip of each listed device, while the others read nothing.
fn run_round_trips(world: &mut World, indexes: &[usize]) {
    for &index in indexes {
        let messages = world.take_cloud_messages(index);
        world.step_device(index, messages);
    }
}

fn submit_booking(world: &mut World, request_id: &str, amount: u64) {
    world.get_store(LAPTOP).submit_action(build_booking(request_id, amount)).unwrap();
    run_round_trips(world, &[LAPTOP, LAPTOP]);
}

fn advance_time(world: &mut World, duration_ms: i64) {
    world.advance_time(duration_ms);
    run_round_trips(world, &[LAPTOP]);
}

fn get_shares(world: &World) -> [u64; 3] {
    [LAPTOP, PHONE, WATCH].map(|index| world.get_share(index))
}

#[test]
fn spend_that_the_submitters_share_covers_is_decided_in_one_round_trip() {
    let mut world = connect_holders();
    submit_booking(&mut world, "trip", 550);
    assert_committed(&world.get_status(LAPTOP, "trip"));
    world.deliver_messages();
    assert_eq!(get_shares(&world), [150, 150, 150]);
}

#[test]
fn release_for_a_refused_spend_is_granted_again() {
    let mut world = connect_holders();
    let reads = vec![world.get_store(LAPTOP).get("rule").unwrap().token];
    world.put_from_cloud("rule", "no trips");
    let status = world.submit(LAPTOP, homestate::action::Action { reads, ..build_booking("trip", 550) });
    assert_refused(&status, Reason::StaleRead);
    assert_eq!(get_shares(&world), [200, 200, 200]);
}

#[test]
fn first_sufficient_release_decides_a_spend() {
    for holder in [PHONE, WATCH] {
        let mut world = connect_holders();
        submit_booking(&mut world, "trip", 790);
        assert_held(&world.get_status(LAPTOP, "trip"), Reason::NeedsGate);
        run_round_trips(&mut world, &[holder, LAPTOP]);
        assert_committed(&world.get_status(LAPTOP, "trip"));
        world.deliver_messages();
        assert_eq!(get_shares(&world), [70, 70, 70]);
    }
}

#[test]
fn unresponsive_holder_delays_only_one_spend_and_counts_again_once_it_answers() {
    let mut world = connect_holders();
    submit_booking(&mut world, "first", 900);
    run_round_trips(&mut world, &[WATCH]);
    advance_time(&mut world, 4 * ROUND_TRIP_MS - 1);
    assert_held(&world.get_status(LAPTOP, "first"), Reason::NeedsGate);
    advance_time(&mut world, ROUND_TRIP_MS);
    assert_refused(&world.get_status(LAPTOP, "first"), Reason::OverBudget);
    submit_booking(&mut world, "second", 900);
    assert_refused(&world.get_status(LAPTOP, "second"), Reason::OverBudget);

    world.deliver_messages();
    assert_eq!(get_shares(&world), [200, 200, 200]);
    submit_booking(&mut world, "third", 900);
    run_round_trips(&mut world, &[WATCH]);
    // The late answer has lengthened the phone's timeout.
    advance_time(&mut world, 7 * ROUND_TRIP_MS);
    world.deliver_messages();
    assert_committed(&world.get_status(LAPTOP, "third"));
}

#[test]
fn holder_that_uploads_is_not_unresponsive() {
    let mut world = connect_holders();
    submit_booking(&mut world, "trip", 900);
    run_round_trips(&mut world, &[WATCH]);
    for _ in 0..3 {
        advance_time(&mut world, 3 * ROUND_TRIP_MS);
        world.get_store(PHONE).put("steps", "8000").unwrap();
        world.step_device(PHONE, Vec::new());
        world.run_rounds();
    }
    world.deliver_messages();
    assert_committed(&world.get_status(LAPTOP, "trip"));
}

#[test]
fn recall_ends_when_the_awaited_holder_disconnects() {
    let mut world = connect_holders();
    submit_booking(&mut world, "trip", 900);
    run_round_trips(&mut world, &[WATCH, LAPTOP]);
    world.disconnect(PHONE);
    run_round_trips(&mut world, &[LAPTOP]);
    assert_refused(&world.get_status(LAPTOP, "trip"), Reason::OverBudget);
}

#[test]
fn spend_that_awaits_a_release_is_decided_although_a_reupload_ends_meanwhile() {
    let mut world = World::create_with_shares([200, 200, 200]);
    let late_reporter = world.enroll_device();
    let backup = world.log.clone();
    world.get_store(late_reporter).put("steps", "8000").unwrap();
    world.sync(late_reporter);
    world.restore_snapshot(backup);
    world.send_as_operator(Request::Restore(restore::Request::OverrideHold)).unwrap();
    [LAPTOP, PHONE, WATCH].into_iter().for_each(|index| world.connect(index));

    submit_booking(&mut world, "trip", 790);
    assert_held(&world.get_status(LAPTOP, "trip"), Reason::NeedsGate);
    world.open_link(late_reporter);
    while world.log.get_item("steps").unwrap().is_absent() {
        run_round_trips(&mut world, &[late_reporter]);
    }
    world.deliver_messages();
    assert_committed(&world.get_status(LAPTOP, "trip"));
}

#[test]
fn spends_beyond_the_table_of_recalls_wait_for_it() {
    let mut world = World::create_with_shares([0, 0, 600]);
    world.submit_and_sync(LAPTOP, build_booking("free pool", 400));
    world.connect(WATCH);
    (0..120).for_each(|index| drop(world.submit(PHONE, build_booking(&index.to_string(), 5))));
    world.connect(PHONE);
    assert_eq!(world.get_budget().spent, 1000);
}

#[test]
fn held_spend_that_the_submitters_share_covers_commits_without_a_download() {
    let mut world = World::create_with_shares([600, 0, 0]);
    world.submit(LAPTOP, build_booking("trip", 700));
    world.open_link(LAPTOP);
    let session = world.devices[LAPTOP].link.as_ref().unwrap().session;
    for _ in 0..5 {
        let replies = std::iter::from_fn(|| world.authority.poll_reply(session)).collect();
        world.step_device(LAPTOP, replies);
        world.run_rounds();
    }
    assert_committed(&world.get_status(LAPTOP, "trip"));
}

#[test]
fn new_leader_waits_for_a_holder_until_its_reconnect_timeout() {
    for (timeout_ms, delay_ms, is_committed) in [(2000, 1500, true), (2000, 2000, false), (0, 1500, false)] {
        let mut world = World::create_with_shares([0, 600, 0]);
        world.authority = homestate_authority::Authority::new(homestate_core::EpochId(1000));
        world.authority.set_reconnect_timeout_ms(timeout_ms);
        world.connect(LAPTOP);
        submit_booking(&mut world, "trip", 700);
        advance_time(&mut world, delay_ms);
        if is_committed {
            world.connect(PHONE);
            assert_committed(&world.get_status(LAPTOP, "trip"));
        } else {
            assert_refused(&world.get_status(LAPTOP, "trip"), Reason::OverBudget);
        }
    }
}

#[test]
fn spends_from_the_free_pool_do_not_starve_a_recall() {
    for small_amount in [1, 20] {
        let mut world = World::create_with_shares([0, 600, 0]);
        [LAPTOP, PHONE].into_iter().for_each(|index| world.connect(index));
        submit_booking(&mut world, "large", 500);
        // Each release answers a recall that precedes the last small spend.
        for index in 0..2 {
            let recall = world.take_cloud_messages(PHONE);
            let small = build_booking(&format!("small-{index}"), small_amount);
            world.send_request(homestate_core::contract::Request::SubmitAction(small)).unwrap();
            world.step_device(PHONE, recall);
        }
        run_round_trips(&mut world, &[LAPTOP]);
        assert_committed(&world.get_status(LAPTOP, "large"));
        world.deliver_messages();
        assert_eq!(
            (world.get_budget().spent, world.get_share(PHONE)),
            (500 + 2 * small_amount, 500 - 2 * small_amount)
        );
    }
}

#[test]
fn timeout_of_a_holder_follows_its_measured_round_trip() {
    for first_delay_ms in [3 * ROUND_TRIP_MS, 10 * ROUND_TRIP_MS] {
        let mut world = connect_holders();
        submit_booking(&mut world, "first", 900);
        run_round_trips(&mut world, &[WATCH]);
        advance_time(&mut world, first_delay_ms);
        world.deliver_messages();
        let amount = (1000 - world.get_budget().spent) * 9 / 10;
        submit_booking(&mut world, "second", amount);
        run_round_trips(&mut world, &[WATCH]);
        advance_time(&mut world, 2 * first_delay_ms - 1);
        world.deliver_messages();
        assert_committed(&world.get_status(LAPTOP, "second"));
    }
}
