//! P1, P2 and convergence.

use homestate_check::Category::{self, *};
use homestate_check::history::*;

use crate::scenario::*;

#[test]
fn saved_write_must_reach_every_replica() {
    let run = |laptop_has_write: bool, phone_has_write: bool| {
        let mut scenario = Scenario::new();
        let write = scenario.put(LAPTOP, "a", None);
        scenario.record_final_states(&[LAPTOP], &[&write][..usize::from(laptop_has_write)]);
        scenario.record_final_states(&[PHONE], &[&write][..usize::from(phone_has_write)]);
        scenario.check_complete()
    };
    assert_eq!(run(true, true), []);
    assert_eq!(run(true, false), [P1, DivergentReplica]);
    assert_eq!(run(false, false), [P1]);
}

#[test]
fn device_without_final_state_is_divergent_unless_retired() {
    let run = |is_retired: bool| {
        let mut scenario = Scenario::new();
        scenario.put(LAPTOP, "a", None);
        if is_retired {
            scenario.record(Operation::DeviceRetired { device: LAPTOP });
        }
        scenario.record_final_states(&[PHONE], &[]);
        scenario.check_complete()
    };
    assert_eq!(run(true), []);
    assert_eq!(run(false), [P1, DivergentReplica]);
}

fn check_concurrent_puts(names_read: bool, edit_item: fn(&mut Item)) -> Vec<Category> {
    let mut scenario = Scenario::new();
    let base = scenario.put(LAPTOP, "a", None);
    scenario.sync(&[LAPTOP, PHONE]);
    scenario.set_online(PHONE, false);
    let reads = [LAPTOP, PHONE].map(|device| names_read.then(|| scenario.get(device, "a", &[&base])));
    let first = scenario.put(LAPTOP, "a", reads[0]);
    let second = scenario.put(PHONE, "a", reads[1]);
    scenario.set_online(PHONE, true);
    let mut items = build_items(&[&first, &second]);
    edit_item(&mut items[0]);
    scenario.writer.record_final_state(scenario.time_ns, Replica::Server(0), items);
    scenario.check()
}

#[test]
fn concurrent_puts_are_both_kept_and_flagged() {
    for names_read in [false, true] {
        assert_eq!(check_concurrent_puts(names_read, |_| {}), []);
        assert_eq!(check_concurrent_puts(names_read, |item| item.conflict = false), [P1]);
        assert_eq!(check_concurrent_puts(names_read, |item| item.versions[0].1 = Some(0)), [P1]);
        let keep_last_writer = |item: &mut Item| {
            item.versions.remove(0);
            item.conflict = false;
        };
        assert_eq!(check_concurrent_puts(names_read, keep_last_writer), [P1]);
    }
}

#[test]
fn write_supersedes_only_what_its_read_saw() {
    let run = |keeps_delivered_put: bool| {
        let mut scenario = Scenario::new();
        let read = scenario.get(LAPTOP, "a", &[]);
        let delivered = scenario.put(PHONE, "a", None);
        scenario.sync(&[PHONE, LAPTOP]);
        let own = scenario.put(LAPTOP, "a", Some(read));
        scenario.record_final_states(&[LAPTOP], &[&own, &delivered][..1 + usize::from(keeps_delivered_put)]);
        scenario.check()
    };
    assert_eq!(run(true), []);
    assert_eq!(run(false), [P1]);
}

#[test]
fn delete_marker_requires_purged_tombstones() {
    let run = |count: u64| {
        let mut scenario = Scenario::new();
        scenario.record(Operation::TombstoneRetention { count });
        let base = scenario.put(LAPTOP, "a", None);
        scenario.sync(&[LAPTOP, PHONE]);
        let read = scenario.get(PHONE, "a", &[&base]);
        scenario.delete(LAPTOP, "a", None);
        let put = scenario.put(PHONE, "a", Some(read));
        let marker = scenario.create_version("a", false);
        scenario.record_final_states(&[LAPTOP], &[&put, &marker]);
        scenario.check()
    };
    assert_eq!(run(0), []);
    assert_eq!(run(1), [P1]);
}

#[test]
fn indeterminate_write_is_optional_until_observed() {
    let run = |is_observed: bool| {
        let mut scenario = Scenario::new();
        let interrupted = scenario.create_version("a", true);
        scenario.save(LAPTOP, &[&interrupted], None, WriteOutcome::Indeterminate);
        scenario.get(LAPTOP, "a", &[&interrupted][..usize::from(is_observed)]);
        let later = scenario.put(LAPTOP, "b", None);
        scenario.record_final_states(&[LAPTOP], &[&later]);
        scenario.check()
    };
    assert_eq!(run(false), []);
    assert_eq!(run(true), [P1]);
}

#[test]
fn device_reads_its_own_latest_write() {
    let run = |index: usize| {
        let mut scenario = Scenario::new();
        let writes = [scenario.put(LAPTOP, "a", None), scenario.put(LAPTOP, "a", None)];
        scenario.get(LAPTOP, "a", &[&writes[index]]);
        scenario.check()
    };
    assert_eq!(run(1), []);
    assert_eq!(run(0), [P2]);
}

#[test]
fn write_is_not_shown_without_its_dependency() {
    let run = |shows_cause: bool| {
        let mut scenario = Scenario::new();
        let cause = scenario.put(LAPTOP, "cause", None);
        scenario.get(PHONE, "cause", &[&cause]);
        let dependent = scenario.put(PHONE, "dependent", None);
        scenario.get(WATCH, "cause", &[]);
        scenario.get(WATCH, "dependent", &[&dependent]);
        scenario.get(WATCH, "cause", &[&cause][..usize::from(shows_cause)]);
        scenario.check()
    };
    assert_eq!(run(true), []);
    assert_eq!(run(false), [P2]);
}

#[test]
fn transaction_becomes_visible_atomically() {
    let run = |visible_count: usize| {
        let mut scenario = Scenario::new();
        let writes = [&scenario.create_version("k/a", true), &scenario.create_version("k/b", true)];
        scenario.save(LAPTOP, &writes, None, WriteOutcome::Saved);
        scenario.list(PHONE, "k/", &writes[..visible_count]);
        scenario.check()
    };
    assert_eq!([run(0), run(1), run(2)], [vec![], vec![P2], vec![]]);
}

#[test]
fn claimed_progress_is_binding() {
    let run = |sequence_deficit: u64| {
        let mut scenario = Scenario::new();
        let mut version = scenario.put(LAPTOP, "a", None).version;
        version.sequence -= sequence_deficit;
        scenario.record(Operation::Progress { replica: Replica::Device(PHONE), versions: vec![version] });
        scenario.get(PHONE, "a", &[]);
        scenario.check()
    };
    assert_eq!(run(1), []);
    assert_eq!(run(0), [P2]);
}

#[test]
fn failed_local_operations_are_unjustified() {
    let mut scenario = Scenario::new();
    let write = scenario.create_version("a", true);
    scenario.save(LAPTOP, &[&write], None, WriteOutcome::Failed("offline".into()));
    scenario.record(Operation::FailedRead { device: LAPTOP, error: "offline".into() });
    assert_eq!(homestate_check::check_events("test", &scenario.writer.take_events()).unjustified_refusal_count, 2);
}

#[test]
fn unknown_read_id_invalidates_the_history() {
    let mut scenario = Scenario::new();
    scenario.put(LAPTOP, "a", Some(99));
    assert_eq!(scenario.check(), [InvalidHistory]);
}
