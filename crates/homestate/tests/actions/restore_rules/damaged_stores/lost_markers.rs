//! Damage to the only copy of a marker that a restore has lost.

use super::*;

const KEY: &str = "rule/travel";

fn forbid_watch(world: &mut ArchivedWorld, is_removal: bool) {
    world.advance_time(1);
    if is_removal {
        world.start_call(build_removal(WATCH));
    } else {
        let policy = r#"{"kinds": {"*": {}}, "writers": {"rule/": {"roles": ["owner"]}}}"#;
        world
            .send_request(homestate_core::contract::Request::SetPolicy(serde_json::from_str(policy).unwrap()))
            .unwrap();
    }
}

#[test]
fn forbidden_write_stays_flagged_if_damage_destroys_its_marker() {
    // The marker of this value has a record of its own.
    let value = ["a", "b", "c", "d", "e", "f", "g"].map(build_value).concat();
    for (is_removal, is_rule_archived) in [(true, true), (false, true), (true, false), (false, false)] {
        let mut world = ArchivedWorld::new(World::create());
        world.get_store(PHONE).put(KEY, &value).unwrap();
        [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
        world.advance_archive();
        world.get_store(WATCH).put("rule/accepted", "earlier").unwrap();
        world.sync(WATCH);
        world.get_store(WATCH).put(KEY, "forbidden").unwrap();
        forbid_watch(&mut world, is_removal);
        if is_rule_archived {
            world.advance_archive();
        }
        world.sync_peers(WATCH, PHONE);
        world.sync(PHONE);
        assert!(world.log.get_item(KEY).unwrap().is_conflict());
        world.restore();
        world.start_call(OVERRIDE);
        world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
        damage_values(&mut world, PHONE, &["d"]);
        (0..2).for_each(|_| assert!(matches!(try_sync(&mut world, PHONE), Ok(()) | Err(Error::Damaged(_)))));
        world.sync(PHONE);
        let item = world.log.get_item(KEY).unwrap();
        let counts =
            [&value[..], b"forbidden"].map(|expected| item.iter_values().filter(|value| **value == expected).count());
        assert_eq!((counts, item.versions.len()), ([1, 1], 2), "removal {is_removal}, archived {is_rule_archived}");
        assert_eq!(world.log.get_item("rule/accepted").unwrap().versions.len(), 1);
    }
}

#[test]
fn damaged_report_after_two_restores_flags_no_write_that_precedes_the_rule() {
    for is_removal in [true, false] {
        let mut world = ArchivedWorld::new(World::create());
        world.get_store(PHONE).put(KEY, "old").unwrap();
        [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
        world.advance_archive();
        world.get_store(WATCH).put(KEY, "accepted").unwrap();
        [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
        world.get_store(PHONE).put("note", ["a", "b", "c", "d", "e", "f", "g"].map(build_value).concat()).unwrap();
        world.sync(PHONE);
        world.restore();
        forbid_watch(&mut world, is_removal);
        world.advance_archive();
        world.restore();
        world.start_call(OVERRIDE);
        world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
        damage_values(&mut world, PHONE, &["d"]);
        (0..2).for_each(|_| assert!(matches!(try_sync(&mut world, PHONE), Ok(()) | Err(Error::Damaged(_)))));
        world.sync(PHONE);
        assert!(!world.log.get_item(core::system::DAMAGED_REPORT_KEY).unwrap().versions.is_empty());
        let item = world.log.get_item(KEY).unwrap();
        assert!(item.iter_values().eq(["accepted"]) && !item.is_conflict(), "removal {is_removal}: {item:?}");
    }
}

#[test]
fn rule_that_a_repaired_store_reports_flags_the_writes_that_arrived_before() {
    for (value, is_value_archived) in
        [("owner".to_owned(), true), ("owner".to_owned(), false), ("x".repeat(20_000), false)]
    {
        for is_removal in [false, true] {
            let mut world = ArchivedWorld::new(World::create());
            world.get_store(LAPTOP).put(KEY, &value).unwrap();
            world.sync_all();
            if is_value_archived {
                world.advance_archive();
            }
            world.get_store(WATCH).put("rule/accepted", "earlier").unwrap();
            world.sync(WATCH);
            forbid_watch(&mut world, is_removal);
            world.sync(LAPTOP);
            world.get_store(WATCH).delete(KEY).unwrap();
            world.restore();
            world.sync(WATCH);
            world.damage_device(LAPTOP, |bytes| bytes[4096..8192].fill(0));
            repair_store(&mut world, LAPTOP);
            let item = world.log.get_item(KEY).unwrap();
            let case = format!("removal {is_removal}, archived {is_value_archived}, {} bytes", value.len());
            assert!(item.is_conflict() && item.iter_values().eq([&value]), "{case}");
            assert_eq!(world.log.get_item("rule/accepted").unwrap().versions.len(), 1, "{case}");
        }
    }
}

#[test]
fn skipped_value_returns_beside_an_overwrite_that_a_later_report_forbids() {
    let orders = [[PHONE, WATCH, LAPTOP], [PHONE, LAPTOP, WATCH], [WATCH, PHONE, LAPTOP], [LAPTOP, WATCH, PHONE]];
    let cases = orders.into_iter().flat_map(|first_order| orders.map(|order| (first_order, order)));
    for ((first_order, order), is_removal) in cases.flat_map(|orders| [(orders, false), (orders, true)]) {
        let mut world = ArchivedWorld::new(World::create());
        let keys = ["rule/first", KEY, "rule/third", "rule/fourth", "rule/fifth"];
        keys.iter().for_each(|key| _ = world.get_store(PHONE).put(key, "old").unwrap());
        world.sync_all();
        world.advance_archive();
        for key in keys {
            world.get_store(PHONE).put(key, build_value(key)).unwrap();
            [PHONE, LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
        }
        let token = world.get_store(WATCH).get(KEY).unwrap().token;
        world.get_store(WATCH).save_write(homestate::Write::put(KEY, "forbidden").with_replaces(token)).unwrap();
        forbid_watch(&mut world, is_removal);
        world.sync(LAPTOP);
        world.restore();
        world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
        for (index, key) in [(PHONE, KEY), (WATCH, keys[3]), (LAPTOP, keys[0])] {
            damage_values(&mut world, index, &[key]);
        }
        // A session fails while its repair waits, and after its device's removal.
        let sessions = first_order.into_iter().chain(order.repeat(3).into_iter().flat_map(|index| [index; 3]));
        sessions.for_each(|index| _ = try_sync(&mut world, index));
        let item = world.log.get_item(KEY).unwrap();
        let count = item.iter_values().filter(|value| **value == build_value(KEY)).count();
        assert_eq!(count, 1, "removal {is_removal}, orders {first_order:?} and {order:?}");
    }
}

#[test]
fn reported_rule_flags_a_delete_that_exceeds_the_tombstone_limit() {
    for (is_removal, is_damaged) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut world = ArchivedWorld::new(World::create());
        world.get_store(LAPTOP).put(KEY, "owner").unwrap();
        world.get_store(LAPTOP).put("note", "owner").unwrap();
        world.sync_all();
        world.advance_archive();
        forbid_watch(&mut world, is_removal);
        world.sync(LAPTOP);
        world.get_store(WATCH).delete(KEY).unwrap();
        world.get_store(PHONE).delete("note").unwrap();
        world.restore();
        world.log.retained_tombstone_count = Some(0);
        [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
        if is_damaged {
            world.damage_device(LAPTOP, |bytes| bytes[4096..8192].fill(0));
            repair_store(&mut world, LAPTOP);
        }
        [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
        let (item, case) = (world.log.get_item(KEY).unwrap(), format!("removal {is_removal}, damaged {is_damaged}"));
        assert!(item.is_conflict() && item.iter_values().eq(["owner"]), "{case}: {item:?}");
        assert_eq!(world.log.get_item("note").unwrap().versions, [], "{case}: no purge followed the hold");
    }
}

#[test]
fn repaired_report_returns_no_value_that_an_allowed_write_has_replaced() {
    for (is_removal, is_damaged) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut world = ArchivedWorld::new(World::create());
        world.sync_all();
        world.advance_archive();
        world.get_store(LAPTOP).put(KEY, "old").unwrap();
        world.sync_all();
        forbid_watch(&mut world, is_removal);
        world.sync(LAPTOP);
        world.restore();
        world.sync(PHONE);
        world.get_store(PHONE).put(KEY, "allowed").unwrap();
        [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
        let token = world.get_store(WATCH).get(KEY).unwrap().token;
        world.get_store(WATCH).save_write(homestate::Write::put(KEY, "forbidden").with_replaces(token)).unwrap();
        world.sync(WATCH);
        if is_damaged {
            world.damage_device(LAPTOP, |bytes| bytes[4096..8192].fill(0));
            repair_store(&mut world, LAPTOP);
        }
        world.sync(LAPTOP);
        let item = world.log.get_item(KEY).unwrap();
        let mut values = Vec::from_iter(item.iter_values());
        values.sort();
        assert_eq!(values, ["allowed", "forbidden"], "removal {is_removal}, damaged {is_damaged}");
    }
}

#[test]
fn forbidden_write_stays_flagged_if_a_damaged_store_reports_a_relaxation_without_its_marker() {
    let value = ["a", "b", "c", "d", "e", "f", "g"].map(build_value).concat();
    let mut world = ArchivedWorld::new(World::create());
    world.get_store(PHONE).put(KEY, &value).unwrap();
    [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
    world.get_store(WATCH).put(KEY, "forbidden").unwrap();
    forbid_watch(&mut world, false);
    world.advance_archive();
    world.sync_peers(WATCH, PHONE);
    world.sync(PHONE);
    world.advance_time(1);
    world.send_request(homestate_core::contract::Request::SetPolicy(Default::default())).unwrap();
    world.sync(PHONE);
    world.restore();
    world.authority.set_archive_progress(ArchiveProgress::Through(u64::MAX));
    world.sync(WATCH);
    damage_values(&mut world, PHONE, &["d"]);
    for index in [PHONE, LAPTOP, WATCH].repeat(3) {
        assert!(matches!(try_sync(&mut world, index), Ok(()) | Err(Error::Damaged(_))));
    }
    world.sync(PHONE);
    assert_eq!(homestate_core::contract::get_policy(&mut world.log).unwrap(), Default::default());
    let item = world.log.get_item(KEY).unwrap();
    assert!(item.is_conflict() && item.iter_values().any(|live| *live == value));
}
