//! What a store still knows and reports after damage.

mod action_predecessors;
mod erasures;
mod late_originals;
mod lost_counters;
mod lost_decisions;
mod lost_enrollments;
mod lost_markers;
mod lost_watches;
mod offline_use;
mod partial_groups;
mod repeated_restores;
mod rewound_stores;
mod superseded_values;

use homestate::Exchange;
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

/// Overwrites each `text` in the store `index`.
pub(super) fn damage_text(world: &mut ArchivedWorld, index: usize, text: &str) {
    world.damage_device(index, |bytes| {
        for offset in 0..bytes.len() {
            if bytes[offset..].starts_with(text.as_bytes()) {
                bytes[offset..offset + text.len()].fill(b'#');
            }
        }
    });
}

/// Runs a session until it is idle or fails.
pub(super) fn try_sync(world: &mut ArchivedWorld, index: usize) -> Result<(), Error> {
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
pub(super) fn repair_store(world: &mut ArchivedWorld, index: usize) {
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
    // The reply does not arrive, so the guard lacks the commit too.
    world.submit(PHONE, build_payment("first"));
    world.open_link(PHONE);
    world.step_device(PHONE, Vec::new());
    world.take_cloud_messages(PHONE);
    world.sync(LAPTOP);
    assert_committed(&world.get_status(LAPTOP, "first"));
    world.restore();
    world.damage_device(PHONE, |bytes| bytes.truncate(4096));
    world.damage_device(LAPTOP, |bytes| bytes.truncate(4096));
    [LAPTOP, PHONE].into_iter().for_each(|index| repair_store(&mut world, index));
    world.submit(PHONE, build_payment("first"));
    assert_held(&world.get_store(PHONE).cancel_action("first").unwrap(), Reason::Cancelling);
}

#[test]
fn store_that_lost_a_received_commit_does_not_cancel_it() {
    let mut world = ArchivedWorld::create();
    pay(&mut world, PHONE);
    world.sync(LAPTOP);
    world.restore();
    [PHONE, LAPTOP].into_iter().for_each(|index| world.damage_device(index, |bytes| bytes.truncate(4096)));
    [LAPTOP, PHONE].into_iter().for_each(|index| repair_store(&mut world, index));
    let effect_count = world.effects.len();
    world.submit(PHONE, build_payment("first"));
    let status = world.get_store(PHONE).cancel_action("first").unwrap();
    assert_committed(&status);
    assert_eq!((status.outcome, status.reason), (Some(Outcome::Unknown), Some(Reason::NotCancelled)));
    [PHONE, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_committed(&world.get_status(PHONE, "first"));
    assert_eq!(world.effects.len(), effect_count);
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

/// Repairs the phone from the laptop, so that no cloud confirms it.
fn repair_phone_from_peer(world: &mut ArchivedWorld) {
    world.damage_device(PHONE, |_| {});
    world.sync_peers(PHONE, LAPTOP);
    assert_committed(&world.get_status(PHONE, "first"));
}

#[test]
fn two_repairs_without_a_loss_need_no_override() {
    let mut world = ArchivedWorld::create();
    pay(&mut world, PHONE);
    world.sync_all();
    repair_phone_from_peer(&mut world);
    repair_phone_from_peer(&mut world);
    world.restore();
    world.sync_all();
    assert!(world.list_awaited().is_empty());
}

#[test]
fn rollback_to_a_backup_from_after_a_repair_needs_an_override() {
    for repairs_again in [false, true] {
        let mut world = ArchivedWorld::create();
        pay(&mut world, PHONE);
        world.sync_all();
        repair_phone_from_peer(&mut world);
        let backup = world.take_backup(PHONE);
        assert_committed(&world.submit_and_sync(PHONE, Action::new("second", "book")));
        world.reopen_device(PHONE, Some(&backup));
        if repairs_again {
            repair_phone_from_peer(&mut world);
        }
        world.restore();
        world.sync_all();
        assert_eq!(world.list_awaited(), [PHONE]);
    }
}

#[test]
fn commit_that_a_restore_and_damage_have_lost_does_not_commit_again_after_an_override() {
    for executor in [Executor::Device, Executor::None] {
        let (mut world, action) = (ArchivedWorld::create(), Action { executor, ..Action::new("trip", "book") });
        assert_committed(&world.submit_and_sync(PHONE, action.clone()));
        let effect_count = world.effects.len();
        world.restore();
        world.sync(LAPTOP);
        // It destroys the records of the log, and no local record.
        world.damage_device(PHONE, |bytes| bytes.chunks_mut(4096).for_each(destroy_record_page));
        repair_store(&mut world, PHONE);
        assert_eq!(world.list_awaited(), [PHONE]);
        world.start_call(OVERRIDE);
        world.advance_archive();
        let status = world.submit_and_sync(PHONE, action);
        assert_committed(&status);
        assert_eq!((status.outcome, world.effects.len()), (Some(Outcome::Unknown), effect_count));
        assert_eq!(contract::get_record(&mut world.log, &ActionId::new("trip", get_device_id(PHONE))).unwrap(), None);
    }
}

/// Changes a byte of `page` that belongs to no row, so that only the rows with their own checksums are salvaged.
fn destroy_record_page(page: &mut [u8]) {
    page[2] ^= 0xff;
}

/// The phone has only the gate's reply to a commit with a write when the cloud is restored.
fn restore_after_reply(is_record_uploaded: bool) -> ArchivedWorld {
    let mut world = ArchivedWorld::create();
    let writes = vec![homestate::action::ActionWrite { key: "booking".into(), value: Some("booked".into()) }];
    world.submit(PHONE, Action { writes, ..build_payment("trip") });
    world.open_link(PHONE);
    world.step_device(PHONE, Vec::new());
    let mut messages = world.take_cloud_messages(PHONE);
    messages.retain(|message| matches!(message, Message::Welcome(_) | Message::Response { .. }));
    world.step_device(PHONE, messages);
    if is_record_uploaded {
        // The outcome is a write of the record.
        world.run_effects(PHONE);
    }
    assert_committed(&world.get_status(PHONE, "trip"));
    world.restore();
    world
}

fn lose_replied_commit(is_record_uploaded: bool) -> ArchivedWorld {
    let mut world = restore_after_reply(is_record_uploaded);
    damage_text(&mut world, PHONE, "action/decided/");
    repair_store(&mut world, PHONE);
    world.sync_all();
    world.start_call(OVERRIDE);
    world.advance_archive();
    world
}

#[test]
fn writes_of_a_lost_commit_return_if_only_its_progress_is_destroyed() {
    let mut world = lose_replied_commit(true);
    assert_eq!(world.log.get_item("booking").unwrap().versions.len(), 1);
}

#[test]
fn report_names_the_keys_of_an_action_whose_decision_is_destroyed() {
    let losses = lose_replied_commit(false).get_store(PHONE).get_losses().unwrap();
    assert!(losses.records.contains(&r#"action "trip" with writes of ["booking"]"#.to_owned()), "{losses}");
}

const OVERWRITTEN_KEYS: [&str; 4] = ["first", "second", "third", "last"];

/// Each record fills most of a page, because these values do not compress.
pub(super) fn build_value(key: &str) -> Vec<u8> {
    let mut value = vec![0; 3000];
    StdRng::seed_from_u64(key.bytes().map(u64::from).sum()).fill(&mut value[..]);
    value
}

/// The restore loses the phone's overwrites, which the laptop has received and the watch has not.
fn lose_overwrites() -> ArchivedWorld {
    lose_overwrites_of(&[PHONE, LAPTOP])
}

fn lose_overwrites_of(indexes: &[usize]) -> ArchivedWorld {
    let mut world = ArchivedWorld::new(World::create());
    OVERWRITTEN_KEYS.iter().for_each(|key| _ = world.get_store(PHONE).put(key, "old").unwrap());
    [PHONE, LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
    world.advance_archive();
    for key in OVERWRITTEN_KEYS {
        world.get_store(PHONE).put(key, build_value(key)).unwrap();
        indexes.iter().for_each(|index| world.sync(*index));
    }
    world.restore();
    world
}

fn damage_overwrite(world: &mut ArchivedWorld, index: usize, key: &str) {
    damage_values(world, index, &[key]);
}

/// Destroys each row that has the `build_value` of one of `keys`.
pub(super) fn damage_values(world: &mut ArchivedWorld, index: usize, keys: &[&str]) {
    let values = Vec::from_iter(keys.iter().map(|key| build_value(key)));
    world.damage_device(index, |bytes| {
        let is_match = |offset: &usize| values.iter().any(|value| bytes[*offset..].starts_with(&value[..32]));
        let offsets = Vec::from_iter((0..bytes.len()).filter(is_match));
        offsets.into_iter().for_each(|offset| bytes[offset] ^= 0xff);
    });
}

/// Runs sessions of each store in turn, and asserts after each that no item is absent from the log.
fn run_sessions(world: &mut ArchivedWorld, indexes: &[usize]) {
    // No activation waits for the archive.
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    for &index in indexes {
        assert!(matches!(try_sync(world, index), Ok(()) | Err(Error::Damaged(_))));
        OVERWRITTEN_KEYS.iter().for_each(|key| assert!(!world.log.get_item(key).unwrap().is_absent(), "{key}"));
    }
}

fn assert_overwrites_everywhere(world: &mut ArchivedWorld) {
    world.sync_all();
    for (index, key) in [LAPTOP, PHONE, WATCH].into_iter().flat_map(|index| OVERWRITTEN_KEYS.map(|key| (index, key))) {
        let item = world.get_store(index).get(key).unwrap().item;
        assert!(item.versions.len() == 1 && item.iter_values().eq([&build_value(key)]), "{key} on store {index}");
    }
}

#[test]
fn write_that_one_damaged_store_skips_returns_from_the_other() {
    // The second store plans its reupload after the first one's, or before it.
    for order in [[PHONE, PHONE, LAPTOP], [PHONE, LAPTOP, PHONE], [LAPTOP, LAPTOP, PHONE], [LAPTOP, PHONE, LAPTOP]] {
        let mut world = lose_overwrites();
        damage_overwrite(&mut world, PHONE, "second");
        damage_overwrite(&mut world, LAPTOP, "third");
        run_sessions(&mut world, &[PHONE, LAPTOP, WATCH]);
        run_sessions(&mut world, &order);
        run_sessions(&mut world, &[LAPTOP, PHONE].repeat(4));
        assert_overwrites_everywhere(&mut world);
    }
}

#[test]
fn write_that_a_damaged_store_skips_returns_from_an_intact_store_after_an_override() {
    let mut world = lose_overwrites();
    damage_overwrite(&mut world, PHONE, "second");
    world.start_call(OVERRIDE);
    world.advance_archive();
    run_sessions(&mut world, &[PHONE, PHONE, PHONE, WATCH]);
    assert_eq!(world.get_store(PHONE).get_losses().unwrap().write_count, 1);
    run_sessions(&mut world, &[LAPTOP]);
    assert_overwrites_everywhere(&mut world);
}

#[test]
fn skipped_write_returns_from_a_store_that_never_received_its_position() {
    for is_holder_damaged in [false, true] {
        let mut world = ArchivedWorld::new(World::create());
        OVERWRITTEN_KEYS.iter().for_each(|key| _ = world.get_store(PHONE).put(key, "old").unwrap());
        [PHONE, LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
        world.advance_archive();
        let mut backups = Vec::new();
        for key in OVERWRITTEN_KEYS {
            world.get_store(PHONE).put(key, build_value(key)).unwrap();
            world.sync_peers(PHONE, LAPTOP);
            backups.push(world.take_backup(PHONE));
        }
        // The laptop has them as pending writes, and the phone receives each in a record of its own.
        for backup in &backups {
            world.reopen_device(PHONE, Some(backup));
            world.sync(PHONE);
            world.sync(WATCH);
        }
        world.restore();
        damage_overwrite(&mut world, WATCH, "second");
        world.start_call(build_removal(PHONE));
        world.start_call(OVERRIDE);
        world.advance_archive();
        run_sessions(&mut world, &[WATCH; 3]);
        assert_eq!(world.get_store(WATCH).get_losses().unwrap().write_count, 1);
        assert!(world.log.get_item("second").unwrap().iter_values().eq(["old"]));
        if is_holder_damaged {
            world.damage_device(LAPTOP, |_| {});
        }
        run_sessions(&mut world, &[LAPTOP; 3]);
        assert!(world.log.get_item("second").unwrap().iter_values().any(|value| *value == build_value("second")));
    }
}

#[test]
fn write_waits_for_every_device_if_the_holders_of_its_damaged_dependency_are_unknown() {
    // An earlier release wrote neither document, and damage may destroy them.
    for (author, is_upgraded) in [(PHONE, false), (PHONE, true), (LAPTOP, false), (LAPTOP, true)] {
        let mut world = ArchivedWorld::create();
        world.get_store(author).put("document", build_value("document")).unwrap();
        world.sync_peers(PHONE, LAPTOP);
        world.get_store(LAPTOP).put("reference", build_value("reference")).unwrap();
        let names = ["repair/relayed-actors", "repair/peer-copies"];
        for name in names.iter().filter(|_| is_upgraded) {
            world.get_store(LAPTOP).write(|transaction| transaction.delete_document(name)).unwrap();
        }
        world.damage_device(LAPTOP, |bytes| {
            let value = build_value("document");
            let has_text = |page: &[u8], text: &[u8]| page.windows(text.len()).any(|window| window == text);
            bytes.chunks_mut(4096).filter(|page| has_text(page, &value[..32])).for_each(|page| page.fill(0));
            for offset in 0..bytes.len() {
                if names.iter().any(|name| bytes[offset..].starts_with(name.as_bytes())) {
                    bytes[offset] = b'#';
                }
            }
        });
        world.sync(LAPTOP);
        assert!(world.log.get_item("reference").unwrap().is_absent());
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert!(["document", "reference"].iter().all(|key| !world.log.get_item(key).unwrap().is_absent()));
    }
}

#[test]
fn predecessor_of_a_destroyed_write_returns_from_a_store_in_which_it_is_live() {
    let mut world = ArchivedWorld::new(World::create());
    OVERWRITTEN_KEYS.iter().for_each(|key| _ = world.get_store(PHONE).put(key, "old").unwrap());
    [PHONE, LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
    world.advance_archive();
    world.get_store(PHONE).put("first", build_value("predecessor")).unwrap();
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    for key in ["first", "last"] {
        world.get_store(PHONE).put(key, build_value(key)).unwrap();
        world.sync(PHONE);
    }
    world.restore();
    damage_values(&mut world, PHONE, &["predecessor", "first"]);
    world.start_call(OVERRIDE);
    world.advance_archive();
    run_sessions(&mut world, &[PHONE, PHONE, PHONE, LAPTOP]);
    assert!(world.log.get_item("first").unwrap().iter_values().eq([&build_value("predecessor")]));
}

#[test]
fn one_reupload_passes_the_superseded_writes_after_a_skipped_one() {
    let mut world = ArchivedWorld::new(World::create());
    world.advance_archive();
    // No intact write names the phone's last one.
    let writes = [(PHONE, "first"), (PHONE, "second"), (PHONE, "third/a"), (LAPTOP, "third/bb"), (LAPTOP, "third/ccc")];
    for (index, name) in writes {
        world.sync(index);
        let (store, key) = (world.get_store(index), name.split('/').next().unwrap());
        let token = store.get(key).unwrap().token;
        store.save_write(homestate::Write::put(key, build_value(name)).with_replaces(token)).unwrap();
        [index, PHONE].into_iter().for_each(|index| world.sync(index));
    }
    world.restore();
    damage_values(&mut world, PHONE, &["first", "third/bb"]);
    world.start_call(OVERRIDE);
    world.advance_archive();
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    // One session ends for the reupload, and one for the download after it.
    let results = [(); 3].map(|()| try_sync(&mut world, PHONE).is_ok());
    assert_eq!((results, world.get_store(PHONE).is_repairing()), ([false, false, true], false));
}

#[test]
fn held_action_ends_although_a_repair_has_kept_only_the_removal_of_its_index_entry() {
    let mut world = ArchivedWorld::new(World::create());
    let submit_held = |world: &mut ArchivedWorld, request_id| {
        let action = Action { fresh_from: vec![get_device_id(WATCH)], ..Action::new(request_id, "book") };
        assert_held(&world.submit_and_sync(PHONE, action), Reason::FreshFrom);
    };
    let fill_page = |world: &mut ArchivedWorld, key| {
        world.get_store(PHONE).put(key, build_value(key)).unwrap();
        world.sync(PHONE);
    };
    submit_held(&mut world, "trip");
    world.advance_archive();
    fill_page(&mut world, "first");
    world.get_store(PHONE).cancel_action("trip").unwrap();
    world.sync(PHONE);
    ["second", "third"].into_iter().for_each(|key| fill_page(&mut world, key));
    submit_held(&mut world, "later");
    world.restore();
    damage_text(&mut world, PHONE, "\0action/trip");
    world.start_call(OVERRIDE);
    world.advance_archive();
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    (0..3).for_each(|_| _ = try_sync(&mut world, PHONE));
    [PHONE, LAPTOP, WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_ne!(world.get_status(PHONE, "trip").state, homestate::action::ActionState::Held);
}

#[test]
fn writes_of_a_lost_commit_return_if_only_their_report_is_destroyed() {
    let mut world = restore_after_reply(true);
    // The laptop keeps the hold open, and the second restore loses the phone's upload.
    world.sync(PHONE);
    world.restore();
    damage_text(&mut world, PHONE, "\0reported/");
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    [PHONE, LAPTOP].repeat(4).into_iter().for_each(|index| _ = try_sync(&mut world, index));
    world.start_call(OVERRIDE);
    world.advance_archive();
    assert!(world.log.get_item("booking").unwrap().iter_values().eq(["booked"]));
}

#[test]
fn held_action_waits_for_a_damaged_write_that_a_peer_has() {
    // The action refers to the damaged write, or overwrites it. The write is the device's own, or a relayed one.
    for (key, author) in [("reference", LAPTOP), ("document", LAPTOP), ("reference", PHONE)] {
        let mut world = ArchivedWorld::create();
        world.get_store(author).put("document", build_value("document")).unwrap();
        world.sync_peers(PHONE, LAPTOP);
        let writes = vec![homestate::action::ActionWrite { key: key.into(), value: Some("booked".into()) }];
        world.submit(LAPTOP, Action { writes, ..Action::new("trip", "book") });
        damage_overwrite(&mut world, LAPTOP, "document");
        world.sync(LAPTOP);
        assert!(world.log.get_item(key).unwrap().is_absent());
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert_committed(&world.get_status(LAPTOP, "trip"));
        assert!(world.log.get_item(key).unwrap().iter_values().eq(["booked"]));
        assert!(!world.log.get_item("document").unwrap().is_absent());
    }
}

/// As [`lose_overwrites`], but every store has them. The phone's copy of the second is damaged, and the hold is overridden.
fn lose_overwrites_of_every_store() -> ArchivedWorld {
    let mut world = lose_overwrites_of(&[PHONE, LAPTOP, WATCH]);
    damage_overwrite(&mut world, PHONE, "second");
    world.start_call(OVERRIDE);
    world.advance_archive();
    world
}

fn overwrite_second_key(world: &mut ArchivedWorld, index: usize) {
    let token = world.get_store(index).get("second").unwrap().token;
    world.get_store(index).save_write(homestate::Write::put("second", "newer").with_replaces(token)).unwrap();
}

#[test]
fn overwrite_of_a_skipped_write_supersedes_its_copy_in_either_order() {
    for order in [[LAPTOP, WATCH], [WATCH, LAPTOP]] {
        let mut world = lose_overwrites_of_every_store();
        overwrite_second_key(&mut world, WATCH);
        run_sessions(&mut world, &[PHONE; 3]);
        run_sessions(&mut world, &order);
        world.sync_all();
        for index in [PHONE, LAPTOP, WATCH] {
            let item = world.get_store(index).get("second").unwrap().item;
            assert!(item.iter_values().eq(["newer"]), "store {index} in {order:?}: {:?}", item.get_version_ids());
        }
    }
}

#[test]
fn write_that_arrives_before_the_reupload_that_skips_it_gets_no_copy() {
    let mut world = lose_overwrites_of_every_store();
    run_sessions(&mut world, &[PHONE, LAPTOP]);
    overwrite_second_key(&mut world, LAPTOP);
    run_sessions(&mut world, &[LAPTOP, PHONE, PHONE, WATCH]);
    assert!(world.log.get_item("second").unwrap().iter_values().eq(["newer"]));
}

#[test]
fn repair_reports_its_destroyed_write_that_another_store_has_skipped() {
    let mut world = lose_overwrites();
    // With this concurrent value the item does not look as if it had gone back to an older one.
    world.get_store(WATCH).put("second", "concurrent").unwrap();
    [PHONE, LAPTOP].into_iter().for_each(|index| damage_overwrite(&mut world, index, "second"));
    world.start_call(OVERRIDE);
    world.advance_archive();
    run_sessions(&mut world, &[WATCH, PHONE, PHONE, PHONE, LAPTOP, LAPTOP]);
    let losses = world.get_store(LAPTOP).get_losses().unwrap();
    assert!(losses.writes.iter().any(|write| write.key.as_deref() == Some("second")), "{losses}");
}

#[test]
fn held_action_whose_content_is_destroyed_asks_for_its_resubmission() {
    let mut world = ArchivedWorld::new(World::create());
    let action =
        Action { fresh_from: vec![get_device_id(WATCH), get_device_id(LAPTOP)], ..Action::new("trip", "book") };
    assert_held(&world.submit_and_sync(PHONE, action.clone()), Reason::FreshFrom);
    for key in ["first", "second"] {
        world.get_store(PHONE).put(key, build_value(key)).unwrap();
        world.sync(PHONE);
    }
    // The gate writes the record again, so that the phone has it in another page than the content.
    [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    world.restore();
    ["\0held/trip", "action/held/", "action/content/"]
        .into_iter()
        .for_each(|text| damage_text(&mut world, PHONE, text));
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    world.start_call(OVERRIDE);
    [PHONE, PHONE, PHONE, WATCH, PHONE].into_iter().for_each(|index| _ = try_sync(&mut world, index));
    let status = world.get_status(PHONE, "trip");
    assert_held(&status, Reason::NeedsGate);
    assert!(status.detail.as_ref().is_some_and(|detail| detail.ends_with("submit it again")), "{status:?}");
    world.submit_and_sync(PHONE, action);
    [WATCH, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_committed(&world.get_status(PHONE, "trip"));
}
