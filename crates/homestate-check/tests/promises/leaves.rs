//! What a leaf must hold.

use homestate_check::Category::*;
use homestate_check::history::*;

use crate::scenario::*;

#[test]
fn leaf_must_hold_exactly_the_subscribed_part_of_the_final_state() {
    let run = |held_indexes: &[usize]| {
        let mut scenario = Scenario::new();
        let writes = ["note/a", "rule/a"].map(|key| scenario.put(LAPTOP, key, None));
        scenario.sync(&[LAPTOP, PHONE]);
        scenario.record_final_states(&[LAPTOP], &writes.each_ref());
        let items = build_items(&Vec::from_iter(held_indexes.iter().map(|&index| &writes[index])));
        scenario.record(Operation::LeafFinalState { device: PHONE, prefixes: vec!["rule/".to_owned()], items });
        scenario.check_complete()
    };
    assert_eq!(run(&[1]), []);
    assert_eq!(run(&[]), [DivergentReplica]);
    assert_eq!(run(&[0, 1]), [DivergentReplica]);
}

#[test]
fn write_that_a_gap_lost_may_be_absent_only_if_its_leaf_has_dropped_it() {
    let run = |unsubscribed_prefix: &str| {
        let mut scenario = Scenario::new();
        let Stored { key, value, version } = scenario.put(PHONE, "note/a", None);
        scenario.record(Operation::Unsubscribed { device: PHONE, prefix: unsubscribed_prefix.to_owned() });
        scenario.record(Operation::WriteLost { key, value, version });
        scenario.record_final_states(&[LAPTOP, PHONE], &[]);
        scenario.check_complete()
    };
    assert_eq!(run("note/"), []);
    assert_eq!(run("rule/"), [P1]);
}
