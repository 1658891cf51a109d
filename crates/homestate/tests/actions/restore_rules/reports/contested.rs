//! A restore that loses a commit changes neither when nor whether it is contested.

use super::*;

/// The laptop and the cloud service each commit an action that has read the phone's rule. None of it is archived.
fn commit_actions() -> ArchivedWorld {
    let mut world = ArchivedWorld::create();
    world.get_store(PHONE).put("rule/seat", "aisle").unwrap();
    world.sync(PHONE);
    // The restored log is shorter, because no store uploads these versions again.
    for index in 0..60 {
        world.get_store(LAPTOP).put("note", index.to_string()).unwrap();
        world.sync(LAPTOP);
    }
    let action =
        Action { reads: vec![world.get_store(LAPTOP).list("rule/").unwrap().token], ..Action::new("trip", "book") };
    assert_committed(&world.submit_and_sync(LAPTOP, action.clone()));
    world.send_request(contract::Request::SubmitAction(Action { request_id: "service".into(), ..action })).unwrap();
    world.sync(LAPTOP);
    world
}

fn list_contested_flags(world: &mut ArchivedWorld) -> [bool; 2] {
    world.restart_device(LAPTOP);
    (0..2).for_each(|_| world.sync_all());
    ["trip", "service"].map(|request_id| world.get_status(LAPTOP, request_id).contested)
}

#[test]
fn write_from_before_the_restore_contests_only_if_its_author_had_not_seen_the_commit() {
    for (is_concurrent, first) in [(true, PHONE), (true, LAPTOP), (false, PHONE), (false, LAPTOP)] {
        let mut world = commit_actions();
        if !is_concurrent {
            world.sync(PHONE);
        }
        world.get_store(PHONE).put("rule/seat", "window").unwrap();
        world.restore();
        world.sync(first);
        assert_eq!(list_contested_flags(&mut world), [is_concurrent; 2], "store {first} reports first");
    }
}

#[test]
fn write_that_the_action_read_does_not_contest_at_its_new_position() {
    let mut world = commit_actions();
    world.restore();
    (0..100).for_each(|index| world.put_from_cloud(&format!("note/{index}"), "text"));
    assert_eq!(list_contested_flags(&mut world), [false; 2]);
}

#[test]
fn write_after_the_report_of_a_commit_does_not_contest() {
    let mut world = commit_actions();
    world.restore();
    world.sync_all();
    world.get_store(PHONE).put("rule/seat", "window").unwrap();
    assert_eq!(list_contested_flags(&mut world), [false; 2]);
}

#[test]
fn write_whose_author_read_the_restored_log_before_the_report_of_a_commit_contests() {
    for is_concurrent in [true, false] {
        let mut world = commit_actions();
        world.restore();
        (0..100).for_each(|index| world.put_from_cloud(&format!("note/{index}"), "text"));
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        if !is_concurrent {
            world.sync(PHONE);
        }
        world.get_store(PHONE).get("rule/seat").unwrap();
        world.get_store(PHONE).put("rule/seat", "window").unwrap();
        assert_eq!(list_contested_flags(&mut world), [is_concurrent; 2]);
    }
}

#[test]
fn write_whose_author_saw_the_commit_in_the_lost_log_does_not_contest_in_a_longer_one() {
    let mut world = commit_actions();
    world.sync(PHONE);
    world.get_store(PHONE).put("rule/seat", "window").unwrap();
    world.restore();
    (0..100).for_each(|index| world.put_from_cloud(&format!("note/{index}"), "text"));
    world.sync(LAPTOP);
    assert_eq!(list_contested_flags(&mut world), [false; 2]);
}
