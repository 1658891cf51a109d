//! An application's reads and writes while a repair runs.

use homestate::{PageRequest, SearchOptions, Write};

use super::*;

/// It fills several pages, and does not compress.
fn build_photo() -> Vec<u8> {
    let mut value = vec![0; 20_000];
    StdRng::seed_from_u64(1).fill(&mut value[..]);
    value
}

fn damage_photo(world: &mut ArchivedWorld, index: usize) {
    let photo = build_photo();
    world.damage_device(index, |bytes| {
        // A page may end within the first of these parts.
        let find_part = |start: usize| bytes.windows(32).position(|window| *window == photo[start..start + 32]);
        let offset = [10_000, 11_000].into_iter().find_map(find_part).unwrap();
        bytes[offset] ^= 0xff;
    });
}

fn read_values(world: &World, index: usize, key: &str) -> Vec<String> {
    let item = world.get_store(index).get(key).unwrap().item;
    item.iter_values().map(|value| String::from_utf8(value.to_vec()).unwrap()).collect()
}

fn list_keys(
    world: &World,
    prefix: &str,
    after_key: Option<&str>,
    limit: Option<usize>,
) -> (Vec<String>, Option<String>) {
    let request = PageRequest { after_key: after_key.map(str::to_owned), limit };
    let page = world.get_store(LAPTOP).list_page(prefix, &request).unwrap();
    (page.items.into_iter().map(|item| item.key).collect(), page.next_after_key)
}

/// The laptop is rebuilt, and has downloaded nothing.
fn create_interrupted_world() -> ArchivedWorld {
    let mut world = ArchivedWorld::create();
    for key in ["rule/a", "rule/c", "rule/e"] {
        world.get_store(LAPTOP).put(key, "old").unwrap();
    }
    world.sync_all();
    world.get_store(PHONE).put("photo/1", build_photo()).unwrap();
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    world.get_store(LAPTOP).put("rule/g", "unsent").unwrap();
    damage_photo(&mut world, LAPTOP);
    assert!(world.get_store(LAPTOP).is_repairing());
    world
}

#[test]
fn interrupted_repair_shows_the_intact_items_and_never_the_absence_of_a_damaged_one() {
    let world = create_interrupted_world();
    let laptop = world.get_store(LAPTOP);
    let values = ["rule/a", "rule/g", "rule/z"].map(|key| read_values(&world, LAPTOP, key));
    assert_eq!(values, [vec!["old"], vec!["unsent"], vec![]]);
    assert!(matches!(laptop.get("photo/1"), Err(Error::Damaged(_))));
    assert!(matches!(laptop.list("photo/"), Err(Error::Damaged(_))));
    assert!(matches!(laptop.list(""), Err(Error::Damaged(_))));
    assert!(matches!(laptop.list_actions(), Err(Error::Damaged(_))));
}

#[test]
fn interrupted_repair_has_the_status_of_the_items_that_it_shows() {
    let mut world = ArchivedWorld::create();
    world.get_store(PHONE).put("photo/1", build_photo()).unwrap();
    [PHONE, LAPTOP].into_iter().for_each(|index| _ = world.get_store(index).put("rule/a", "concurrent").unwrap());
    world.sync_all();
    world.sync(LAPTOP);
    world.get_store(LAPTOP).put("rule/b", "unsent").unwrap();
    let before = world.get_store(LAPTOP).get_status().unwrap();
    assert_eq!((before.unsynced_writes, before.conflict_count), (1, 1));
    damage_photo(&mut world, LAPTOP);
    let laptop = world.get_store(LAPTOP);
    assert_eq!(laptop.get_status().unwrap(), before);
    laptop.put("rule/c", "later").unwrap();
    assert_eq!(laptop.get_status().unwrap().unsynced_writes, 2);
    assert!(laptop.get_guard_status().unwrap().problem.unwrap().contains("actions are suspended"));
}

#[test]
fn search_of_an_interrupted_repair_fails_only_if_its_prefix_has_a_damaged_write() {
    let mut world = create_interrupted_world();
    let search = |world: &World, query, prefix: &str| {
        let hits = world.get_store(LAPTOP).search(query, &SearchOptions { prefix: prefix.into(), limit: 9 })?;
        Ok::<_, Error>(hits.items.len())
    };
    assert_eq!(["old", "unsent"].map(|query| search(&world, query, "rule/").unwrap()), [3, 1]);
    world.get_store(LAPTOP).get("rule/a").unwrap();
    world.get_store(LAPTOP).put("rule/a", "unsent").unwrap();
    assert_eq!(["old", "unsent"].map(|query| search(&world, query, "rule/").unwrap()), [2, 2]);
    assert!(matches!(search(&world, "old", ""), Err(Error::Damaged(_))));
    world.sync(LAPTOP);
    assert_eq!(search(&world, "unsent", "").unwrap(), 2);
}

#[test]
fn change_feed_continues_through_a_repair_and_names_the_damaged_write() {
    let mut world = ArchivedWorld::create();
    let mut token = world.get_store(LAPTOP).get_change_token("").unwrap();
    world.get_store(PHONE).put("rule/a", "old").unwrap();
    world.get_store(PHONE).put("photo/1", build_photo()).unwrap();
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    world.get_store(LAPTOP).put("rule/z", "unsent").unwrap();
    damage_photo(&mut world, LAPTOP);
    world.get_store(LAPTOP).put("rule/b", "new").unwrap();
    let mut read_changes = |world: &World| {
        let mut changes = Vec::new();
        loop {
            let page = world.get_store(LAPTOP).read_changes(&token, 1).unwrap();
            assert!(!page.is_reset && page.changes.len() <= 1);
            changes.extend(page.changes.into_iter().map(|change| (change.key, change.device, change.is_delete)));
            token = page.token;
            if !page.has_more {
                return changes;
            }
        }
    };
    let build_change = |key: &str, index, is_delete| (key.to_owned(), get_device_id(index), is_delete);
    let expected = [("rule/a", PHONE), ("photo/1", PHONE), ("rule/z", LAPTOP), ("rule/b", LAPTOP)];
    assert_eq!(read_changes(&world), expected.map(|(key, index)| build_change(key, index, false)));
    assert_eq!(read_changes(&world), []);
    world.get_store(LAPTOP).delete("rule/b").unwrap();
    assert_eq!(read_changes(&world), [build_change("rule/b", LAPTOP, true)]);
    world.get_store(PHONE).put("rule/c", "later").unwrap();
    [PHONE, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert_eq!(read_changes(&world), [build_change("rule/c", PHONE, false)]);
}

/// Known issue, rank 3: A store under repair takes no action, and shows none, until the repair has ended.
#[test]
#[should_panic(expected = "the action is not held")]
fn known_issue_store_under_repair_takes_no_action() {
    let world = create_interrupted_world();
    world.get_store(LAPTOP).submit_action(Action::new("flight", "book")).expect("the action is not held");
}

#[test]
fn writes_of_an_interrupted_repair_are_visible_and_upload_once() {
    let mut world = create_interrupted_world();
    let laptop = world.get_store(LAPTOP);
    let token = laptop.get("rule/a").unwrap().token;
    laptop.save_transaction(&[Write::put("rule/a", "new").with_replaces(token), Write::put("rule/b", "new")]).unwrap();
    laptop.delete("rule/c").unwrap();
    assert!(laptop.save_transaction(&[Write::put("rule/d", "failed"), Write::put("", "failed")]).is_err());
    world.restart_device(LAPTOP);
    for value in ["first", "second"] {
        world.get_store(LAPTOP).put("rule/g", value).unwrap();
    }
    let expected_keys = ["rule/a", "rule/b", "rule/e", "rule/g"].map(str::to_owned);
    assert_eq!(list_keys(&world, "rule/", None, None), (expected_keys.to_vec(), None));
    assert_eq!(
        list_keys(&world, "rule/", Some("rule/a"), Some(2)),
        (expected_keys[1..3].to_vec(), Some("rule/e".into()))
    );
    assert_eq!(list_keys(&world, "rule/", Some("rule/b"), Some(2)), (expected_keys[2..].to_vec(), None));
    let token = world.get_store(LAPTOP).get("rule/b").unwrap().token;

    world.sync(LAPTOP);
    assert!(world.get_store(LAPTOP).get_losses().unwrap().is_empty());
    world.get_store(LAPTOP).save_write(Write::put("rule/b", "later").with_replaces(token)).unwrap();
    [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    for index in [LAPTOP, PHONE] {
        let values = ["rule/a", "rule/b", "rule/c", "rule/g"].map(|key| read_values(&world, index, key));
        assert_eq!(values, [vec!["new"], vec!["later"], vec![], vec!["second"]]);
    }
}

#[test]
fn write_of_an_interrupted_repair_conflicts_with_one_that_it_has_not_seen() {
    let mut world = create_interrupted_world();
    world.get_store(PHONE).put("rule/a", "phone").unwrap();
    world.sync(PHONE);
    world.get_store(LAPTOP).put("rule/a", "laptop").unwrap();
    world.sync(LAPTOP);
    assert_eq!(read_values(&world, LAPTOP, "rule/a").len(), 2);
}

#[test]
fn write_of_a_waiting_repair_uploads_only_after_the_damaged_write_that_preceded_it() {
    // Without an earlier own write, the damaged one is the last row.
    for has_earlier_write in [true, false] {
        let mut world = ArchivedWorld::create();
        world.get_store(LAPTOP).put("rule/flights", "no red-eye").unwrap();
        world.sync_all();
        world.get_store(PHONE).put("photo/1", build_photo()).unwrap();
        world.sync_peers(LAPTOP, PHONE);
        if has_earlier_write {
            world.get_store(LAPTOP).put("rule/seat", "aisle").unwrap();
        }
        damage_photo(&mut world, LAPTOP);
        world.get_store(LAPTOP).put("note/1", "offline").unwrap();
        try_sync(&mut world, LAPTOP).ok();
        assert!(world.get_store(LAPTOP).is_repairing());
        assert_eq!(read_values(&world, LAPTOP, "rule/flights"), ["no red-eye"]);
        assert!(matches!(world.get_store(LAPTOP).get("photo/1"), Err(Error::Damaged(_))));
        world.get_store(LAPTOP).put("note/2", "waiting").unwrap();
        try_sync(&mut world, LAPTOP).ok();
        assert_eq!(world.log.list_items("note/", None, usize::MAX).unwrap(), []);

        [PHONE, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
        assert_eq!(["note/1", "note/2"].map(|key| read_values(&world, PHONE, key)), [["offline"], ["waiting"]]);
        assert!(world.get_store(LAPTOP).get("photo/1").is_ok());
    }
}

#[test]
fn write_of_an_interrupted_repair_survives_a_second_damage_and_a_restore() {
    let mut world = create_interrupted_world();
    world.get_store(LAPTOP).put("rule/a", "first").unwrap();
    world.damage_device(LAPTOP, |_| {});
    world.get_store(LAPTOP).put("rule/a", "second").unwrap();
    world.restore();
    try_sync(&mut world, PHONE).unwrap();
    repair_store(&mut world, LAPTOP);
    world.sync_all();
    assert_eq!(read_values(&world, PHONE, "rule/a"), ["second"]);
}

#[test]
fn consent_ends_the_wait_for_a_store_only_after_another_store_of_its_device_has_synchronized() {
    let mut world = ArchivedWorld::create();
    let copy = world.copy_device(PHONE);
    world.get_store(LAPTOP).put("photo/1", build_photo()).unwrap();
    world.sync_peers(LAPTOP, PHONE);
    world.get_store(LAPTOP).put("rule/seat", "aisle").unwrap();
    damage_photo(&mut world, LAPTOP);
    let is_waiting = |world: &mut ArchivedWorld, accepts_loss| {
        world.get_store(LAPTOP).set_accept_loss(accepts_loss);
        try_sync(world, LAPTOP).ok();
        world.get_store(LAPTOP).is_repairing()
    };
    assert!(is_waiting(&mut world, true));
    for _ in 0..2 {
        try_sync(&mut world, copy).unwrap();
        world.advance_archive();
    }
    assert!(is_waiting(&mut world, false));
    assert!(!is_waiting(&mut world, true));
    assert_eq!(world.get_store(LAPTOP).get_losses().unwrap().write_count, 1);
    assert!(!world.log.get_item("rule/seat").unwrap().is_absent());
}

/// Known issue, rank 2: A repair that awaits a store which a backup has replaced, with its guard, uploads no later
/// write until `sync --accept-loss` or that device's removal.
#[test]
#[should_panic(expected = "the repair still waits")]
fn known_issue_repair_waits_for_a_replaced_store_until_the_application_consents() {
    let mut world = ArchivedWorld::create();
    let replacement = world.copy_device(PHONE);
    world.get_store(LAPTOP).put("photo/1", build_photo()).unwrap();
    world.sync_peers(LAPTOP, PHONE);
    world.get_store(LAPTOP).put("rule/seat", "aisle").unwrap();
    damage_photo(&mut world, LAPTOP);
    for _ in 0..3 {
        try_sync(&mut world, LAPTOP).ok();
        try_sync(&mut world, replacement).unwrap();
        world.advance_archive();
    }
    assert!(!world.get_store(LAPTOP).is_repairing(), "the repair still waits");
}
