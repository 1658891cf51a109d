//! A prefix read from the lost log is stale only if its prefix has changed, or no store had what it saw.

use homestate::action::ActionWrite;

use super::*;

/// Returns an action that has listed the rules, of which only `rule/meal` is archived, and that replaces both.
fn plan_trip(world: &mut ArchivedWorld) -> Action {
    world.put_from_cloud("rule/meal", "vegan");
    world.advance_archive();
    for seat in ["window", "aisle"] {
        world.get_store(PHONE).put("rule/seat", seat).unwrap();
        world.sync(PHONE);
    }
    world.sync(LAPTOP);
    let writes = ["rule/meal", "rule/seat"].map(|key| ActionWrite { key: key.into(), value: Some("booked".into()) });
    let reads = vec![world.get_store(LAPTOP).list("rule/").unwrap().token];
    Action { reads, writes: writes.into(), ..Action::new("trip", "book") }
}

#[test]
fn unchanged_prefix_commits_whenever_the_action_is_submitted() {
    for (is_held, order) in [(true, [LAPTOP, PHONE]), (true, [PHONE, LAPTOP]), (false, [PHONE, LAPTOP])] {
        let mut world = ArchivedWorld::create();
        let action = plan_trip(&mut world);
        world.put_from_cloud("note", "later");
        world.sync_all();
        if is_held {
            world.submit(LAPTOP, action.clone());
        }
        world.restore();
        order.into_iter().for_each(|index| world.sync(index));
        assert_committed(&world.submit_and_sync(LAPTOP, action));
        for key in ["rule/meal", "rule/seat"] {
            assert!(world.log.get_item(key).unwrap().iter_values().eq(["booked"]), "{key} {is_held} {order:?}");
        }
    }
}

#[test]
fn change_in_the_lost_log_or_in_the_restored_one_is_stale() {
    for (key, is_lost) in ["rule/meal", "rule/seat", "rule/new"].into_iter().flat_map(|key| [(key, true), (key, false)])
    {
        let mut world = ArchivedWorld::create();
        let action = plan_trip(&mut world);
        world.get_store(PHONE).put(key, "changed").unwrap();
        if is_lost {
            [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
            [PHONE, LAPTOP].into_iter().for_each(|index| world.get_store(index).compact().unwrap());
        }
        world.restore();
        world.sync_all();
        let status = world.submit_and_sync(LAPTOP, action);
        assert_refused(&status, Reason::StaleRead);
        assert_eq!(status.changed_keys, [key]);
    }
}

#[test]
fn read_of_a_write_that_no_store_had_is_stale() {
    let mut world = ArchivedWorld::create();
    plan_trip(&mut world);
    world.put_from_cloud("rule/new", "provisional");
    let token = core::token::ReadToken::for_prefix("rule/", false, world.log.get_knowledge().unwrap());
    world.restore();
    world.sync_all();
    let action = Action { reads: vec![token], ..Action::new("trip", "book") };
    assert_refused(&world.submit_and_sync(LAPTOP, action), Reason::StaleRead);
}

#[test]
fn read_that_precedes_thousands_of_lost_writes_is_stale_only_if_its_prefix_changed() {
    for is_changed in [false, true] {
        let mut world = ArchivedWorld::create();
        let action = plan_trip(&mut world);
        // The phone and the cloud service take turns, so each write is a run of its own.
        for index in 0..1_100 {
            let key = if is_changed && index == 0 { "rule/new".to_owned() } else { format!("note/{index}") };
            world.get_store(PHONE).put(&key, "text").unwrap();
            world.sync(PHONE);
            world.put_from_cloud(&format!("mail/{index}"), "text");
        }
        world.sync_all();
        world.restore();
        world.sync_all();
        let status = world.submit_and_sync(LAPTOP, action);
        match is_changed {
            true => assert_eq!(status.changed_keys, ["rule/new"]),
            false => assert_committed(&status),
        }
    }
}
