//! A gap loses a commit that its submitter never learns of, and a leaf returns its write.

use homestate::action::{ActionGroup, ActionWrite, Timestamp};

use super::{super::damaged_stores::try_sync, *};

const KEY: &str = "rule/seat";

/// It reads [`KEY`] on the phone, and is scheduled, so that the gate commits it without the phone.
fn build_action(world: &World, request_id: &str, value: &str) -> Action {
    Action {
        reads: vec![world.get_store(PHONE).get(KEY).unwrap().token],
        writes: vec![ActionWrite { key: KEY.into(), value: Some(value.to_owned().into()) }],
        not_before: Some(Timestamp(world.now_ms + 1000)),
        executor: Executor::Device,
        ..Action::new(request_id, "book")
    }
}

/// Runs `submit` on the phone, and `change` after the commit. With `is_copied` the write returns as a copy.
fn lose_commit(is_copied: bool, submit: impl FnOnce(&mut World), change: impl FnOnce(&mut World)) -> ArchivedWorld {
    let mut world = create_archived_world();
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    world.put_from_cloud(KEY, "free");
    world.sync_all();
    let backup = world.log.clone();
    if is_copied {
        let writes = vec![ActionWrite { key: "note/a".into(), value: Some("outside the subscription".into()) }];
        let not_before = Some(Timestamp(world.now_ms + 500));
        world.submit(PHONE, Action { writes, not_before, ..Action::new("earlier", "book") });
    }
    submit(&mut world);
    world.sync(PHONE);
    for _ in 0..2 {
        world.advance_time(600);
        world.sync(WATCH);
    }
    assert_ne!(read_values(&world, WATCH, KEY), ["free"]);
    change(&mut world);
    world.sync(WATCH);
    world.restore_snapshot(backup);
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    world
}

fn send_reports(world: &mut ArchivedWorld) {
    [LAPTOP, PHONE, WATCH].repeat(4).into_iter().for_each(|index| _ = try_sync(world, index));
    world.sync_all();
}

#[test]
fn own_returned_write_does_not_make_the_read_stale() {
    for (shape, is_copied) in
        ["single", "sequence", "group"].into_iter().flat_map(|shape| [(shape, false), (shape, true)])
    {
        let submit = |world: &mut World| {
            let [first, last] = ["first", "last"].map(|name| build_action(world, name, name));
            let first = Action { executor: Executor::None, ..first };
            match shape {
                "single" => _ = world.submit(PHONE, last),
                "group" => {
                    let group = ActionGroup { group_id: "trip".into(), actions: vec![first, last] };
                    world.get_store(PHONE).submit_group(group).unwrap();
                }
                _ => {
                    world.submit(PHONE, first);
                    world.submit(PHONE, Action { depends_on: vec!["first".into()], ..last });
                }
            }
        };
        let mut world = lose_commit(is_copied, submit, |_| {});
        send_reports(&mut world);
        let status = world.get_status(PHONE, "last");
        assert_eq!(status.outcome, Some(Outcome::Succeeded), "{shape}, is_copied {is_copied}: {status:?}");
        assert_everywhere(&world, KEY, &["last"]);
    }
}

#[test]
fn returned_write_makes_the_read_of_another_action_stale() {
    // The other action has another value, an equal one, or is submitted only after the restore.
    for (value, is_late) in [("other", false), ("taken", false), ("taken", true)] {
        let mut other = None;
        let submit = |world: &mut World| {
            let not_before = Some(Timestamp(world.now_ms + 1100));
            other = Some(Action { not_before, ..build_action(world, "other", value) });
            let first = build_action(world, "first", "taken");
            world.submit(PHONE, first);
            other.iter().filter(|_| !is_late).for_each(|action| _ = world.submit(PHONE, action.clone()));
        };
        let mut world = lose_commit(false, submit, |_| {});
        // Only the other action is left to take the write for its own.
        if is_late {
            world.get_store(PHONE).cancel_action("first").unwrap();
            world.advance_time(1000);
            world.submit(PHONE, other.unwrap());
        }
        send_reports(&mut world);
        assert_refused(&world.get_status(PHONE, "other"), Reason::StaleRead);
    }
}

#[test]
fn equal_put_of_the_service_makes_the_read_stale() {
    let submit = |world: &mut World| {
        let action = build_action(world, "first", "taken");
        world.submit(PHONE, action);
    };
    let mut world = lose_commit(false, submit, |world| world.put_from_cloud(KEY, "taken"));
    send_reports(&mut world);
    assert_refused(&world.get_status(PHONE, "first"), Reason::StaleRead);
}

#[test]
fn group_that_arrives_after_an_override_commits_on_its_returned_write() {
    let submit = |world: &mut World| {
        let actions = ["first", "last"].map(|name| build_action(world, name, name)).into();
        world.get_store(PHONE).submit_group(ActionGroup { group_id: "trip".into(), actions }).unwrap();
    };
    let mut world = lose_commit(false, submit, |_| {});
    world.send_as_operator(OVERRIDE).unwrap();
    (0..2).for_each(|_| _ = try_sync(&mut world, WATCH));
    send_reports(&mut world);
    assert_committed(&world.get_status(PHONE, "last"));
    assert_everywhere(&world, KEY, &["last"]);
}
