//! What an erasure must remove, and what it must keep.

use homestate_check::Category::{self, *};
use homestate_check::history::*;

use crate::scenario::*;

/// The put is saved at 1 ns and reaches the cloud within `upload_ns`. The erasure of `note/` lasts from 10 to 20 ns.
fn check_put(
    key: &str,
    upload_ns: [u64; 2],
    deletes_scope: bool,
    conflict: Option<bool>,
    is_kept: bool,
) -> Vec<Category> {
    let (items, kept_keys) = (conflict.map(|conflict| (key.to_owned(), conflict)), is_kept.then(|| key.to_owned()));
    let events = [
        (upload_ns, Operation::ErasablePut { key: key.to_owned(), saved_ns: 1, is_required: true }),
        ([10, 20], Operation::Erase { prefix: "note/".to_owned(), is_confirmed: true, deletes_scope }),
        (
            [50, 50],
            Operation::ErasableFinalState {
                device: PHONE,
                items: Vec::from_iter(items),
                kept_keys: Vec::from_iter(kept_keys),
            },
        ),
    ];
    let events = events.map(|([start_ns, end_ns], operation)| Event { start_ns, end_ns, operation });
    let categories =
        homestate_check::check_events("home", &events).findings.into_iter().map(|finding| finding.category);
    categories.filter(|category| *category == P1).collect()
}

#[test]
fn erasure_removes_only_the_earlier_puts_under_its_prefix() {
    assert_eq!(check_put("note/a", [2, 3], false, None, false), []);
    assert_eq!(check_put("note/a", [2, 3], false, Some(true), false), [P1]);
    assert_eq!(check_put("notes", [2, 3], false, Some(false), false), []);
    assert_eq!(check_put("notes", [2, 3], false, None, false), [P1]);
}

#[test]
fn put_that_arrives_after_an_erasure_survives_as_a_conflict() {
    assert_eq!(check_put("note/a", [30, 31], false, Some(true), false), []);
    assert_eq!(check_put("note/a", [30, 31], false, Some(false), false), [P1]);
    assert_eq!(check_put("note/a", [30, 31], false, None, false), [P1]);
    assert_eq!(check_put("note/a", [15, 31], false, None, false), []);
}

#[test]
fn only_a_put_that_arrives_after_the_deletion_of_its_scope_is_kept() {
    assert_eq!(check_put("note/a", [30, 31], true, None, true), []);
    assert_eq!(check_put("note/a", [30, 31], true, None, false), [P1]);
    assert_eq!(check_put("note/a", [30, 31], true, Some(true), false), [P1]);
    assert_eq!(check_put("note/a", [2, 3], true, None, true), [P1]);
}
