//! A leaf receives only what is archived, so a restore neither awaits nor rewinds it.

use super::*;

fn restore_and_sync(world: &mut ArchivedWorld, order: [usize; 3]) {
    world.restore();
    order.into_iter().chain(order).for_each(|index| sync_with_archive(world, index));
}

#[test]
fn the_cloud_sends_a_leaf_no_unarchived_write() {
    let mut world = create_archived_world();
    put(&world, PHONE, "rule/a", "phone");
    world.sync(PHONE);
    world.connect(WATCH);
    assert!(read_values(&world, WATCH, "rule/a").is_empty());
    assert_eq!(world.authority.get_awaited_archive_position(), Some(world.get_head()));
    assert!(world.authority.is_archive_wait_urgent());
    world.advance_archive();
    assert_eq!(read_values(&world, WATCH, "rule/a"), ["phone"]);
}

#[test]
fn a_push_to_a_full_replica_hurries_the_archive_only_for_a_sync() {
    let mut world = create_archived_world();
    world.connect(PHONE);
    world.advance_archive();
    world.put_from_cloud("note/a", "service");
    world.deliver_messages();
    assert_eq!(world.authority.get_awaited_archive_position(), Some(world.get_head()));
    assert!(!world.authority.is_archive_wait_urgent());
    world.devices[PHONE].link.as_mut().unwrap().exchange.request_sync();
    world.deliver_messages();
    assert!(world.authority.is_archive_wait_urgent());
}

#[test]
fn a_write_that_only_the_lost_log_had_never_reaches_a_leaf() {
    let mut world = create_archived_world();
    world.put_from_cloud("note/cause", "lost");
    world.put_from_cloud("rule/a", "lost");
    world.sync(WATCH);
    put(&world, WATCH, "rule/a", "watch");
    restore_and_sync(&mut world, [LAPTOP, PHONE, WATCH]);
    assert_everywhere(&world, "rule/a", &["watch"]);
}

#[test]
fn a_peer_sends_a_leaf_its_log_only_once_it_knows_that_it_is_archived() {
    let mut world = create_archived_world();
    world.put_from_cloud("rule/a", "service");
    world.sync(PHONE);
    assert_eq!(run_peer_session(&world, WATCH, PHONE), PeerResult::Stalled);
    assert!(read_values(&world, WATCH, "rule/a").is_empty());
    sync_with_archive(&mut world, PHONE);
    // The laptop has the log and its archived end only from the phone.
    world.sync_peers(PHONE, LAPTOP);
    sync_watch_with(&world, LAPTOP);
    assert_eq!(read_values(&world, WATCH, "rule/a"), ["service"]);
}

#[test]
fn a_sync_waits_five_seconds_for_the_archive_only_in_a_household_with_a_leaf() {
    for (mut world, has_leaf) in [(create_archived_world(), true), (ArchivedWorld::create(), false)] {
        put(&world, PHONE, "rule/a", "phone");
        world.open_link(PHONE);
        world.devices[PHONE].link.as_mut().unwrap().exchange.request_sync();
        let is_complete_after = |world: &mut ArchivedWorld, duration_ms| {
            world.advance_time(duration_ms);
            world.deliver_messages();
            world.devices[PHONE].link.as_ref().unwrap().is_sync_complete
        };
        assert_eq!([0, 4_999, 1].map(|delay_ms| is_complete_after(&mut world, delay_ms)), [!has_leaf, !has_leaf, true]);
    }
}

#[test]
fn a_restore_never_awaits_a_leaf_which_retires_nothing() {
    let mut world = create_archived_world();
    world.restore();
    assert_eq!(world.list_awaited(), [LAPTOP, PHONE]);
    put(&world, PHONE, "note/a", "phone");
    sync_watch_with(&world, PHONE);
    [WATCH, LAPTOP, PHONE, LAPTOP].into_iter().for_each(|index| sync_with_archive(&mut world, index));
    assert_eq!((read_values(&world, LAPTOP, "note/a"), world.list_awaited()), (vec!["phone".to_owned()], vec![]));
}

#[test]
fn a_leaf_keeps_its_write_until_its_own_cursor_covers_it() {
    let mut world = create_archived_world();
    let version = put(&world, WATCH, "rule/a", "watch");
    world.sync(WATCH);
    assert!(!world.log.get_item("rule/a").unwrap().is_absent());
    assert!(!world.get_store(WATCH).is_confirmed(version).unwrap());
    restore_and_sync(&mut world, [LAPTOP, PHONE, WATCH]);
    assert_everywhere(&world, "rule/a", &["watch"]);
    assert_eq!(count_pending_writes(&world, WATCH), 0);
}

#[test]
fn a_report_retires_a_leafs_write_that_the_lost_log_superseded() {
    let mut world = create_archived_world();
    put(&world, WATCH, "rule/a", "watch");
    [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
    put(&world, PHONE, "rule/a", "second");
    put(&world, PHONE, "rule/a", "third");
    world.sync(PHONE);
    restore_and_sync(&mut world, [WATCH, PHONE, LAPTOP]);
    assert_everywhere(&world, "rule/a", &["third"]);
}

#[test]
fn a_leaf_gets_a_decision_and_its_permit_only_once_they_are_archived() {
    let mut world = create_archived_world();
    world.connect(WATCH);
    world.advance_archive();
    assert_held(&world.submit(WATCH, build_payment("first")), Reason::NeedsGate);
    assert!(world.effects.is_empty());
    restore_and_sync(&mut world, [LAPTOP, PHONE, WATCH]);
    assert_committed(&world.get_status(WATCH, "first"));
    assert_eq!(world.effects.len(), 1);
}

#[test]
fn a_catch_up_from_the_cloud_ends_although_the_head_is_never_archived() {
    let mut world = create_archived_world();
    world.put_from_cloud("note/a", "service");
    world.get_store(WATCH).subscribe_prefix("note/").unwrap();
    world.connect(WATCH);
    for _ in 0..10 {
        let head = world.get_head();
        world.put_from_cloud("sensor", "steady");
        world.authority.set_archive_progress(ArchiveProgress::Through(head));
        world.deliver_messages();
    }
    assert_eq!(read_values(&world, WATCH, "note/a"), ["service"]);
}

#[test]
fn a_sync_with_a_hub_ends_although_its_head_is_never_archived() {
    for prefix in ["rule/", "note/"] {
        let (mut world, key) = (create_archived_world(), format!("{prefix}a"));
        world.connect(PHONE);
        world.put_from_cloud(&key, "service");
        world.deliver_messages();
        world.get_store(WATCH).subscribe_prefix(prefix).unwrap();
        let mut exchanges = [PHONE, WATCH].map(|other| Exchange::for_peer(get_device_id(other)));
        let (mut messages, mut events) = (Vec::new(), Vec::new());
        for _ in 0..10 {
            let step = exchanges[0].run_step(world.get_store(WATCH), messages, usize::MAX);
            events.extend(step.events);
            messages = exchanges[1].run_step(world.get_store(PHONE), step.messages, usize::MAX).messages;
            let head = world.get_head();
            world.put_from_cloud("sensor", "steady");
            world.authority.set_archive_progress(ArchiveProgress::Through(head));
            world.deliver_messages();
        }
        assert_eq!(read_values(&world, WATCH, &key), ["service"]);
        assert!(events.contains(&Event::Synchronized), "{events:?}");
    }
}

#[test]
fn an_offline_hub_gives_a_leaf_the_archived_prefix_of_its_log() {
    let mut world = create_archived_world();
    world.put_from_cloud("rule/a", "archived");
    sync_with_archive(&mut world, PHONE);
    world.put_from_cloud("rule/b", "unarchived");
    world.sync(PHONE);
    assert_eq!(run_peer_session(&world, WATCH, PHONE), PeerResult::Stalled);
    assert_eq!(
        [read_values(&world, WATCH, "rule/a"), read_values(&world, WATCH, "rule/b")],
        [vec!["archived"], vec![]]
    );
}
