//! The report of a store that was repaired without a loss has the same result as that of an intact store.

use super::*;
use crate::restore_rules::damaged_stores::try_sync;

const KEY: &str = "rule/door";

#[derive(Clone, Copy, Debug)]
struct Case {
    is_repaired: bool,
    is_value_archived: bool,
    /// An upload omits a superseded value of this size.
    is_value_large: bool,
}

impl Case {
    fn iter_all() -> impl Iterator<Item = Self> {
        (0..8).map(|bits| Self {
            is_repaired: bits & 4 > 0,
            is_value_archived: bits & 2 > 0,
            is_value_large: bits & 1 > 0,
        })
    }

    fn build_value(self) -> String {
        "owner".repeat(if self.is_value_large { 4000 } else { 1 })
    }

    /// Every store has the owner's value, and only the laptop has the policy.
    fn create_world(self) -> ArchivedWorld {
        let mut world = create_world(&[], "");
        archive_photo(&mut world);
        world.get_store(LAPTOP).put(KEY, self.build_value()).unwrap();
        (0..2).for_each(|_| world.sync_all());
        if self.is_value_archived {
            world.advance_archive();
        }
        send_policy(&mut world, OWNERS_ONLY);
        world.sync(LAPTOP);
        world
    }

    /// In `expected`, "owner" stands for the owner's value.
    #[track_caller]
    fn assert_report_result(self, world: &mut ArchivedWorld, expected: &[&str]) {
        send_report(world, LAPTOP, self.is_repaired);
        let values = list_values(world, KEY).into_iter().map(|value| value.replace(&self.build_value(), "owner"));
        assert_eq!(Vec::from_iter(values), expected, "{self:?}");
    }
}

fn upload_forbidden_put(world: &mut ArchivedWorld, value: &str) {
    world.get_store(WATCH).get(KEY).unwrap();
    world.get_store(WATCH).put(KEY, value).unwrap();
    world.sync(WATCH);
}

#[test]
fn value_returns_although_the_forbidden_write_does_not_name_it() {
    for case in Case::iter_all() {
        let mut world = case.create_world();
        world.restore();
        world.advance_archive();
        ["first", "kim"].into_iter().for_each(|value| upload_forbidden_put(&mut world, value));
        world.restore();
        world.sync(WATCH);
        case.assert_report_result(&mut world, &["kim", "owner"]);
    }
}

#[test]
fn value_that_an_intact_delete_has_replaced_does_not_return_whichever_other_pages_are_damaged() {
    let cases = Case::iter_all().filter(|case| case.is_repaired);
    for (case, is_delete_sent) in cases.flat_map(|case| [(case, false), (case, true)]) {
        let (mut page_index, mut page_count) = (1, 2);
        while page_index < page_count {
            let mut world = case.create_world();
            // The delete names only this put, which no report uploads.
            world.get_store(LAPTOP).put(KEY, "second").unwrap();
            world.sync(LAPTOP);
            world.get_store(LAPTOP).delete(KEY).unwrap();
            if is_delete_sent {
                world.sync(LAPTOP);
            }
            world.restore();
            upload_forbidden_put(&mut world, "kim");
            // With a record and a page of the index destroyed, nothing shows which puts were live.
            world.damage_device(LAPTOP, |bytes| {
                let photo_part = build_value("d");
                let offset = bytes.windows(32).position(|window| *window == photo_part[..32]).unwrap();
                bytes[offset] ^= 0xff;
                bytes[page_index * 4096..][..4096].fill(0);
                page_count = bytes.len() / 4096;
            });
            // The repair waits for the other stores, and ends a session for each reupload.
            for index in [LAPTOP, PHONE, WATCH, LAPTOP, LAPTOP, LAPTOP, LAPTOP] {
                assert!(matches!(try_sync(&mut world, index), Ok(()) | Err(Error::Damaged(_))));
            }
            let values = list_values(&mut world, KEY);
            let is_delete_lost =
                !values.contains(&"<deleted>".to_owned()) && !world.get_store(LAPTOP).get_losses().unwrap().is_empty();
            assert!(
                is_delete_lost || values == ["<deleted>", "kim"],
                "{case:?}, {is_delete_sent}, page {page_index}: {values:?}"
            );
            page_index += 1;
        }
    }
}

#[test]
fn value_that_the_reporting_store_has_deleted_does_not_return() {
    for (case, is_delete_sent) in Case::iter_all().flat_map(|case| [(case, false), (case, true)]) {
        let mut world = case.create_world();
        world.get_store(LAPTOP).delete(KEY).unwrap();
        if is_delete_sent {
            world.sync(LAPTOP);
        }
        world.restore();
        upload_forbidden_put(&mut world, "kim");
        case.assert_report_result(&mut world, &["<deleted>", "kim"]);
    }
}

#[test]
fn value_that_an_owner_has_deleted_during_the_hold_does_not_return() {
    for case in Case::iter_all() {
        let mut world = case.create_world();
        world.restore();
        world.sync(PHONE);
        world.get_store(PHONE).get(KEY).unwrap();
        world.get_store(PHONE).delete(KEY).unwrap();
        [PHONE, WATCH].into_iter().for_each(|index| world.sync(index));
        upload_forbidden_put(&mut world, "kim");
        case.assert_report_result(&mut world, &["<deleted>", "kim"]);
    }
}

#[test]
fn value_returns_if_the_reporting_store_has_the_forbidden_write_from_a_peer() {
    for case in Case::iter_all() {
        let mut world = case.create_world();
        world.get_store(WATCH).get(KEY).unwrap();
        world.get_store(WATCH).put(KEY, "kim").unwrap();
        world.restore();
        world.sync_peers(WATCH, PHONE);
        world.sync_peers(WATCH, LAPTOP);
        world.sync(PHONE);
        case.assert_report_result(&mut world, &["kim", "owner"]);
    }
}

#[test]
fn value_returns_although_a_later_policy_allows_the_write() {
    for case in Case::iter_all() {
        let mut world = case.create_world();
        world.restore();
        upload_forbidden_put(&mut world, "kim");
        send_policy(&mut world, UNRESTRICTED);
        case.assert_report_result(&mut world, &["kim", "owner"]);
    }
}

#[test]
fn value_returns_after_a_store_that_has_lost_it_reported_the_rule() {
    let value = ["s", "t", "u", "v", "w", "x", "y"].map(build_value).concat();
    for (is_repaired, is_removal) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut world = create_world(&[], "");
        archive_photo(&mut world);
        world.get_store(LAPTOP).put(KEY, &value).unwrap();
        (0..2).for_each(|_| world.sync_all());
        match is_removal {
            true => _ = world.start_call(build_removal(WATCH)),
            false => send_policy(&mut world, OWNERS_ONLY),
        }
        [LAPTOP, PHONE].into_iter().for_each(|index| world.sync(index));
        world.restore();
        world.advance_archive();
        upload_forbidden_put(&mut world, "kim");
        world.restore();
        world.sync(WATCH);
        damage_values(&mut world, PHONE, &["v"]);
        repair_store(&mut world, PHONE);
        assert!(world.log.get_item(KEY).unwrap().is_conflict());
        send_report(&mut world, LAPTOP, is_repaired);
        let count = world.log.get_item(KEY).unwrap().iter_values().filter(|live| **live == value).count();
        assert_eq!(count, 1, "repaired {is_repaired}, removal {is_removal}");
    }
}
