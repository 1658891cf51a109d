//! The rules of a leaf. In each world the laptop and the phone are full replicas, and the watch is a leaf.

mod actions;
mod archived;
mod erasure_order;
mod lost_cursor;
mod peers;
mod received_writes;
mod returned_commits;
mod staged_reports;
mod subscriptions;

use homestate::{Exchange, LeafSubscription, exchange::Event};

use super::*;

/// The watch has not synchronized.
fn enroll_watch(prefixes: &[&str]) -> World {
    let mut world = World::create_with_devices(2);
    assert_eq!(world.enroll_store(Some(LeafSubscription::for_prefixes(prefixes.iter().copied()))), WATCH);
    world
}

/// The watch subscribes to `rule/`. The cloud has no archive.
fn create_world() -> World {
    let mut world = enroll_watch(&["rule/"]);
    world.sync_all();
    world
}

fn create_archived_world() -> ArchivedWorld {
    let mut world = ArchivedWorld::new(create_world());
    (0..3).for_each(|index| sync_with_archive(&mut world, index));
    world
}

/// Synchronizes the device while the archive keeps up.
fn sync_with_archive(world: &mut ArchivedWorld, index: usize) {
    world.connect(index);
    (0..4).for_each(|_| world.advance_archive());
    world.disconnect(index);
}

fn put(world: &World, index: usize, key: &str, value: &str) -> Version {
    world.get_store(index).get(key).unwrap();
    world.get_store(index).put(key, value).unwrap()
}

fn read_values(world: &World, index: usize, key: &str) -> Vec<String> {
    let item = world.get_store(index).get(key).unwrap().item;
    let mut values = Vec::from_iter(item.iter_values().map(|value| String::from_utf8(value.to_vec()).unwrap()));
    values.sort();
    values
}

#[track_caller]
fn assert_everywhere(world: &World, key: &str, expected: &[&str]) {
    (0..3).for_each(|index| assert_eq!(read_values(world, index, key), expected, "{key} on device {index}"));
}

fn count_pending_writes(world: &World, index: usize) -> usize {
    world.get_store(index).read(|view| Ok(view.get_knowledge()?)).unwrap().unpositioned.iter().count()
}

/// How a session between two devices ends.
#[derive(Debug, PartialEq)]
enum PeerResult {
    Synchronized,
    Stalled,
    Failed(String),
}

fn run_peer_session(world: &World, left: usize, right: usize) -> PeerResult {
    let stores = [world.get_store(left), world.get_store(right)];
    let mut exchanges = [1, 0].map(|other| Exchange::for_peer(stores[other].get_principal().device));
    let (mut messages, mut idle_count, mut synchronized_count) = (Vec::new(), 0, 0);
    for side in [0, 1].into_iter().cycle() {
        let step = exchanges[side].run_step(stores[side], messages, usize::MAX);
        synchronized_count += step.events.iter().filter(|event| **event == Event::Synchronized).count();
        if let Some(error) = step.error {
            exchanges[1 - side].run_step(stores[1 - side], step.messages, usize::MAX);
            return PeerResult::Failed(error.to_string());
        }
        messages = step.messages;
        idle_count = if messages.is_empty() { idle_count + 1 } else { 0 };
        if idle_count == 2 {
            break;
        }
    }
    if synchronized_count == 2 { PeerResult::Synchronized } else { PeerResult::Stalled }
}

#[track_caller]
fn assert_peer_failure(world: &World, index: usize, expected: &str) {
    let result = run_peer_session(world, WATCH, index);
    assert!(matches!(&result, PeerResult::Failed(cause) if cause.contains(expected)), "{result:?}");
}

#[track_caller]
fn sync_watch_with(world: &World, index: usize) {
    assert_eq!(run_peer_session(world, WATCH, index), PeerResult::Synchronized);
}

/// Connects, and returns the error that ends the session.
fn sync_until_error(world: &mut World, index: usize) -> String {
    world.open_link(index);
    for _ in 0..10 {
        let messages = world.take_cloud_messages(index);
        let World { devices, authority, .. } = world;
        let TestDevice { store, link: Some(link), .. } = &mut devices[index] else { unreachable!() };
        let step = link.exchange.run_step(store, messages, usize::MAX);
        step.messages.into_iter().for_each(|message| authority.receive(link.session, message));
        if let Some(error) = step.error {
            world.disconnect(index);
            return error.to_string();
        }
    }
    panic!("the session of device {index} has not failed");
}
