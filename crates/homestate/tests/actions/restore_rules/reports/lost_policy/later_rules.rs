//! A policy or a removal that follows a restore flags no write that the lost log had accepted.

use homestate_core::log::LogSource;

use super::*;

const KEYS: [&str; 3] = ["rule/edited", "rule/deleted", "rule/new"];
const ACCEPTED: [&[&str]; 3] = [&["kim"], &["<deleted>"], &["kim"]];
const FLAGGED: [&[&str]; 3] = [&["kim", "owner"], &["<deleted>", "owner"], &["<deleted>", "kim"]];

#[derive(Clone, Copy, Debug)]
enum Rule {
    Policy,
    Removal,
}

/// The operator forbids the watch's further writes.
fn set_rule(world: &mut ArchivedWorld, rule: Rule) {
    world.advance_time(1);
    match rule {
        Rule::Policy => send_policy(world, OWNERS_ONLY),
        Rule::Removal => _ = world.start_call(build_removal(WATCH)),
    }
}

fn save_member_writes(world: &mut ArchivedWorld) {
    let store = world.get_store(WATCH);
    store.put(KEYS[0], "kim").and_then(|_| store.delete(KEYS[1])).and_then(|_| store.put(KEYS[2], "kim")).unwrap();
}

/// The restore loses the watch's writes. The laptop has their positions, and `peers` have them without.
fn lose_accepted_writes(peers: &[usize]) -> ArchivedWorld {
    let mut world = create_world(&KEYS[..2], "owner");
    save_member_writes(&mut world);
    peers.iter().for_each(|peer| world.sync_peers(WATCH, *peer));
    [WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
    world.restore();
    world
}

#[track_caller]
fn assert_values(world: &mut ArchivedWorld, expected: [&[&str]; 3], rule: Rule) {
    assert_eq!(KEYS.map(|key| list_values(world, key)), expected, "{rule:?}");
}

#[test]
fn rule_of_an_earlier_hold_flags_no_accepted_write() {
    for (rule, is_overridden) in [(Rule::Policy, false), (Rule::Policy, true), (Rule::Removal, false)] {
        let mut world = lose_accepted_writes(&[]);
        if is_overridden {
            world.start_call(OVERRIDE);
        }
        set_rule(&mut world, rule);
        world.advance_archive();
        world.restore();
        world.activate(LAPTOP);
        world.activate(PHONE);
        assert_values(&mut world, ACCEPTED, rule);
    }
}

#[test]
fn lost_rule_of_an_earlier_hold_flags_no_accepted_write_in_either_order() {
    for order in [[LAPTOP, PHONE], [PHONE, LAPTOP]] {
        for rule in [Rule::Policy, Rule::Removal] {
            let mut world = lose_accepted_writes(&[]);
            set_rule(&mut world, rule);
            world.sync(PHONE);
            world.restore();
            order.into_iter().for_each(|index| world.sync(index));
            assert_values(&mut world, ACCEPTED, rule);
        }
    }
}

#[test]
fn report_removes_the_flags_of_accepted_writes_that_a_peer_delivered_first() {
    for rule in [Rule::Policy, Rule::Removal] {
        let mut world = lose_accepted_writes(&[PHONE]);
        set_rule(&mut world, rule);
        world.sync(PHONE);
        assert!(world.log.get_item(KEYS[0]).unwrap().is_conflict());
        assert_values(&mut world, ACCEPTED, rule);
    }
}

#[test]
fn flags_of_a_lost_hold_are_removed_although_they_return_after_the_report() {
    let mut world = lose_accepted_writes(&[PHONE]);
    set_rule(&mut world, Rule::Policy);
    world.sync(PHONE);
    for _ in 0..2 {
        world.restore();
        [LAPTOP, WATCH].into_iter().for_each(|index| world.sync(index));
    }
    assert_values(&mut world, ACCEPTED, Rule::Policy);
}

#[test]
fn write_that_a_restored_log_accepted_is_not_flagged_by_a_rule_of_the_next() {
    let mut world = create_world(&KEYS[..2], "owner");
    world.restore();
    world.sync_all();
    world.advance_archive();
    save_member_writes(&mut world);
    world.sync(WATCH);
    world.restore();
    set_rule(&mut world, Rule::Policy);
    world.advance_archive();
    world.restore();
    assert_values(&mut world, ACCEPTED, Rule::Policy);
}

#[test]
fn report_keeps_the_flags_of_writes_that_follow_a_lost_rule() {
    for rule in [Rule::Policy, Rule::Removal] {
        let mut world = create_world(&KEYS[..2], "owner");
        set_rule(&mut world, rule);
        world.sync(PHONE);
        world.restore();
        save_member_writes(&mut world);
        [WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
        world.restore();
        world.sync(PHONE);
        assert_values(&mut world, FLAGGED, rule);
    }
}

#[test]
fn report_keeps_the_accepted_value_that_a_forbidden_write_has_replaced() {
    let mut world = create_world(&[], "");
    world.get_store(WATCH).put("rule/seat", "accepted").unwrap();
    [WATCH, LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
    world.restore();
    set_rule(&mut world, Rule::Policy);
    world.get_store(WATCH).delete("rule/seat").unwrap();
    [LAPTOP, WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
    assert_eq!(list_values(&mut world, "rule/seat"), ["<deleted>", "accepted"]);
}

/// The restore loses a put of the watch that the laptop has relayed. Only the laptop has its position.
fn lose_relayed_put(value: &str, is_delete_accepted: bool) -> ArchivedWorld {
    let mut world = create_world(&[], "");
    world.get_store(WATCH).put("rule/seat", value).unwrap();
    world.sync_peers(WATCH, LAPTOP);
    world.sync(LAPTOP);
    world.get_store(WATCH).delete("rule/seat").unwrap();
    if is_delete_accepted {
        world.sync_peers(WATCH, PHONE);
        world.sync(PHONE);
    }
    world.restore();
    world
}

#[test]
fn report_returns_an_accepted_put_that_arrived_with_its_forbidden_delete() {
    // An upload omits the large value.
    for value in ["accepted".to_owned(), "a".repeat(20_000)] {
        for (rule, uploader) in [(Rule::Policy, WATCH), (Rule::Policy, PHONE), (Rule::Removal, PHONE)] {
            let mut world = lose_relayed_put(&value, false);
            world.sync_peers(WATCH, PHONE);
            set_rule(&mut world, rule);
            [uploader, LAPTOP].into_iter().for_each(|index| world.sync(index));
            assert_eq!(list_values(&mut world, "rule/seat"), ["<deleted>", &value], "{rule:?}, uploader {uploader}");
        }
    }
}

#[test]
fn report_returns_no_put_whose_delete_another_report_shows_as_accepted() {
    for order in [[WATCH, LAPTOP, PHONE], [WATCH, PHONE, LAPTOP]] {
        let mut world = lose_relayed_put("accepted", true);
        set_rule(&mut world, Rule::Policy);
        order.into_iter().for_each(|index| world.sync(index));
        assert_eq!(list_values(&mut world, "rule/seat"), ["<deleted>"], "{order:?}");
    }
}

#[test]
fn report_returns_no_put_whose_delete_precedes_the_rule() {
    for rule in [Rule::Policy, Rule::Removal] {
        let mut world = lose_relayed_put("accepted", false);
        world.sync(WATCH);
        set_rule(&mut world, rule);
        assert_eq!(list_values(&mut world, "rule/seat"), ["<deleted>"], "{rule:?}");
    }
}

#[test]
fn returned_put_replaces_the_copy_of_its_predecessor() {
    let mut world = create_world(&["rule/seat"], "owner");
    world.get_store(WATCH).put("rule/seat", "accepted").unwrap();
    world.sync_peers(WATCH, LAPTOP);
    world.sync(LAPTOP);
    world.restore();
    set_rule(&mut world, Rule::Policy);
    ["first", "second"].into_iter().for_each(|value| _ = world.get_store(WATCH).put("rule/seat", value).unwrap());
    world.sync(WATCH);
    assert_eq!(list_values(&mut world, "rule/seat"), ["accepted", "second"]);
}

#[test]
fn returned_put_keeps_the_copy_of_a_predecessor_that_a_lost_rule_protects() {
    let mut world = create_world(&["rule/seat"], "owner");
    set_rule(&mut world, Rule::Policy);
    world.sync(PHONE);
    world.restore();
    world.get_store(WATCH).put("rule/seat", "kim").unwrap();
    world.sync_peers(WATCH, LAPTOP);
    world.sync(LAPTOP);
    world.restore();
    world.get_store(WATCH).delete("rule/seat").unwrap();
    [PHONE, WATCH, LAPTOP].into_iter().for_each(|index| world.sync(index));
    assert!(list_values(&mut world, "rule/seat").contains(&"owner".to_owned()));
}

#[test]
fn report_after_an_override_returns_an_accepted_put_that_arrived_with_its_forbidden_delete() {
    for (value, is_compacted) in [("accepted", false), ("accepted", true), (&"a".repeat(20_000), false)] {
        for rule in [Rule::Policy, Rule::Removal] {
            let mut world = lose_relayed_put(value, false);
            world.sync_peers(WATCH, PHONE);
            set_rule(&mut world, rule);
            world.sync(PHONE);
            world.start_call(OVERRIDE);
            if is_compacted {
                world.log.compact().unwrap();
            }
            world.activate(LAPTOP);
            assert_eq!(
                list_values(&mut world, "rule/seat"),
                ["<deleted>", value],
                "{rule:?}, compacted {is_compacted}"
            );
        }
    }
}

#[test]
fn report_after_an_override_returns_no_put_whose_delete_was_allowed() {
    for rule in [Rule::Policy, Rule::Removal] {
        let mut world = lose_relayed_put("accepted", false);
        world.sync(WATCH);
        set_rule(&mut world, rule);
        world.sync(PHONE);
        world.start_call(OVERRIDE);
        world.log.compact().unwrap();
        world.activate(LAPTOP);
        assert_eq!(list_values(&mut world, "rule/seat"), ["<deleted>"], "{rule:?}");
    }
}

#[test]
fn report_after_an_override_changes_no_item_that_is_flagged_or_resolved() {
    let mut world = create_world(&KEYS[..2], "owner");
    world.get_store(LAPTOP).put("note", "lost").unwrap();
    world.sync(LAPTOP);
    save_member_writes(&mut world);
    world.restore();
    set_rule(&mut world, Rule::Policy);
    [WATCH, PHONE].into_iter().for_each(|index| world.sync(index));
    let store = world.get_store(PHONE);
    store.get(KEYS[0]).and_then(|_| store.delete(KEYS[0])).unwrap();
    world.sync(PHONE);
    world.start_call(OVERRIDE);
    world.log.compact().unwrap();
    world.activate(LAPTOP);
    assert_values(&mut world, [&["<deleted>"], FLAGGED[1], FLAGGED[2]], Rule::Policy);
}

#[test]
fn report_after_an_override_applies_no_outranked_policy() {
    let mut world = create_world(&[], "");
    world.get_store(LAPTOP).put("rule/seat", "window").unwrap();
    (0..2).for_each(|_| world.sync_all());
    send_policy(&mut world, OWNERS_ONLY);
    world.sync(LAPTOP);
    world.restore();
    [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
    world.start_call(OVERRIDE);
    send_policy(&mut world, UNRESTRICTED);
    [PHONE, WATCH].into_iter().for_each(|index| world.activate(index));
    world.advance_archive();
    world.get_store(PHONE).put("note", "lost").unwrap();
    world.sync(PHONE);
    world.restore();
    world.sync(WATCH);
    world.start_call(OVERRIDE);
    [LAPTOP, WATCH].into_iter().for_each(|index| world.activate(index));
    world.get_store(WATCH).put("rule/seat", "aisle").unwrap();
    world.sync(WATCH);
    world.activate(PHONE);
    assert_eq!(list_values(&mut world, "rule/seat"), ["aisle"]);
}

#[test]
fn report_after_an_override_repeats_no_write_if_the_later_rule_has_forbidden_none() {
    for rule in [Rule::Policy, Rule::Removal] {
        let mut world = create_world(&[], "");
        world.get_store(LAPTOP).put("rule/seat", "window").unwrap();
        (0..2).for_each(|_| world.sync_all());
        world.restore();
        world.sync(LAPTOP);
        world.start_call(OVERRIDE);
        set_rule(&mut world, rule);
        world.get_store(LAPTOP).put("rule/meal", "allowed").unwrap();
        world.activate(LAPTOP);
        let position = world.get_head();
        world.activate(PHONE);
        // The log has each uploaded batch as a private item.
        for record in world.log.read_records(position, usize::MAX).unwrap() {
            let result = record.batch.visit_writes(|entry, value| {
                if entry.header.key.contains("/writes/") && !value.is_empty() {
                    let batch: core::batch::Batch = core::system::decode_value(value)?;
                    assert!(batch.iter_entries().all(|entry| entry.header.key != "rule/seat"), "{rule:?}");
                }
                Ok::<_, core::Error>(())
            });
            result.unwrap();
        }
    }
}

#[test]
fn rule_of_an_earlier_hold_returns_no_value_beside_the_overwrite_of_an_accepted_write() {
    for (rule, is_sent_later) in
        [Rule::Policy, Rule::Removal].into_iter().flat_map(|rule| [(rule, false), (rule, true)])
    {
        let mut world = lose_accepted_writes(&[]);
        set_rule(&mut world, rule);
        world.advance_archive();
        world.advance_time(1);
        world.restore();
        if is_sent_later {
            world.sync(LAPTOP);
        }
        world.get_store(LAPTOP).get(KEYS[0]).unwrap();
        world.get_store(LAPTOP).put(KEYS[0], "later").unwrap();
        world.sync(LAPTOP);
        let version_counts = KEYS.map(|key| world.log.get_item(key).unwrap().versions.len());
        assert_eq!(version_counts, [1; 3], "{rule:?}, is_sent_later is {is_sent_later}");
    }
}
