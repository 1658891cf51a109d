//! What decisions, recalls and reconnects wait for on a slow link.

mod overtaking;
mod queued_actions;
mod shared_backlogs;
mod timed;

use std::time::Duration;

use homestate::{
    Exchange,
    action::{Action, Executor, Reason},
};
use homestate_core::wire::{Message, Welcome};
use rand::{RngCore, SeedableRng, rngs::StdRng};

use crate::world::*;

const ITEM_COUNT: usize = 400;

/// Connects the watch on a slow link, and lets the laptop upload 4 MB that the watch has not read yet.
fn start_large_push(shares: [u64; 3]) -> World {
    let mut world = World::create_with_shares(shares);
    world.round_trip = Duration::from_millis(120);
    world.connect(WATCH);
    upload_from_laptop(&mut world);
    world
}

fn upload_from_laptop(world: &mut World) {
    let (mut random, mut value) = (StdRng::seed_from_u64(1), vec![0; 10_000]);
    for index in 0..ITEM_COUNT {
        random.fill_bytes(&mut value);
        world.get_store(LAPTOP).put(&format!("item/{index}"), &value).unwrap();
    }
    world.open_link(LAPTOP);
    run_round_trips(world, LAPTOP, 20);
    assert_eq!(world.get_store(LAPTOP).get_status().unwrap().unsynced_writes, 0);
}

fn run_round_trips(world: &mut World, index: usize, round_trip_count: usize) {
    for _ in 0..round_trip_count {
        let messages = world.take_cloud_messages(index);
        world.step_device(index, messages);
    }
}

fn count_items(world: &World) -> usize {
    world.get_store(WATCH).list("item/").unwrap().items.len()
}

#[test]
fn decision_overtakes_a_large_push() {
    let mut world = start_large_push([0, 0, 0]);
    world.get_store(WATCH).submit_action(build_booking("taxi", 10)).unwrap();
    run_round_trips(&mut world, WATCH, 2);
    assert_committed(&world.get_status(WATCH, "taxi"));
    assert!(count_items(&world) < ITEM_COUNT / 4);
    world.deliver_messages();
    assert_eq!(count_items(&world), ITEM_COUNT);
}

#[test]
fn recall_overtakes_a_large_push() {
    let mut world = start_large_push([0, 0, 400]);
    world.get_store(LAPTOP).submit_action(build_booking("flight", 900)).unwrap();
    run_round_trips(&mut world, LAPTOP, 2);
    assert_held(&world.get_status(LAPTOP, "flight"), Reason::NeedsGate);
    run_round_trips(&mut world, WATCH, 1);
    run_round_trips(&mut world, LAPTOP, 2);
    assert_committed(&world.get_status(LAPTOP, "flight"));
    assert!(count_items(&world) < ITEM_COUNT / 4);
    assert_eq!(world.get_share(WATCH), 100);
    world.deliver_messages();
    assert_eq!((count_items(&world), world.get_share(WATCH)), (ITEM_COUNT, 100));
}

#[test]
fn early_grant_survives_a_restart_but_not_a_cloud_restore() {
    let mut world = start_large_push([0, 0, 100]);
    let backup = world.log.clone();
    world.split_budget([0, 0, 300]);
    run_round_trips(&mut world, WATCH, 1);
    world.restart_device(WATCH);
    assert_eq!((count_items(&world), world.get_share(WATCH)), (0, 300));
    world.restore_cloud(backup);
    world.sync(WATCH);
    assert_eq!(world.get_share(WATCH), 100);
}

#[test]
fn upload_that_arrives_during_a_reconnect_does_not_delay_its_catch_up() {
    let mut world = World::create_with_shares([0, 0, 0]);
    world.put_from_cloud("item/missed", "value");
    world.round_trip = Duration::from_millis(120);
    // A large backlog of two actors waits for `Welcome`.
    world.get_store(WATCH).put("steps", "8000".repeat(2000)).unwrap();
    world.restart_device(WATCH);
    world.get_store(WATCH).put("steps", "9000").unwrap();
    world.open_link(WATCH);
    world.step_device(WATCH, Vec::new());
    // This evaluates the watch's `Hello`.
    world.get_budget();
    upload_from_laptop(&mut world);
    run_round_trips(&mut world, WATCH, 1);
    let messages = world.take_cloud_messages(WATCH);
    assert!(messages.iter().map(Message::get_bulk_bytes).sum::<usize>() < 50_000);
    world.step_device(WATCH, messages);
    assert_eq!(count_items(&world), 1);
}

#[test]
fn action_behind_a_backlog_of_one_actor_is_decided_in_one_round_trip() {
    let mut world = World::create_with_shares([0, 0, 0]);
    world.get_store(WATCH).put("steps", "9000").unwrap();
    world.get_store(WATCH).submit_action(build_booking("taxi", 10)).unwrap();
    world.open_link(WATCH);
    world.step_device(WATCH, Vec::new());
    run_round_trips(&mut world, WATCH, 1);
    assert_committed(&world.get_status(WATCH, "taxi"));
}

#[test]
fn action_behind_a_small_backlog_of_several_actors_is_decided_in_one_round_trip() {
    let mut world = World::create_with_shares([0, 0, 0]);
    world.round_trip = Duration::from_millis(120);
    world.get_store(PHONE).put("rule/seat", "aisle").unwrap();
    world.sync_peers(PHONE, WATCH);
    world.get_store(WATCH).put("steps", "9000").unwrap();
    world.get_store(WATCH).submit_action(build_booking("taxi", 10)).unwrap();
    world.open_link(WATCH);
    world.step_device(WATCH, Vec::new());
    run_round_trips(&mut world, WATCH, 1);
    assert_committed(&world.get_status(WATCH, "taxi"));
}

#[test]
fn sync_completes_with_the_decision_unless_an_outcome_must_follow() {
    for (executor, is_single_round_trip) in [(Executor::None, true), (Executor::Device, false)] {
        let mut world = World::create_with_shares([0, 0, 0]);
        world.get_store(WATCH).submit_action(Action { executor, ..build_booking("taxi", 10) }).unwrap();
        world.open_link(WATCH);
        world.devices[WATCH].link.as_mut().unwrap().exchange.request_sync();
        world.step_device(WATCH, Vec::new());
        let is_complete = |_: &usize| {
            world.run_round_trip();
            world.devices[WATCH].link.as_ref().unwrap().is_sync_complete
        };
        assert_eq!((1..10).find(is_complete).unwrap() == 1, is_single_round_trip);
        assert_eq!(world.get_store(WATCH).get_status().unwrap().unsynced_writes, 0);
        assert_eq!(world.get_store(WATCH).get_budget(BUDGET).unwrap().spent, 10);
    }
}

#[test]
fn upload_whose_acknowledgements_were_lost_repeats_only_its_first_batch() {
    let (mut world, mut random) = (World::create_with_shares([0, 0, 0]), StdRng::seed_from_u64(1));
    world.round_trip = Duration::from_millis(120);
    let mut value = vec![0; 1000];
    for index in 0..ITEM_COUNT {
        random.fill_bytes(&mut value);
        world.get_store(WATCH).put(&format!("item/{index}"), &value).unwrap();
    }
    world.open_link(WATCH);
    run_round_trips(&mut world, WATCH, 2);
    let lost_messages = world.take_cloud_messages(WATCH);
    let Some(Message::Seen(seen)) = lost_messages.into_iter().rfind(|message| matches!(message, Message::Seen(_)))
    else {
        panic!("the upload was not acknowledged");
    };
    world.disconnect(WATCH);

    let mut exchange = Exchange::for_cloud().with_round_trip(world.round_trip);
    let mut messages = exchange.run_step(world.get_store(WATCH), Vec::new(), usize::MAX).messages;
    let welcome = Message::Welcome(Welcome { seen, ..Welcome::default() });
    messages.extend(exchange.run_step(world.get_store(WATCH), vec![welcome], usize::MAX).messages);
    assert!(messages.contains(&Message::BacklogEnd));
    assert!(messages.iter().map(Message::get_bulk_bytes).sum::<usize>() < 70_000);
}

#[test]
fn large_held_actions_are_compressed_and_a_live_one_waits_behind_few_of_them() {
    const HELD_COUNT: usize = 150;
    let mut world = World::create();
    world.round_trip = Duration::from_millis(25);
    let read_item = |index| world.get_store(LAPTOP).get(&format!("memory/conversation/{index:020}")).unwrap().token;
    let reads: Vec<_> = (0..1000).map(read_item).collect();
    for index in 0..HELD_COUNT {
        let action = Action { reads: reads[..1000 - index].to_vec(), ..Action::new(index.to_string(), "book") };
        world.get_store(LAPTOP).submit_action(action).unwrap();
    }
    world.put_from_cloud(&format!("memory/conversation/{:020}", 999), "changed");

    let mut exchange = Exchange::for_cloud().with_round_trip(world.round_trip);
    let messages = exchange.run_step(world.get_store(LAPTOP), Vec::new(), usize::MAX).messages;
    let sent_count = messages.iter().filter(|message| matches!(message, Message::Packed(_))).count();
    assert!((2..15).contains(&sent_count), "{sent_count}");
    assert!(messages.iter().map(Message::get_bulk_bytes).sum::<usize>() < sent_count * 1000 * 10);
    drop(exchange);

    world.open_link(LAPTOP);
    run_round_trips(&mut world, LAPTOP, 2);
    world.get_store(LAPTOP).submit_action(Action::new("live", "book")).unwrap();
    run_round_trips(&mut world, LAPTOP, 2);
    assert_committed(&world.get_status(LAPTOP, "live"));
    assert!(world.get_store(LAPTOP).get_status().unwrap().held_actions > 0);
    // Each window is answered between two steps, so the window doubles. A fixed one would take 12 round trips.
    run_round_trips(&mut world, LAPTOP, 1);
    assert_refused(&world.get_status(LAPTOP, "0"), Reason::StaleRead);
    (1..HELD_COUNT).for_each(|index| assert_committed(&world.get_status(LAPTOP, &index.to_string())));
}

#[test]
fn large_action_whose_reply_was_lost_is_neither_sent_nor_answered_in_full_again() {
    let count_bytes = |messages: &[Message]| postcard::to_stdvec(messages).unwrap().len();
    for changed_count in [0, 100] {
        let mut world = World::create();
        let keys: Vec<String> = (0..300).map(|index| format!("memory/conversation/{index:020}")).collect();
        let reads = keys.iter().map(|key| world.get_store(WATCH).get(key).unwrap().token).collect();
        world.get_store(WATCH).submit_action(Action { reads, ..Action::new("trip", "book") }).unwrap();
        keys[..changed_count].iter().for_each(|key| world.put_from_cloud(key, "changed"));
        world.open_link(WATCH);
        world.step_device(WATCH, Vec::new());
        let is_response = |message: &Message| matches!(message, Message::Response { .. });
        assert!(world.take_cloud_messages(WATCH).iter().any(is_response));
        world.disconnect(WATCH);

        let messages = Exchange::for_cloud().run_step(world.get_store(WATCH), Vec::new(), usize::MAX).messages;
        assert!(count_bytes(&messages) < 500, "{messages:?}");
        world.open_link(WATCH);
        world.step_device(WATCH, Vec::new());
        let messages = world.take_cloud_messages(WATCH);
        let responses: Vec<Message> = messages.iter().filter(|message| is_response(message)).cloned().collect();
        assert!(count_bytes(&responses) < 500, "{responses:?}");
        world.step_device(WATCH, messages);
        world.deliver_messages();
        let status = world.get_status(WATCH, "trip");
        if changed_count == 0 {
            assert_committed(&status)
        } else {
            assert_refused(&status, Reason::StaleRead)
        }
        assert_eq!(status.changed_keys.len(), changed_count);
    }
}
