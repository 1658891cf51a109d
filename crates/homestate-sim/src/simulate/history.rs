//! The checker's history, the trace hash and the event counts of one seed.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hasher},
};

use anyhow::{Result, bail};
use homestate::Item;
use homestate_check::history::{ActionId, Event, HistoryWriter, Operation, ReadId, Replica, Selector, Version};

use super::{Counts, outcomes::OutcomeChecker, policies::PROTECTED_PREFIX};
use crate::fleet::household::convert_item;

pub struct History {
    writer: HistoryWriter,
    /// Simulated time. Each reading advances it, so that operations within one step are ordered.
    time_ns: u64,
    pub trace: DefaultHasher,
    pub outcomes: OutcomeChecker,
    pub scopes: super::scopes::ScopeChecker,
    pub erasures: super::erasure::Erasures,
    /// By the version of a copy in any log, that of its original.
    pub original_versions: BTreeMap<Version, Version>,
    /// By the version that its author's repair has given a write, its earlier one.
    pub rewritten_versions: BTreeMap<Version, Version>,
    /// The writes of the final log.
    pub logged_versions: BTreeSet<Version>,
    /// A restore has lacked the archive's end, and so lost what only leaves had seen of others' writes.
    pub has_archive_gap: bool,
    counts: Counts,
    /// The household's number in the trace, if that is printed.
    trace_label: Option<u64>,
}

fn convert_items(items: &[Item]) -> Vec<homestate_check::history::Item> {
    items.iter().filter(|item| !item.is_absent() && !item.key.starts_with(PROTECTED_PREFIX)).map(convert_item).collect()
}

fn find_original(version: Version, originals: &BTreeMap<Version, Version>) -> Version {
    originals.get(&version).map_or(version, |original| find_original(*original, originals))
}

/// Gives each copy of a write the version of that write, so that the same checks apply to it. Returns all shown versions.
fn resolve_copies(events: &mut [Event], originals: &BTreeMap<Version, Version>) -> BTreeSet<Version> {
    let mut shown_versions = BTreeSet::new();
    for event in events {
        if let Operation::Read { items, .. }
        | Operation::FinalState { items: Some(items), .. }
        | Operation::LeafFinalState { items, .. } = &mut event.operation
        {
            for (version, _) in items.iter_mut().flat_map(|item| &mut item.versions) {
                *version = find_original(*version, originals);
                shown_versions.insert(*version);
            }
        }
    }
    shown_versions
}

impl History {
    pub fn new(trace_label: Option<u64>) -> Self {
        let (writer, outcomes) = (HistoryWriter::create_in_memory(), OutcomeChecker::default());
        let (trace, original_versions, rewritten_versions, logged_versions, counts) = Default::default();
        Self {
            writer,
            outcomes,
            scopes: Default::default(),
            erasures: Default::default(),
            time_ns: 0,
            trace,
            original_versions,
            rewritten_versions,
            logged_versions,
            has_archive_gap: false,
            counts,
            trace_label,
        }
    }

    pub fn advance_to(&mut self, time_ms: u64) {
        self.time_ns = self.time_ns.max(time_ms * 1_000_000);
    }

    pub fn read_clock_ns(&mut self) -> u64 {
        self.time_ns += 1;
        self.time_ns
    }

    pub fn get_time_ns(&self) -> u64 {
        self.time_ns
    }

    pub fn is_traced(&self) -> bool {
        self.trace_label.is_some()
    }

    pub fn log(&self, message: std::fmt::Arguments<'_>) {
        if let Some(label) = self.trace_label {
            eprintln!("{:>15} {label} {message}", self.time_ns);
        }
    }

    pub fn count_event(&mut self, name: &str) {
        self.log(format_args!("{name}"));
        *self.counts.entry(name.to_owned()).or_default() += 1;
    }

    /// Records an operation that ends now.
    pub fn record_since(&mut self, start_ns: u64, operation: Operation) {
        let end_ns = self.read_clock_ns();
        self.record_between([start_ns, end_ns], operation);
    }

    pub fn record_between(&mut self, [start_ns, end_ns]: [u64; 2], operation: Operation) {
        self.log(format_args!("{operation:?} from {start_ns} to {end_ns}"));
        self.writer.record(start_ns, end_ns, operation);
    }

    /// Records an operation that took no simulated time.
    pub fn record(&mut self, operation: Operation) {
        let start_ns = self.read_clock_ns();
        self.record_since(start_ns, operation);
    }

    pub fn record_effect(&mut self, action: ActionId) {
        self.outcomes.record_effect(action);
        self.record(Operation::Effect { action });
    }

    pub fn record_read(&mut self, replica: Replica, selector: Selector, items: &[Item]) -> ReadId {
        let time_ns = self.read_clock_ns();
        self.record_read_between([time_ns; 2], replica, selector, items)
    }

    pub fn record_read_between(
        &mut self,
        [start_ns, end_ns]: [u64; 2],
        replica: Replica,
        selector: Selector,
        items: &[Item],
    ) -> ReadId {
        let items = convert_items(items);
        self.log(format_args!("Read {replica:?} {selector:?} {items:?} at {end_ns}"));
        self.writer.record_read(start_ns, end_ns, replica, selector, items)
    }

    pub fn record_final_state(&mut self, replica: Replica, items: &[Item]) {
        let time_ns = self.read_clock_ns();
        self.log(format_args!("FinalState {replica:?} {:?}", convert_items(items)));
        self.writer.record_final_state(time_ns, replica, convert_items(items));
    }

    /// Returns the trace hash and the counts, or the checker's first finding.
    pub fn check(mut self) -> Result<(u64, Counts)> {
        let mut events = self.writer.take_events();
        let reapplied = self.outcomes.iter_reapplied_versions();
        let last_versions = BTreeMap::from_iter(reapplied.filter(|(_, last)| self.logged_versions.contains(last)));
        let shown_versions = resolve_copies(&mut events, &self.original_versions);
        let mut returned_events = Vec::new();
        for event in &mut events {
            if let Operation::Submit(action) = &mut event.operation {
                self.outcomes.complete_submission(action);
            } else if let Operation::WritesReturned { versions } = &mut event.operation {
                // A later restore may have lost one again.
                versions.retain(|version| self.logged_versions.contains(version));
            } else if let Operation::DeviceRepaired { lost, .. } = &mut event.operation {
                // A report names the version under which its store had the write.
                let mut reported = std::mem::take(lost);
                let mut named_versions = BTreeSet::new();
                while let Some(version) = reported.pop().map(|version| find_original(version, &self.original_versions))
                {
                    if let Some(&original) = self.rewritten_versions.get(&version) {
                        reported.push(original);
                        continue;
                    }
                    // The checker knows an action's write by its last version, and by those that a read has shown.
                    let last_version = *last_versions.get(&version).unwrap_or(&version);
                    named_versions.insert(version);
                    lost.push(last_version);
                    lost.extend(shown_versions.get(&version).filter(|shown| **shown != last_version));
                }
                let versions = Vec::from_iter(lost.iter().copied().filter(|version| !named_versions.contains(version)));
                if !versions.is_empty() {
                    returned_events.push(Event { operation: Operation::WritesReturned { versions }, ..*event });
                }
            }
        }
        events.append(&mut returned_events);
        self.trace.write(&postcard::to_stdvec(&events)?);
        let report = homestate_check::check_events("household", &events);
        if let Some(finding) = report.findings.first() {
            bail!("{:?}: {}", finding.category, finding.message);
        }
        for (name, count) in serde_json::to_value(&report.coverage)?.as_object().into_iter().flatten() {
            self.counts.insert(format!("checked.{name}"), count.as_u64().unwrap_or(0));
        }
        Ok((self.trace.finish(), self.counts))
    }
}

#[cfg(test)]
mod tests {
    use homestate::{
        DeviceId,
        action::{Action, ActionStatus},
    };
    use homestate_check::history::{self, ActionState, Consistency, Write};
    use homestate_core::{ActorId, contract};

    use super::*;
    use crate::fleet::household::convert_version;

    const FIRST: homestate::Version = homestate::Version { actor: ActorId(1), sequence: 1 };
    const LAST: homestate::Version = homestate::Version { actor: ActorId(2), sequence: 1 };

    /// An action's write has the versions [`FIRST`] and [`LAST`]. A repair reports `lost`, and its store then lacks the write.
    fn check_reapplied_write(lost: homestate::Version, is_logged: bool, is_in_final_state: bool) -> Option<String> {
        let (mut recorded, replica, last) = (History::new(None), Replica::Device(0), convert_version(LAST));
        recorded.outcomes.add_action(&Action { expires_in_s: Some(1), ..Action::new("1", "book") }, DeviceId(1), true);
        for version in [FIRST, LAST] {
            let status = ActionStatus::for_lost_commit(&contract::ActionId::new("1", DeviceId(1)), "book");
            recorded.outcomes.record_write_versions(&ActionStatus { write_versions: vec![version], ..status });
        }
        recorded.logged_versions.extend(is_logged.then_some(last));
        let writes = vec![Write { key: "note".into(), value: Some(1), version: None, replaces: None }];
        let action = history::Action { id: 1, consistency: Consistency::Local, writes, ..Default::default() };
        recorded.record(Operation::Submit(action.into()));
        recorded.record(Operation::Reply { action: 1, state: ActionState::Committed });
        recorded.record(Operation::DeviceRepaired { device: 0, lost: vec![convert_version(lost)] });
        recorded.record_read(replica, Selector::Key("note".into()), &[]);
        let item = history::Item { key: "note".into(), conflict: false, versions: vec![(last, Some(1))] };
        let items = Some(Vec::from_iter(is_in_final_state.then_some(item)));
        recorded.record(Operation::FinalState { replica, digest: 0, items });
        recorded.check().err().map(|error| error.to_string())
    }

    #[test]
    fn copy_of_a_write_stands_for_its_original_in_the_final_state_of_a_leaf() {
        let check_leaf = |leaf_version| {
            let (mut recorded, [original, copy]) = (History::new(None), [FIRST, LAST].map(convert_version));
            recorded.original_versions.insert(copy, original);
            let writes = vec![Write { key: "note".into(), value: Some(1), version: Some(original), replaces: None }];
            let replica = Replica::Device(0);
            recorded.record(Operation::Transaction { replica, writes, outcome: history::WriteOutcome::Saved });
            let build_items = |version| {
                vec![history::Item { key: "note".into(), conflict: false, versions: vec![(version, Some(1))] }]
            };
            recorded.record(Operation::FinalState { replica, digest: 0, items: Some(build_items(copy)) });
            let items = build_items(convert_version(leaf_version));
            recorded.record(Operation::LeafFinalState { device: 1, prefixes: vec![String::new()], items });
            recorded.check().err().map(|error| error.to_string())
        };
        assert_eq!(check_leaf(LAST), None);
        assert!(check_leaf(homestate::Version { sequence: 9, ..LAST }).unwrap().starts_with("DivergentReplica"));
    }

    #[test]
    fn report_of_an_earlier_version_excuses_a_read_and_no_final_state() {
        assert_eq!(check_reapplied_write(FIRST, true, true), None);
        assert_eq!(check_reapplied_write(LAST, true, false), None);
        assert!(check_reapplied_write(FIRST, true, false).unwrap().starts_with("P1"));
        assert!(check_reapplied_write(FIRST, false, true).unwrap().starts_with("P2"));
        let other = homestate::Version { sequence: 2, ..FIRST };
        assert!(check_reapplied_write(other, true, true).unwrap().starts_with("P2"));
    }
}
