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
