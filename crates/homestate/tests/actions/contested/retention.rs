//! A commit is watched for a week, and until every device has received it.

use homestate_core::{
    contract::MAX_WATCHED_ACTIONS,
    membership::{self, synced_position::MAX_WAITING_WATCHES},
    view::ItemView,
};

use super::*;

const WRITE: Option<ContestedCause> = Some(ContestedCause::Write);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Submitter {
    Gated,
    Local,
    Service,
}

impl Submitter {
    const ALL: [Self; 3] = [Self::Gated, Self::Local, Self::Service];

    fn commit(self, world: &mut World, request_id: &str, prefix: &str) {
        let action =
            build_reading_action(world, request_id, if self == Self::Local { "timer" } else { "book" }, prefix);
        match self {
            Self::Service => drop(world.send_request(Request::SubmitAction(action)).unwrap()),
            _ => assert_committed(&world.submit_and_sync(LAPTOP, action)),
        }
    }

    /// Commits `count` actions that read no rule.
    fn commit_others(self, world: &mut World, count: usize) {
        world.connect(LAPTOP);
        for index in 0..count {
            let action = build_reading_action(world, &format!("{}/{index}", world.now_ms), "book", "other/");
            match self {
                Self::Service => drop(world.send_request(Request::SubmitAction(action)).unwrap()),
                Self::Gated => assert_committed(&world.submit(LAPTOP, action)),
                Self::Local => assert_committed(&world.submit(LAPTOP, Action { kind: "timer".into(), ..action })),
            }
        }
        world.sync(LAPTOP);
    }

    /// Counts the watches that have left the service's ring, or those of the laptop.
    fn count_watches(self, world: &mut World) -> usize {
        if self == Self::Service {
            return world.log.list_items("\0watch-overflow/", None, usize::MAX).unwrap().len();
        }
        world.get_store(LAPTOP).read(|transaction| transaction.count_documents("action/watch/")).unwrap() as usize
    }
}

/// Each of `devices` writes and synchronizes once a day.
fn pass_days(world: &mut World, day_count: usize, devices: &[usize]) {
    for _ in 0..day_count {
        world.advance_time(DAY_MS);
        for &index in devices {
            world.get_store(index).put(&format!("note/{index}"), "text").unwrap();
            world.sync(index);
        }
    }
}

fn list_causes<const N: usize>(world: &mut World, request_ids: [&str; N]) -> [Option<ContestedCause>; N] {
    world.sync(LAPTOP);
    request_ids.map(|request_id| world.get_status(LAPTOP, request_id).contested_cause)
}

#[test]
fn rule_of_a_device_that_was_offline_for_over_a_week_contests_however_many_commits_follow() {
    for submitter in Submitter::ALL {
        for (day_count, later_count) in [(8, 0), (100, 0), (40, MAX_WATCHED_ACTIONS + 2)] {
            let mut world = World::create();
            submitter.commit(&mut world, "seen", "rule/");
            world.sync(PHONE);
            world.get_store(PHONE).put("rule/flights", "no red-eye").unwrap();
            submitter.commit(&mut world, "trip", "rule/");
            submitter.commit(&mut world, "unrelated", "timer/");
            submitter.commit_others(&mut world, later_count);
            pass_days(&mut world, day_count, &[LAPTOP, WATCH]);
            world.restart_device(LAPTOP);
            world.change_leader();
            let request_ids = ["seen", "trip", "unrelated"];
            assert_eq!(list_causes(&mut world, request_ids), [None; 3], "{submitter:?} {day_count}");
            world.sync(PHONE);
            assert_eq!(list_causes(&mut world, request_ids), [None, WRITE, None], "{submitter:?} {day_count}");
        }
    }
}

#[test]
fn submitter_that_was_offline_for_over_a_week_checks_its_download_before_it_ends_a_watch() {
    let mut world = World::create();
    world.get_store(PHONE).put("rule/flights", "no red-eye").unwrap();
    Submitter::Gated.commit(&mut world, "Gated", "rule/");
    Submitter::Service.commit(&mut world, "Service", "rule/");
    pass_days(&mut world, 20, &[PHONE, WATCH]);
    assert_eq!(list_causes(&mut world, ["Gated", "Service"]), [WRITE; 2]);
}

#[test]
fn watches_end_without_a_flag_once_every_device_has_synchronized_or_is_removed() {
    for (submitter, is_removed) in
        Submitter::ALL.into_iter().flat_map(|submitter| [(submitter, false), (submitter, true)])
    {
        let mut world = World::create();
        submitter.commit(&mut world, "trip", "rule/");
        submitter.commit_others(&mut world, if submitter == Submitter::Service { MAX_WATCHED_ACTIONS + 9 } else { 9 });
        pass_days(&mut world, 12, &[LAPTOP, PHONE]);
        assert_eq!(submitter.count_watches(&mut world), 10, "{submitter:?}");
        match is_removed {
            true => world.change_membership(membership::Request::RemoveDevice { device: get_device_id(WATCH) }),
            false => world.sync(WATCH),
        }
        pass_days(&mut world, 2, &[LAPTOP]);
        assert_eq!(
            (submitter.count_watches(&mut world), list_causes(&mut world, ["trip"])),
            (0, [None]),
            "{submitter:?}"
        );
    }
}

#[test]
fn commit_is_watched_for_a_week_although_every_device_has_received_it() {
    for submitter in Submitter::ALL {
        let mut world = World::create();
        submitter.commit(&mut world, "trip", "rule/");
        pass_days(&mut world, 6, &[LAPTOP, PHONE, WATCH]);
        let new_device = world.enroll_device();
        world.get_store(new_device).put("rule/flights", "no red-eye").unwrap();
        world.sync(new_device);
        assert_eq!(list_causes(&mut world, ["trip"]), [WRITE], "{submitter:?}");
    }
}

#[test]
fn month_old_watch_that_too_many_follow_ends_as_unverifiable() {
    for (submitter, later_count) in
        [(Submitter::Local, MAX_WAITING_WATCHES), (Submitter::Service, MAX_WAITING_WATCHES + MAX_WATCHED_ACTIONS - 1)]
    {
        let mut world = World::create();
        ["evicted", "kept"].into_iter().for_each(|request_id| submitter.commit(&mut world, request_id, "rule/"));
        submitter.commit_others(&mut world, later_count);
        pass_days(&mut world, 29, &[LAPTOP, PHONE]);
        assert_eq!(list_causes(&mut world, ["evicted", "kept"]), [None; 2], "{submitter:?}");
        pass_days(&mut world, 2, &[LAPTOP, PHONE]);
        let expected = [Some(ContestedCause::Unverifiable), None];
        assert_eq!(list_causes(&mut world, ["evicted", "kept"]), expected, "{submitter:?}");
    }
}

#[test]
fn household_without_watches_records_no_positions() {
    let mut world = World::create();
    assert_committed(&world.submit_and_sync(LAPTOP, Action::new("without reads", "book")));
    pass_days(&mut world, 10, &[LAPTOP, PHONE, WATCH]);
    assert_eq!(world.log.list_items("\0synced", None, 1).unwrap(), []);
}

#[test]
fn restored_store_does_not_take_an_ended_watch_for_a_lost_one() {
    let mut world = World::create();
    world.sync_all();
    let backup = world.take_backup(LAPTOP);
    world.get_store(PHONE).put("unrelated", "concurrent").unwrap();
    Submitter::Gated.commit(&mut world, "trip", "rule/");
    pass_days(&mut world, 5, &[LAPTOP, PHONE, WATCH]);
    world.reopen_device(LAPTOP, Some(&backup));
    world.sync(LAPTOP);
    assert_eq!(Submitter::Gated.count_watches(&mut world), 1);
    pass_days(&mut world, 5, &[LAPTOP, PHONE, WATCH]);
    assert_eq!(Submitter::Gated.count_watches(&mut world), 0);
    world.get_store(LAPTOP).report_outcome("trip", homestate::action::Outcome::Succeeded.into()).unwrap();
    (0..2).for_each(|_| world.sync_all());
    assert!(!world.get_status(LAPTOP, "trip").contested);
}

#[test]
fn watch_that_ends_before_a_restored_store_has_synchronized_again_does_not_count_as_lost() {
    let mut world = World::create();
    let backup = world.take_backup(LAPTOP);
    assert_committed(&world.submit_and_sync(LAPTOP, Action::new("lost", "timer")));
    world.reopen_device(LAPTOP, Some(&backup));
    world.sync(LAPTOP);
    // After a week this watch asks every device for its position.
    let reads = vec![world.get_store(PHONE).get("menu").unwrap().token];
    assert_committed(&world.submit(PHONE, Action { reads, ..Action::new("dinner", "timer") }));
    world.get_store(PHONE).put("note/unrelated", "concurrent").unwrap();
    let action = build_reading_action(&world, "trip", "timer", "rule/");
    assert_committed(&world.submit(LAPTOP, action));
    world.sync_peers(LAPTOP, PHONE);
    world.sync(PHONE);
    world.advance_time(8 * DAY_MS);
    [PHONE, WATCH, PHONE, WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
    world.sync_peers(LAPTOP, PHONE);
    world.sync(LAPTOP);
    assert_eq!(list_causes(&mut world, ["trip"]), [None]);
    pass_days(&mut world, 1, &[LAPTOP]);
    assert_eq!(Submitter::Local.count_watches(&mut world), 0);
}

#[test]
fn late_write_of_a_copied_store_contests_a_commit_whose_watch_has_ended() {
    for (submitter, is_copy_late) in Submitter::ALL.into_iter().flat_map(|value| [(value, false), (value, true)]) {
        let mut world = World::create();
        let copy = world.copy_device(PHONE);
        let (late, active) = if is_copy_late { (copy, PHONE) } else { (PHONE, copy) };
        submitter.commit(&mut world, "seen", "rule/");
        if !is_copy_late {
            [active, late].into_iter().for_each(|index| world.sync(index));
        }
        world.get_store(late).put("rule/flights", "no red-eye").unwrap();
        submitter.commit(&mut world, "trip", "rule/");
        submitter.commit(&mut world, "other", "other/");
        pass_days(&mut world, 12, &[LAPTOP, active, WATCH]);
        assert_eq!(Submitter::Gated.count_watches(&mut world), 0);
        world.sync(late);
        let cause = if submitter == Submitter::Local { Some(ContestedCause::Unverifiable) } else { WRITE };
        let expected = [cause.filter(|_| is_copy_late), cause, None];
        assert_eq!(list_causes(&mut world, ["seen", "trip", "other"]), expected, "{submitter:?} {is_copy_late}");
    }
}

#[test]
fn late_write_contests_many_commits_in_small_rounds_and_one_whose_audit_omits_the_read() {
    for original in [LAPTOP, PHONE] {
        let mut world = World::create();
        let copy = world.copy_device(original);
        let active = [LAPTOP, PHONE, WATCH].map(|index| if index == original { copy } else { index });
        (0..2).for_each(|_| world.sync(copy));
        world.get_store(original).put("rule/flights", "no red-eye").unwrap();
        for index in 0..100 {
            let other_keys = (0..if index == 0 { 200 } else { 0 }).map(|index| format!("{index}/unrelated"));
            let keys = other_keys.chain(["rule/flights".into()]);
            let reads = keys.map(|key| world.get_store(active[0]).get(&key).unwrap().token).collect();
            world.submit_and_sync(active[0], Action { reads, ..Action::new(index.to_string(), "book") });
        }
        pass_days(&mut world, 12, &active);
        world.authority.set_max_round_bytes(1);
        [original, active[0]].into_iter().for_each(|index| world.sync(index));
        for request_id in (0..100).map(|index| index.to_string()) {
            assert!(world.get_status(active[0], &request_id).contested, "{original} {request_id}");
        }
    }
}

#[test]
fn store_without_its_guard_watches_a_commit_that_a_peer_uploads_after_a_week() {
    let mut world = World::create();
    let moved = world.copy_device(LAPTOP);
    assert_committed(&world.submit(LAPTOP, build_reading_action(&world, "wake", "timer", "rule/")));
    world.sync_peers(LAPTOP, WATCH);
    world.get_store(PHONE).put("rule/quiet", "21:00").unwrap();
    pass_days(&mut world, 10, &[moved, PHONE]);
    pass_days(&mut world, 3, &[WATCH, moved, PHONE]);
    assert_eq!(world.get_status(moved, "wake").contested_cause, Some(ContestedCause::Unverifiable));
    let search_count = world.get_store(moved).read(|transaction| transaction.count_documents("action/unwatched-"));
    assert_eq!(search_count.unwrap(), 0);
}

#[test]
fn write_of_an_action_that_waits_for_weeks_contests_no_commit_of_its_own_store() {
    let mut world = World::create();
    let writes_on_success = crate::sequences::build_writes("rule/flights", "booked");
    world.submit_and_sync(LAPTOP, Action { writes_on_success, ..Action::new("book", "book") });
    Submitter::Gated.commit(&mut world, "trip", "rule/");
    pass_days(&mut world, 12, &[LAPTOP, PHONE, WATCH]);
    world.get_store(LAPTOP).report_outcome("book", Outcome::Succeeded.into()).unwrap();
    assert_eq!(list_causes(&mut world, ["trip"]), [None]);
}

#[test]
fn late_report_of_a_single_store_contests_no_commit_whose_audit_omits_reads() {
    let mut world = World::create();
    let writes_on_success = crate::sequences::build_writes("parcel", "delivered");
    world.submit_and_sync(PHONE, Action { writes_on_success, ..Action::new("order", "book") });
    world.sync_all();
    let reads = (0..200).map(|index| world.get_store(LAPTOP).get(&format!("{index}/unrelated")).unwrap().token);
    let action = Action { reads: reads.collect(), ..Action::new("trip", "book") };
    assert_committed(&world.submit_and_sync(LAPTOP, action));
    pass_days(&mut world, 12, &[LAPTOP, PHONE, WATCH]);
    world.get_store(PHONE).report_outcome("order", Outcome::Succeeded.into()).unwrap();
    world.sync(PHONE);
    assert_eq!(list_causes(&mut world, ["trip"]), [None]);
}

/// Known issue, rank 2: The first upload of a copied store, after over 7 days, sets no `contested` for a read beyond an audit's 1 KiB.
#[test]
#[should_panic(expected = "the commit is not contested")]
fn known_issue_first_upload_of_a_copy_misses_a_read_that_the_audit_omits() {
    let mut world = World::create();
    let copy = world.copy_device(PHONE);
    world.get_store(copy).put("rule/flights", "no red-eye").unwrap();
    let keys = (0..200).map(|index| format!("{index}/unrelated")).chain(["rule/flights".into()]);
    let reads = keys.map(|key| world.get_store(LAPTOP).get(&key).unwrap().token).collect();
    assert_committed(&world.submit_and_sync(LAPTOP, Action { reads, ..Action::new("trip", "book") }));
    pass_days(&mut world, 12, &[LAPTOP, PHONE, WATCH]);
    (0..2).for_each(|_| world.sync(copy));
    assert_eq!(list_causes(&mut world, ["trip"]), [Some(ContestedCause::Unverifiable)], "the commit is not contested");
}
