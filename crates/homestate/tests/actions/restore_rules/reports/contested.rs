//! After a restore that loses a commit, no concurrent write is missed and none is called proven. A write that the commit's
//! log had compared, or whose author has seen the commit in the restored log, sets no flag.

mod lost_positions;
mod own_writes;

use homestate_core::contract::ContestedCause;

use super::*;

const UNVERIFIABLE: Option<ContestedCause> = Some(ContestedCause::Unverifiable);

fn select_cause(is_concurrent: bool) -> Option<ContestedCause> {
    UNVERIFIABLE.filter(|_| is_concurrent)
}

/// The laptop and the cloud service each commit an action that has read the phone's rule. None of it is archived.
fn commit_actions() -> ArchivedWorld {
    let mut world = prepare_logs();
    submit_actions(&mut world);
    world
}

fn prepare_logs() -> ArchivedWorld {
    let mut world = ArchivedWorld::create();
    write_rule_and_notes(&mut world);
    world
}

fn write_rule_and_notes(world: &mut ArchivedWorld) {
    world.get_store(PHONE).put("rule/seat", "aisle").unwrap();
    world.sync(PHONE);
    // The restored log is shorter, because no store uploads these versions again.
    for index in 0..60 {
        world.get_store(LAPTOP).put("note", index.to_string()).unwrap();
        world.sync(LAPTOP);
    }
}

fn submit_actions(world: &mut ArchivedWorld) {
    let action =
        Action { reads: vec![world.get_store(LAPTOP).list("rule/").unwrap().token], ..Action::new("trip", "book") };
    assert_committed(&world.submit_and_sync(LAPTOP, action.clone()));
    world.send_request(contract::Request::SubmitAction(Action { request_id: "service".into(), ..action })).unwrap();
    world.sync(LAPTOP);
}

fn list_causes(world: &mut ArchivedWorld) -> [Option<ContestedCause>; 2] {
    world.restart_device(LAPTOP);
    (0..2).for_each(|_| world.sync_all());
    ["trip", "service"].map(|request_id| world.get_status(LAPTOP, request_id).contested_cause)
}

#[test]
fn unsent_write_from_before_the_restore_is_unverifiable() {
    for (is_concurrent, first) in [(true, PHONE), (true, LAPTOP), (false, PHONE), (false, LAPTOP)] {
        let mut world = commit_actions();
        if !is_concurrent {
            world.sync(PHONE);
        }
        world.get_store(PHONE).put("rule/seat", "window").unwrap();
        world.restore();
        world.sync(first);
        assert_eq!(list_causes(&mut world), [UNVERIFIABLE; 2], "store {first} reports first");
    }
}

#[test]
fn write_that_the_action_read_does_not_contest_at_its_new_position() {
    let mut world = commit_actions();
    world.restore();
    (0..100).for_each(|index| world.put_from_cloud(&format!("note/{index}"), "text"));
    assert_eq!(list_causes(&mut world), [None; 2]);
}

#[test]
fn write_after_the_report_of_a_commit_does_not_contest() {
    let mut world = commit_actions();
    world.restore();
    world.sync_all();
    world.get_store(PHONE).put("rule/seat", "window").unwrap();
    assert_eq!(list_causes(&mut world), [None; 2]);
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
        assert_eq!(list_causes(&mut world), [select_cause(is_concurrent); 2]);
    }
}

#[test]
fn write_whose_author_saw_the_commit_in_the_lost_log_is_unverifiable_in_a_longer_one() {
    let mut world = commit_actions();
    world.sync(PHONE);
    world.get_store(PHONE).put("rule/seat", "window").unwrap();
    world.restore();
    (0..100).for_each(|index| world.put_from_cloud(&format!("note/{index}"), "text"));
    world.sync(LAPTOP);
    assert_eq!(list_causes(&mut world), [UNVERIFIABLE; 2]);
}

#[test]
fn write_after_a_sync_that_was_cut_before_its_report_contests() {
    let mut world = commit_actions();
    world.restore();
    (0..100).for_each(|index| world.put_from_cloud(&format!("note/{index}"), "text"));
    let head = world.get_head();
    world.open_link(PHONE);
    // The step that completes the download sends the report, which no round evaluates.
    while world.get_store(PHONE).get("note/99").unwrap().token.point.knowledge.cursor.position < head {
        let messages = world.take_cloud_messages(PHONE);
        world.step_device(PHONE, messages);
    }
    world.disconnect(PHONE);
    world.get_store(PHONE).put("rule/seat", "window").unwrap();
    world.sync(LAPTOP);
    assert_eq!(world.list_awaited(), [PHONE]);
    assert_eq!(list_causes(&mut world), [UNVERIFIABLE; 2]);
}

#[test]
fn write_whose_author_read_the_lost_log_until_just_before_the_commit_contests_in_a_shorter_one() {
    for first in [LAPTOP, PHONE] {
        let mut world = prepare_logs();
        world.sync(PHONE);
        submit_actions(&mut world);
        world.get_store(PHONE).put("rule/seat", "window").unwrap();
        world.restore();
        world.sync(first);
        assert_eq!(list_causes(&mut world), [UNVERIFIABLE; 2], "store {first} reports first");
    }
}

#[test]
fn write_whose_author_saw_the_commit_in_the_restored_log_does_not_contest_before_its_submitter_reports() {
    let mut world = commit_actions();
    world.sync(PHONE);
    world.restore();
    world.sync(PHONE);
    world.get_store(PHONE).put("rule/seat", "window").unwrap();
    world.sync(PHONE);
    assert_eq!(list_causes(&mut world), [None; 2]);
}

#[test]
fn late_report_contests_the_commits_that_followed_an_override() {
    for was_confirmed in [false, true] {
        let mut world = ArchivedWorld::create();
        for index in 0..60 {
            world.get_store(PHONE).put("note", index.to_string()).unwrap();
            world.sync(PHONE);
        }
        world.get_store(PHONE).put("rule/seat", "window").unwrap();
        if was_confirmed {
            world.sync(PHONE);
        }
        world.restore();
        world.sync(LAPTOP);
        world.start_call(OVERRIDE);
        world.advance_archive();
        world.sync(LAPTOP);
        submit_actions(&mut world);
        world.activate(PHONE);
        assert_eq!(list_causes(&mut world), [UNVERIFIABLE; 2], "was_confirmed is {was_confirmed}");
    }
}

fn lose_commit_after_reply() -> ArchivedWorld {
    let mut world = ArchivedWorld::create();
    world.sync(LAPTOP);
    (0..100).for_each(|index| world.put_from_cloud(&format!("note/{index}"), "text"));
    let reads = vec![world.get_store(LAPTOP).list("rule/").unwrap().token];
    world.submit(LAPTOP, Action { reads, ..Action::new("trip", "book") });
    world.open_link(LAPTOP);
    world.step_device(LAPTOP, Vec::new());
    let mut replies = world.take_cloud_messages(LAPTOP);
    replies.retain(|message| !message.is_download());
    world.step_device(LAPTOP, replies);
    assert_committed(&world.get_status(LAPTOP, "trip"));
    world.restore();
    world
}

#[test]
fn commit_that_its_store_knows_only_from_the_reply_is_contested_as_any_other() {
    for is_concurrent in [true, false] {
        let mut world = lose_commit_after_reply();
        world.sync(LAPTOP);
        if !is_concurrent {
            world.sync(PHONE);
        }
        world.get_store(PHONE).put("rule/seat", "window").unwrap();
        (0..2).for_each(|_| world.sync_all());
        assert_eq!(world.get_status(LAPTOP, "trip").contested_cause, select_cause(is_concurrent));
    }
}

#[test]
fn local_commit_of_the_lost_log_is_unverifiable() {
    for (is_concurrent, restored_write_count) in [(true, 0), (false, 0), (true, 100), (false, 100)] {
        let mut world = prepare_logs();
        world.sync(PHONE);
        let reads = vec![world.get_store(LAPTOP).list("rule/").unwrap().token];
        assert_committed(&world.submit_and_sync(LAPTOP, Action { reads, ..Action::new("alarm", "timer") }));
        if !is_concurrent {
            world.sync(PHONE);
        }
        world.get_store(PHONE).put("rule/seat", "window").unwrap();
        world.restore();
        (0..restored_write_count).for_each(|index| world.put_from_cloud(&format!("note/{index}"), "text"));
        (0..2).for_each(|_| world.sync_all());
        assert_eq!(world.get_status(LAPTOP, "alarm").contested_cause, UNVERIFIABLE, "{restored_write_count} writes");
    }
}

#[test]
fn watch_that_has_left_the_ring_is_compared_with_its_position_in_the_restored_log() {
    let submit_other_actions = |world: &mut ArchivedWorld| {
        for index in 0..contract::MAX_WATCHED_ACTIONS {
            let reads = vec![world.get_store(LAPTOP).get("other").unwrap().token];
            let action = Action { reads, ..Action::new(index.to_string(), "book") };
            world.send_request(contract::Request::SubmitAction(action)).unwrap();
        }
    };
    for (is_concurrent, leaves_in_lost_log) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut world = commit_actions();
        if leaves_in_lost_log {
            submit_other_actions(&mut world);
            world.sync(LAPTOP);
        }
        world.restore();
        (0..300).for_each(|index| world.put_from_cloud(&format!("note/{index}"), "text"));
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        if !is_concurrent {
            world.sync(PHONE);
        }
        if !leaves_in_lost_log {
            submit_other_actions(&mut world);
        }
        world.get_store(PHONE).put("rule/seat", "window").unwrap();
        assert_eq!(
            list_causes(&mut world),
            [select_cause(is_concurrent); 2],
            "leaves_in_lost_log is {leaves_in_lost_log}"
        );
    }
}

#[test]
fn write_after_the_report_of_a_commit_does_not_contest_after_a_second_restore() {
    let mut world = commit_actions();
    world.restore();
    world.sync_all();
    let backup = world.log.clone();
    world.put_from_cloud("note/lost", "text");
    world.sync(PHONE);
    world.get_store(PHONE).put("rule/meal", "vegan").unwrap();
    world.restore_snapshot(backup);
    assert_eq!(list_causes(&mut world), [None; 2]);
}

#[test]
fn write_whose_author_read_the_log_until_the_late_upload_of_a_commit_contests() {
    for is_concurrent in [true, false] {
        let mut world = lose_commit_after_reply();
        world.open_link(LAPTOP);
        // The step that writes the decision also sends it, and no round evaluates that.
        let id = ActionId::new("trip", get_device_id(LAPTOP));
        while world.get_store(LAPTOP).read(|view| Ok(contract::get_record(view, &id)?)).unwrap().is_none() {
            let messages = world.take_cloud_messages(LAPTOP);
            world.step_device(LAPTOP, messages);
        }
        world.change_leader();
        world.disconnect(LAPTOP);
        world.restart_device(LAPTOP);
        (0..20).for_each(|index| world.put_from_cloud(&format!("note/{index}"), "text"));
        world.activate(PHONE);
        assert_eq!(contract::get_record(&mut world.log, &id).unwrap(), None);
        world.activate(LAPTOP);
        if !is_concurrent {
            world.sync(PHONE);
        }
        world.get_store(PHONE).put("rule/seat", "window").unwrap();
        (0..2).for_each(|_| world.sync_all());
        assert_eq!(world.get_status(LAPTOP, "trip").contested_cause, select_cause(is_concurrent));
    }
}

#[test]
fn write_whose_report_a_second_restore_loses_is_unverifiable() {
    for is_concurrent in [true, false] {
        let mut world = ArchivedWorld::create();
        world.put_from_cloud("note/lost", "text");
        world.sync(PHONE);
        submit_actions(&mut world);
        if !is_concurrent {
            world.sync(PHONE);
        }
        world.get_store(PHONE).put("rule/seat", "window").unwrap();
        world.restore();
        (0..100).for_each(|index| world.put_from_cloud(&format!("note/{index}"), "text"));
        world.sync(LAPTOP);
        let backup = world.log.clone();
        world.sync(PHONE);
        world.restore_snapshot(backup);
        world.sync(PHONE);
        assert_eq!(list_causes(&mut world), [UNVERIFIABLE; 2]);
    }
}

#[test]
fn write_whose_author_saw_the_commit_in_a_log_that_the_submitter_never_had_is_unverifiable() {
    let mut world = commit_actions();
    world.sync(PHONE);
    world.restore();
    world.put_from_cloud("note/archived", "text");
    let backup = world.log.clone();
    world.sync(PHONE);
    world.get_store(PHONE).put("rule/seat", "window").unwrap();
    world.restore_snapshot(backup);
    world.sync(PHONE);
    assert_eq!(list_causes(&mut world), [UNVERIFIABLE; 2]);
}

#[test]
fn commit_that_replaces_a_refusal_is_contested_as_any_other() {
    for write_time in ["before the refusal", "before the report", "after the report"] {
        let mut world = ArchivedWorld::create();
        world.get_store(PHONE).put("rule/seat", "aisle").unwrap();
        [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
        let reads = vec![world.get_store(LAPTOP).list("rule/").unwrap().token];
        let action = Action { reads, fresh_from: vec![get_device_id(PHONE)], ..Action::new("trip", "book") };
        assert_held(&world.submit_and_sync(LAPTOP, action), Reason::FreshFrom);
        (0..2).for_each(|_| world.sync(PHONE));
        assert_committed(&world.get_status(PHONE, "trip"));
        let write_rule = |world: &mut ArchivedWorld, time| {
            if time == write_time {
                world.put_from_cloud("rule/meal", "vegan");
            }
            world.sync(LAPTOP);
        };
        world.restore();
        write_rule(&mut world, "before the refusal");
        world.start_call(OVERRIDE);
        world.advance_archive();
        world.get_store(LAPTOP).cancel_action("trip").unwrap();
        world.activate(LAPTOP);
        assert_eq!(world.get_status(LAPTOP, "trip").state, contract::ActionState::Refused);
        world.restart_device(LAPTOP);
        write_rule(&mut world, "before the report");
        world.activate(PHONE);
        world.get_store(PHONE).put("rule/seat", "window").unwrap();
        world.sync(PHONE);
        world.activate(LAPTOP);
        let status = world.get_status(LAPTOP, "trip");
        assert_committed(&status);
        assert_eq!(status.contested_cause, select_cause(write_time != "after the report"), "a write {write_time}");
    }
}

#[test]
fn reuploaded_write_of_a_copy_contests_unlike_those_of_the_store_and_its_actions() {
    for is_concurrent in [true, false] {
        let mut world = ArchivedWorld::create();
        let copy = world.copy_device(LAPTOP);
        [copy, LAPTOP, copy, LAPTOP].into_iter().for_each(|index| world.activate(index));
        world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
        world.get_store(LAPTOP).put("rule/meal", "vegan").unwrap();
        [LAPTOP, copy].into_iter().for_each(|index| world.sync(index));
        world.restart_device(LAPTOP);
        let reads = vec![world.get_store(LAPTOP).list("rule/").unwrap().token];
        assert_committed(&world.submit_and_sync(LAPTOP, Action { reads, ..Action::new("trip", "book") }));
        // The laptop does not receive this write before the restore.
        let writes = vec![contract::ActionWrite { key: "rule/hotel".into(), value: Some("quiet".into()) }];
        let action = Action { writes, fresh_from: vec![get_device_id(PHONE)], ..Action::new("hotel", "book") };
        assert_held(&world.submit_and_sync(LAPTOP, action), Reason::FreshFrom);
        world.sync(PHONE);
        if is_concurrent {
            world.get_store(copy).put("rule/seat", "window").unwrap();
        }
        world.get_store(LAPTOP).put("rule/luggage", "none").unwrap();
        world.restore();
        [PHONE, copy, LAPTOP, copy, LAPTOP].into_iter().for_each(|index| world.activate(index));
        assert_eq!(world.get_status(LAPTOP, "trip").contested_cause, select_cause(is_concurrent));
    }
}

#[test]
fn write_that_is_reported_after_two_restores_is_unverifiable() {
    for (is_concurrent, is_report_archived) in [(true, false), (true, true), (false, true), (false, false)] {
        let mut world = prepare_logs();
        world.sync(PHONE);
        submit_actions(&mut world);
        if !is_concurrent {
            world.sync(PHONE);
        }
        world.get_store(PHONE).put("rule/seat", "window").unwrap();
        world.restore();
        world.sync(LAPTOP);
        if is_report_archived {
            world.advance_archive();
        }
        world.put_from_cloud("note/lost", "text");
        world.sync(LAPTOP);
        world.restore();
        let causes = list_causes(&mut world);
        assert_eq!(causes, [UNVERIFIABLE; 2], "is_report_archived is {is_report_archived}");
    }
}

/// Runs each order of the reports, with each store repaired, in a restored log that is shorter or longer than the lost one.
fn assert_causes_after_repair(is_concurrent: bool) {
    for bits in 0..16 {
        let (order, repaired) = ([[PHONE, LAPTOP], [LAPTOP, PHONE]][bits & 1], [LAPTOP, PHONE][bits >> 1 & 1]);
        let (is_delete, is_restored_log_longer) = (bits & 4 > 0, bits & 8 > 0);
        let mut world = ArchivedWorld::create();
        archive_photo(&mut world);
        write_rule_and_notes(&mut world);
        world.sync(PHONE);
        submit_actions(&mut world);
        if !is_concurrent {
            world.sync(PHONE);
        }
        let store = world.get_store(PHONE);
        if is_delete { store.delete("rule/seat") } else { store.put("rule/seat", "window") }.unwrap();
        world.restore();
        if is_restored_log_longer {
            (0..100).for_each(|index| world.put_from_cloud(&format!("note/{index}"), "text"));
        }
        order.into_iter().for_each(|index| send_report(&mut world, index, index == repaired));
        let case = format!("order {order:?}, repaired {repaired}, delete {is_delete}, longer {is_restored_log_longer}");
        assert_eq!(list_causes(&mut world), [UNVERIFIABLE; 2], "{case}");
    }
}

#[test]
fn concurrent_write_contests_although_a_store_is_repaired() {
    assert_causes_after_repair(true);
}

#[test]
fn write_whose_author_saw_the_commit_is_not_called_concurrent_although_a_store_is_repaired() {
    assert_causes_after_repair(false);
}

#[test]
fn repaired_submitter_watches_a_commit_that_another_store_has_reported() {
    for is_concurrent in [true, false] {
        let mut world = ArchivedWorld::new(World::create());
        archive_photo(&mut world);
        write_rule_and_notes(&mut world);
        submit_actions(&mut world);
        world.sync(WATCH);
        if !is_concurrent {
            world.sync(PHONE);
        }
        world.get_store(PHONE).put("rule/seat", "window").unwrap();
        world.restore();
        [WATCH, PHONE, LAPTOP].into_iter().for_each(|index| send_report(&mut world, index, index == LAPTOP));
        assert_eq!(list_causes(&mut world), [UNVERIFIABLE; 2]);
    }
}

#[test]
fn deleted_put_that_a_repair_does_not_download_contests_the_read_of_an_absent_key() {
    let mut world = ArchivedWorld::create();
    archive_photo(&mut world);
    let reads = vec![world.get_store(LAPTOP).get("rule").unwrap().token];
    assert_committed(&world.submit_and_sync(LAPTOP, Action { reads, ..Action::new("trip", "book") }));
    world.get_store(PHONE).put("rule", "concurrent").unwrap();
    world.sync(PHONE);
    world.get_store(PHONE).delete("rule").unwrap();
    world.sync(PHONE);
    send_report(&mut world, LAPTOP, true);
    assert_eq!(world.get_status(LAPTOP, "trip").contested_cause, UNVERIFIABLE);
}
