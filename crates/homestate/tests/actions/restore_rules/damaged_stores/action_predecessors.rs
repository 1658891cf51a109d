//! An action supersedes the writes of its caller's earlier ones, also after a restore or damage.

use std::sync::Arc;

use homestate::{Caller, action::ActionWrite};

use super::*;

fn build_write_action(value: &'static str) -> Action {
    let writes = vec![ActionWrite { key: "booking".into(), value: Some(value.into()) }];
    Action { writes, ..Action::new(value, "book") }
}

#[track_caller]
fn assert_booking(world: &mut ArchivedWorld, expected_values: &[&str]) {
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    (0..2).for_each(|_| world.sync_all());
    let item = world.log.get_item("booking").unwrap();
    assert_eq!(Vec::from_iter(item.iter_values()), expected_values);
}

#[test]
fn action_supersedes_the_reported_write_of_an_earlier_one() {
    let mut world = restore_after_reply(true);
    // The laptop keeps the hold open, so the phone has the record and lacks the write.
    world.sync(PHONE);
    assert_held(&world.submit_and_sync(PHONE, build_write_action("changed")), Reason::CloudRestored);
    assert_booking(&mut world, &["changed"]);
}

#[test]
fn resubmitted_action_is_superseded_after_a_restart() {
    let mut world = ArchivedWorld::create();
    let build_action = |value| Action { fresh_from: vec![get_device_id(LAPTOP)], ..build_write_action(value) };
    assert_held(&world.submit_and_sync(PHONE, build_action("booked")), Reason::FreshFrom);
    damage_text(&mut world, PHONE, "action/content/");
    repair_store(&mut world, PHONE);
    // The resubmission takes another entry id than the lost one.
    world.submit(PHONE, Action { writes: Vec::new(), ..build_action("other") });
    world.submit(PHONE, build_action("booked"));
    world.restart_device(PHONE);
    assert_held(&world.submit_and_sync(PHONE, build_action("changed")), Reason::FreshFrom);
    assert_booking(&mut world, &["changed"]);
}

#[test]
fn intact_action_keeps_its_submitter_if_other_documents_are_lost() {
    for name in [None, Some(b"planner")] {
        let mut world = ArchivedWorld::create();
        (0..2).for_each(|_| world.sync_all());
        let submit_action = |world: &ArchivedWorld, name: Option<&[u8; 7]>, value| {
            let caller = name.map(|name| Arc::new(Caller::with_name(name, 16)));
            world.get_store(PHONE).submit_action_as(caller, build_write_action(value)).unwrap();
        };
        submit_action(&world, name, "booked");
        submit_action(&world, Some(b"shopper"), "bought");
        ["from-handle/", "authorship/"].into_iter().for_each(|text| damage_text(&mut world, PHONE, text));
        world.sync_peers(PHONE, LAPTOP);
        submit_action(&world, name, "changed");
        assert_booking(&mut world, &["bought", "changed"]);
    }
}

#[test]
fn held_action_supersedes_a_put_that_the_repair_saves_under_a_new_version() {
    let mut world = ArchivedWorld::create();
    world.get_store(PHONE).put("lost", build_value("lost")).unwrap();
    world.get_store(PHONE).put("booking", "draft").unwrap();
    world.submit(PHONE, build_write_action("booked"));
    damage_overwrite(&mut world, PHONE, "lost");
    assert!(matches!(world.get_store(PHONE).list_actions(), Err(Error::Damaged(_))));
    assert_booking(&mut world, &["booked"]);
}
