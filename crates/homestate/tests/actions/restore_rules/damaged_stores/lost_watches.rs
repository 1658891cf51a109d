//! Damage or a restore takes the documents with which the store watches the reads of a commit.

use homestate_core::contract::ContestedCause;

use super::*;

#[test]
fn concurrent_write_contests_a_commit_whose_watch_has_lost_its_index_entry() {
    for kind in ["timer", "book"] {
        let mut world = ArchivedWorld::new(World::create());
        world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
        world.get_store(PHONE).put("rule/red-eye", "no").unwrap();
        let reads = vec![world.get_store(LAPTOP).list("rule/").unwrap().token];
        assert_committed(&world.submit_and_sync(LAPTOP, Action { reads, ..Action::new("trip", kind) }));
        damage_text(&mut world, LAPTOP, "watched/");
        [LAPTOP, PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        assert!(world.get_status(LAPTOP, "trip").contested, "{kind}");
    }
}

#[test]
fn store_that_is_restored_without_its_guard_and_then_damaged_watches_its_lost_commit() {
    for kind in ["timer", "book"] {
        let mut world = ArchivedWorld::new(World::create());
        world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
        let restored = world.copy_device(PHONE);
        world.get_store(LAPTOP).put("rule/red-eye", "no").unwrap();
        let action = build_reading_action(&world, kind);
        assert_committed(&world.submit_and_sync(PHONE, action));
        world.damage_device(restored, |_| {});
        [LAPTOP, restored, restored].into_iter().for_each(|index| world.sync(index));
        assert_eq!(world.get_status(restored, "trip").contested_cause, Some(ContestedCause::Unverifiable), "{kind}");
    }
}

#[test]
fn repair_after_a_restore_does_not_resume_a_watch_that_has_ended() {
    let mut world = ArchivedWorld::new(World::create());
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    let backup = world.take_backup(PHONE);
    assert_committed(&world.submit(PHONE, Action::new("lost", "timer")));
    world.reopen_device(PHONE, Some(&backup));
    (0..2).for_each(|_| world.sync(PHONE));
    world.get_store(LAPTOP).put("unrelated", "concurrent").unwrap();
    let action = build_reading_action(&world, "book");
    assert_committed(&world.submit_and_sync(PHONE, action));
    world.advance_time(4 * DAY_MS);
    let action =
        Action { reads: vec![world.get_store(LAPTOP).get("other").unwrap().token], ..Action::new("ask", "book") };
    assert_committed(&world.submit_and_sync(LAPTOP, action));
    world.sync(PHONE);
    damage_text(&mut world, PHONE, "own-actor/");
    // The laptop's watch asks for the positions of all devices, which end the phone's watch too.
    world.advance_time(8 * DAY_MS);
    [LAPTOP, WATCH, LAPTOP, PHONE, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_eq!(world.get_status(PHONE, "trip").contested_cause, None);
}

#[test]
fn repair_without_a_loss_does_not_resume_an_ended_watch_whose_record_changes() {
    let mut world = ArchivedWorld::new(World::create());
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    let action = build_reading_action(&world, "book");
    assert_committed(&world.submit_and_sync(PHONE, action));
    world.advance_time(8 * DAY_MS);
    [PHONE, LAPTOP, WATCH, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    // The guard's entry with the reads expires.
    world.advance_time(8 * DAY_MS);
    world.get_store(PHONE).report_outcome("trip", Outcome::Succeeded.into()).unwrap();
    world.damage_device(PHONE, |_| {});
    (0..2).for_each(|_| world.sync(PHONE));
    let watches = world.get_store(PHONE).read(|view| view.list_documents::<()>("action/watch/")).unwrap();
    assert!(watches.is_empty(), "{watches:?}");
}

#[derive(Clone, Copy, Debug)]
enum Loss {
    Damage,
    Backup,
}

/// Returns a world without an archive delay, in which the phone has a copy, and the index of that copy.
fn create_world_with_copy() -> (ArchivedWorld, usize) {
    let mut world = ArchivedWorld::new(World::create());
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    let copy = world.copy_device(PHONE);
    [copy, PHONE, copy, PHONE].into_iter().for_each(|index| world.sync(index));
    (world, copy)
}

fn build_reading_action(world: &World, kind: &str) -> Action {
    Action { reads: vec![world.get_store(PHONE).list("rule/").unwrap().token], ..Action::new("trip", kind) }
}

#[test]
fn write_of_a_local_commit_does_not_contest_it_after_a_loss_beside_a_copy() {
    for loss in [Loss::Damage, Loss::Backup] {
        let (mut world, copy) = create_world_with_copy();
        let backup = world.take_backup(PHONE);
        let write = serde_json::from_str(r#"{"key": "rule/action", "value": "yes"}"#).unwrap();
        let action = Action { writes: vec![write], ..build_reading_action(&world, "timer") };
        assert_committed(&world.submit_and_sync(PHONE, action));
        match loss {
            Loss::Damage => damage_text(&mut world, PHONE, "action/"),
            Loss::Backup => world.reopen_device(PHONE, Some(&backup)),
        }
        (0..2).for_each(|_| world.sync(PHONE));
        assert_eq!(world.get_status(PHONE, "trip").contested_cause, None, "{loss:?}");

        // The first write of this actor follows the loss, so the store cannot have made it.
        world.restart_device(copy);
        world.get_store(copy).put("rule/red-eye", "no").unwrap();
        [copy, PHONE].into_iter().for_each(|index| world.sync(index));
        assert_eq!(world.get_status(PHONE, "trip").contested_cause, Some(ContestedCause::Write), "{loss:?}");
    }
}

#[test]
fn write_of_either_store_is_unverifiable_after_damage_to_the_list_of_own_actors() {
    for is_copy_writing in [false, true] {
        let (mut world, copy) = create_world_with_copy();
        // The gate's reply precedes the download, so the next write of the phone has not read the commit's position.
        world.connect(PHONE);
        world.get_store(PHONE).submit_action(build_reading_action(&world, "book")).unwrap();
        world.step_device(PHONE, Vec::new());
        let mut messages = world.take_cloud_messages(PHONE);
        messages.retain(|message| matches!(message, Message::Response { .. }));
        world.step_device(PHONE, messages);
        assert_committed(&world.get_status(PHONE, "trip"));
        world.disconnect(PHONE);
        let writer = if is_copy_writing { copy } else { PHONE };
        world.get_store(writer).put("rule/red-eye", "no").unwrap();
        damage_text(&mut world, PHONE, "own-actor/");
        [copy, PHONE, PHONE].into_iter().for_each(|index| world.sync(index));
        let cause = world.get_status(PHONE, "trip").contested_cause;
        assert_eq!(cause, Some(ContestedCause::Unverifiable), "is_copy_writing is {is_copy_writing}");
    }
}

/// The phone and the cloud lose the phone's commit. The laptop, which has written `key` concurrently, reports it after the
/// phone's next sync. Returns the cause.
fn run_late_report(kind: &str, key: &str, is_guard_lost: bool) -> Option<ContestedCause> {
    let mut world = ArchivedWorld::create();
    let copy = is_guard_lost.then(|| world.copy_device(PHONE));
    let backup = world.take_backup(PHONE);
    [PHONE, LAPTOP].into_iter().for_each(|index| world.activate(index));
    world.get_store(LAPTOP).put("note", "lost").unwrap();
    [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    let action = build_reading_action(&world, kind);
    assert_committed(&world.submit_and_sync(PHONE, action));
    world.get_store(LAPTOP).put(key, "no").unwrap();
    world.sync(LAPTOP);
    world.restore();
    world.reopen_device(PHONE, Some(&backup));
    let phone = copy.unwrap_or(PHONE);
    [phone, phone, LAPTOP, LAPTOP, phone, phone].into_iter().for_each(|index| world.activate(index));
    let status = world.get_status(phone, "trip");
    assert_committed(&status);
    assert!(status.changes.iter().all(|change| change.key.starts_with("rule/")), "{status:?}");
    status.contested_cause
}

#[test]
fn store_watches_a_lost_commit_that_another_device_reports_after_its_first_sync() {
    for kind in ["timer", "book"] {
        assert_eq!(run_late_report(kind, "rule/red-eye", false), Some(ContestedCause::Unverifiable), "{kind}");
        assert_eq!(run_late_report(kind, "unrelated", false), None, "{kind}");
    }
}

#[test]
fn store_without_a_guard_watches_a_lost_commit_that_another_device_reports_after_its_first_sync() {
    for kind in ["timer", "book"] {
        assert_eq!(run_late_report(kind, "rule/red-eye", true), Some(ContestedCause::Unverifiable), "{kind}");
        assert_eq!(run_late_report(kind, "unrelated", true), Some(ContestedCause::Unverifiable), "{kind}");
    }
}

#[test]
fn store_without_a_guard_watches_a_local_commit_that_a_peer_uploads_after_its_first_sync() {
    let mut world = World::create();
    let copy = world.copy_device(PHONE);
    world.get_store(WATCH).put("rule/red-eye", "no").unwrap();
    assert_committed(&world.submit(PHONE, build_reading_action(&world, "timer")));
    world.sync_peers(PHONE, LAPTOP);
    [copy, copy, LAPTOP, WATCH, copy, copy].into_iter().for_each(|index| world.sync(index));
    assert_eq!(world.get_status(copy, "trip").contested_cause, Some(ContestedCause::Unverifiable));
}

#[test]
fn write_of_a_lost_log_contests_a_commit_again_whose_mark_is_damaged() {
    let mut world = ArchivedWorld::new(World::create());
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    world.get_store(LAPTOP).put("rule/red-eye", "no").unwrap();
    let action = build_reading_action(&world, "book");
    assert_committed(&world.submit_and_sync(PHONE, action));
    let backup = world.log.clone();
    world.sync(LAPTOP);
    // The phone gets the write with its position, and does not upload its mark.
    world.sync_peers(PHONE, LAPTOP);
    assert!(world.get_status(PHONE, "trip").contested);
    damage_text(&mut world, PHONE, "action/trip");
    world.restore_snapshot(backup);
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    world.damage_device(LAPTOP, |_| {});
    damage_text(&mut world, LAPTOP, "action/trip");
    for index in [WATCH, LAPTOP, PHONE].repeat(4) {
        try_sync(&mut world, index).ok();
    }
    assert!(world.get_status(PHONE, "trip").contested);
}

/// Damage destroys the watch of the phone's commit after 16 days, during which the laptop was offline with a concurrent write.
fn is_contested_after_late_damage(is_uploaded_before_repair: bool) -> bool {
    let mut world = ArchivedWorld::new(World::create());
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    world.get_store(LAPTOP).put("rule/red-eye", "no").unwrap();
    let action = build_reading_action(&world, "book");
    assert_committed(&world.submit_and_sync(PHONE, action));
    world.advance_time(16 * DAY_MS);
    [PHONE, WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
    damage_text(&mut world, PHONE, "action/watch/");
    let order = if is_uploaded_before_repair { [LAPTOP, PHONE, LAPTOP] } else { [PHONE, LAPTOP, PHONE] };
    order.into_iter().flat_map(|index| [index; 2]).for_each(|index| world.sync(index));
    world.get_status(PHONE, "trip").contested
}

#[test]
fn write_after_a_repair_contests_an_old_commit_whose_watch_was_destroyed() {
    assert!(is_contested_after_late_damage(false));
}

/// Known issue, rank 2: Damage destroys the watch of a commit that is over a week old. If the last device that it awaits
/// uploads a concurrent write before the repair, `contested` stays false.
#[test]
#[should_panic(expected = "the commit is not contested")]
fn write_before_a_repair_contests_an_old_commit_whose_watch_was_destroyed() {
    assert!(is_contested_after_late_damage(true), "the commit is not contested");
}
