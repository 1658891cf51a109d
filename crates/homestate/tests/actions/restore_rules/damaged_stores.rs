//! What a store still knows and reports after damage.

use homestate::Exchange;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

/// Overwrites each `text` in the store `index`.
fn damage_text(world: &mut ArchivedWorld, index: usize, text: &str) {
    world.damage_device(index, |bytes| {
        for offset in 0..bytes.len() {
            if bytes[offset..].starts_with(text.as_bytes()) {
                bytes[offset..offset + text.len()].fill(b'#');
            }
        }
    });
}

/// Runs a session until it is idle or fails.
fn try_sync(world: &mut ArchivedWorld, index: usize) -> Result<(), Error> {
    let (session, mut exchange, mut incoming) = (u64::MAX, Exchange::for_cloud(), Vec::new());
    let world = &mut **world;
    world.authority.open_session(session, world.get_store(index).get_principal().clone());
    let result = loop {
        let step = exchange.run_step(world.get_store(index), incoming, usize::MAX);
        step.messages.into_iter().for_each(|message| world.authority.receive(session, message));
        world.run_rounds();
        incoming = std::iter::from_fn(|| world.authority.poll_message(&mut world.log, session).unwrap()).collect();
        if step.error.is_some() || incoming.is_empty() {
            break step.error.map_or(Ok(()), Err);
        }
    };
    world.authority.close_session(session);
    world.run_rounds();
    result
}

/// The session that starts the reupload ends, and the next one completes the repair.
fn repair_store(world: &mut ArchivedWorld, index: usize) {
    assert!(matches!(try_sync(world, index), Ok(()) | Err(Error::Damaged(_))));
    world.sync(index);
}

#[test]
fn repaired_store_reports_the_commit_that_the_restore_lost() {
    let mut world = ArchivedWorld::create();
    pay(&mut world, PHONE);
    world.restore();
    world.damage_device(PHONE, |bytes| bytes[4096..8192].fill(0));
    repair_store(&mut world, PHONE);
    assert_repeat_is_duplicate(&mut world);
}

#[test]
fn reupload_does_not_pass_a_damaged_write_that_an_awaited_store_has() {
    let mut world = ArchivedWorld::create();
    pay(&mut world, PHONE);
    world.advance_archive();
    // Each record fills most of a page, because these values do not compress.
    let build_value = |seed: u64| {
        let mut value = vec![0; 3000];
        StdRng::seed_from_u64(seed).fill(&mut value[..]);
        value
    };
    let keys = ["first", "damaged-write", "last"];
    for (seed, key) in (0..).zip(keys) {
        world.get_store(PHONE).put(key, build_value(seed)).unwrap();
        world.sync_all();
        world.sync(LAPTOP);
    }
    world.restore();
    world.damage_device(PHONE, |bytes| {
        let value = build_value(1);
        let offset = bytes.windows(32).position(|window| *window == value[..32]).unwrap();
        bytes[offset] ^= 0xff;
    });
    // The wait ends, and the store reports, within one session.
    world.connect(PHONE);
    world.sync(LAPTOP);
    for (index, key) in [LAPTOP, PHONE].into_iter().flat_map(|index| keys.map(|key| (index, key))) {
        assert_eq!(world.get_store(index).get(key).unwrap().item.versions.len(), 1, "{key}");
    }
    assert!(world.list_awaited().is_empty() && world.get_store(PHONE).get_losses().unwrap().is_empty());
}

#[test]
fn rebuilt_store_refuses_a_removed_peer_and_a_replaced_cluster() {
    for damaged_text in ["no such text", "revocations"] {
        let mut world = ArchivedWorld::create();
        let mut old_cluster = world.restore();
        world.start_call(build_removal(PHONE));
        world.sync(LAPTOP);
        damage_text(&mut world, LAPTOP, damaged_text);
        let step = Exchange::for_peer(get_device_id(PHONE)).run_step(world.get_store(LAPTOP), Vec::new(), usize::MAX);
        assert_eq!(step.messages, [Message::Close(CloseReason::DeviceRemoved)]);
        world.switch_cluster(&mut old_cluster);
        assert!(matches!(try_sync(&mut world, LAPTOP), Err(Error::Closed(CloseReason::StaleGeneration))));
    }
}

#[test]
fn store_that_lost_a_commit_leaves_its_cancellation_to_the_gate() {
    let mut world = ArchivedWorld::create();
    pay(&mut world, PHONE);
    world.sync(LAPTOP);
    world.restore();
    world.damage_device(PHONE, |bytes| bytes.truncate(4096));
    world.damage_device(LAPTOP, |bytes| bytes.truncate(4096));
    [LAPTOP, PHONE].into_iter().for_each(|index| repair_store(&mut world, index));
    world.submit(PHONE, build_payment("first"));
    assert_held(&world.get_store(PHONE).cancel_action("first").unwrap(), Reason::Cancelling);
}

#[test]
fn write_of_the_gate_does_not_end_a_repairs_wait_for_its_submitter() {
    let mut world = ArchivedWorld::new(World::create());
    let (fresh_from, writes) = (
        vec![get_device_id(WATCH)],
        vec![homestate::action::ActionWrite { key: "booking".into(), value: Some("booked".into()) }],
    );
    assert_held(
        &world.submit_and_sync(PHONE, Action { fresh_from, writes, ..Action::new("trip", "book") }),
        Reason::FreshFrom,
    );
    world.get_store(PHONE).put("document", "max=1000").unwrap();
    world.sync_peers(PHONE, LAPTOP);
    world.get_store(LAPTOP).put("reference", "document").unwrap();
    world.sync(WATCH);
    damage_text(&mut world, LAPTOP, "max=1000");
    world.sync(LAPTOP);
    assert_eq!(["booking", "reference"].map(|key| world.log.get_item(key).unwrap().is_absent()), [false, true]);
}
