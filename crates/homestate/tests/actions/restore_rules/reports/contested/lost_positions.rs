//! A `read_position` is compared only with the positions of the log that its author had read.

use super::*;

fn extend_log(world: &mut ArchivedWorld, write_count: usize) {
    (0..write_count).for_each(|index| world.put_from_cloud(&format!("note/{index}"), "text"));
}

#[test]
fn write_between_two_restores_is_unverifiable() {
    let mut failed_cases = Vec::new();
    for bits in 0..32 {
        let [is_concurrent, is_first_log_longer, has_one_fork, is_phone_first, does_laptop_report] =
            [1, 2, 4, 8, 16].map(|mask| bits & mask > 0);
        let mut world = ArchivedWorld::create();
        let first_backup = world.log.clone();
        if is_first_log_longer {
            write_rule_and_notes(&mut world);
        }
        submit_actions(&mut world);
        if !is_concurrent && !does_laptop_report {
            world.sync(PHONE);
        }
        world.restore();
        extend_log(&mut world, if is_first_log_longer { 1 } else { 30 });
        let backup = if has_one_fork { first_backup } else { world.log.clone() };
        extend_log(&mut world, 1);
        world.sync(PHONE);
        if does_laptop_report {
            world.sync(LAPTOP);
        }
        if !is_concurrent {
            world.sync(PHONE);
        }
        world.get_store(PHONE).put("rule/meal", "vegan").unwrap();
        world.restore_snapshot(backup);
        world.sync(if is_phone_first { PHONE } else { LAPTOP });
        let causes = list_causes(&mut world);
        failed_cases.extend((causes != [UNVERIFIABLE; 2]).then(|| format!("{bits:05b}: {causes:?}")));
    }
    assert!(failed_cases.is_empty(), "{failed_cases:?}");
}

#[test]
fn write_whose_author_read_an_earlier_lost_log_contests_the_commits_of_a_later_one() {
    for first in [PHONE, LAPTOP] {
        let mut world = ArchivedWorld::create();
        let backup = world.log.clone();
        extend_log(&mut world, 200);
        world.sync(PHONE);
        world.get_store(PHONE).put("rule/seat", "window").unwrap();
        overrides::restore_and_override(&mut world);
        world.sync(LAPTOP);
        submit_actions(&mut world);
        world.restore_snapshot(backup);
        world.sync(first);
        assert_eq!(list_causes(&mut world), [UNVERIFIABLE; 2], "store {first} reports first");
    }
}

#[test]
fn write_that_follows_a_destroyed_one_is_unverifiable() {
    let mut failed_cases = Vec::new();
    for bits in 0..128 {
        let [
            is_concurrent,
            is_delete,
            is_restored_log_longer,
            is_phone_first,
            keeps_version,
            is_rewound,
            loses_commits,
        ] = [1, 2, 4, 8, 16, 32, 64].map(|mask| bits & mask > 0);
        let mut world = prepare_logs();
        world.sync(PHONE);
        submit_actions(&mut world);
        if !is_concurrent {
            world.sync(PHONE);
        }
        world.get_store(PHONE).put("photo", ["a", "b", "c", "d", "e", "f", "g"].map(build_value).concat()).unwrap();
        if keeps_version {
            world.restart_device(PHONE);
        }
        let store = world.get_store(PHONE);
        store.get("rule/seat").unwrap();
        if is_delete { store.delete("rule/seat") } else { store.put("rule/seat", "window") }.unwrap();
        world.restore();
        extend_log(&mut world, if is_restored_log_longer { 100 } else { 0 });
        if is_rewound {
            world.open_link(PHONE);
            world.step_device(PHONE, Vec::new());
            let messages = world.take_cloud_messages(PHONE);
            assert!(messages.iter().any(|message| matches!(message, Message::Diverged { .. })));
            world.step_device(PHONE, messages);
            world.change_leader();
        }
        let mut patterns = vec![build_value("d")[..32].to_vec()];
        if loses_commits {
            patterns.extend([b"trip".to_vec(), b"service".to_vec()]);
        }
        world.damage_device(PHONE, |bytes| {
            for offset in 0..bytes.len() {
                if patterns.iter().any(|pattern| bytes[offset..].starts_with(pattern)) {
                    bytes[offset] ^= 0xff;
                }
            }
        });
        if !is_phone_first {
            world.sync(LAPTOP);
        }
        repair_store(&mut world, PHONE);
        let causes = list_causes(&mut world);
        assert_eq!(world.get_store(PHONE).get_losses().unwrap().write_count, 1);
        failed_cases.extend((causes != [UNVERIFIABLE; 2]).then(|| format!("{bits:07b}: {causes:?}")));
    }
    assert!(failed_cases.is_empty(), "{failed_cases:?}");
}

#[test]
fn commit_that_its_submitter_first_receives_from_a_report_is_contested_as_any_other() {
    for is_concurrent in [true, false] {
        let mut world = ArchivedWorld::new(World::create());
        let reads = vec![world.get_store(LAPTOP).list("rule/").unwrap().token];
        let action = Action { reads, fresh_from: vec![get_device_id(PHONE)], ..Action::new("trip", "book") };
        assert_held(&world.submit_and_sync(LAPTOP, action), Reason::FreshFrom);
        world.advance_archive();
        extend_log(&mut world, 100);
        (0..2).for_each(|_| world.sync(PHONE));
        if !is_concurrent {
            world.sync(WATCH);
        }
        world.get_store(WATCH).put("rule/seat", "window").unwrap();
        world.advance_time(1000);
        world.restore();
        [LAPTOP, WATCH, LAPTOP, PHONE, LAPTOP, LAPTOP].into_iter().for_each(|index| world.sync(index));
        let status = world.get_status(LAPTOP, "trip");
        assert_committed(&status);
        assert_eq!(status.contested_cause, UNVERIFIABLE);
    }
}

#[test]
fn commit_that_the_restore_keeps_is_compared_exactly() {
    for (is_concurrent, is_confirmed) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut world = commit_actions();
        world.advance_archive();
        if is_concurrent {
            world.get_store(PHONE).put("rule/seat", "window").unwrap();
        }
        extend_log(&mut world, 1);
        if is_confirmed || !is_concurrent {
            world.sync(PHONE);
        }
        world.get_store(PHONE).put("rule/meal", "vegan").unwrap();
        world.restore();
        let expected = is_concurrent.then_some(ContestedCause::Write);
        assert_eq!(list_causes(&mut world), [expected; 2], "is_confirmed is {is_confirmed}");
    }
}

#[test]
fn read_position_of_an_earlier_lost_log_hides_no_write_that_two_reuploads_have_moved() {
    let mut world = ArchivedWorld::new(World::create());
    extend_log(&mut world, 200);
    world.sync(PHONE);
    world.get_store(PHONE).put("rule/seat", "window").unwrap();
    overrides::restore_and_override(&mut world);
    world.sync(LAPTOP);
    submit_actions(&mut world);
    let backup = world.log.clone();
    [PHONE, WATCH].into_iter().for_each(|index| world.activate(index));
    world.restore_snapshot(backup);
    world.sync(WATCH);
    assert_eq!(list_causes(&mut world), [UNVERIFIABLE; 2]);
}

#[test]
fn lost_log_descriptions_of_release_0_3_0_are_deleted() {
    let mut world = ArchivedWorld::create();
    world.restore();
    world.sync_all();
    let key = format!("\0seen-commits/{}", get_device_id(PHONE));
    world.get_store(PHONE).write(|transaction| Ok(core::system::write_value(transaction, &key, &true)?)).unwrap();
    world.change_leader();
    world.sync_all();
    assert!(world.log.get_item(&key).unwrap().is_absent());
}
