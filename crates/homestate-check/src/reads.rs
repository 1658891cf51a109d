//! P1 and P2: every read, and every final state, against the reference model.

use std::collections::BTreeMap;

use crate::clock::Clock;
use crate::connectivity::NEVER;
use crate::history::{Operation, Replica};
use crate::household::Author;
use crate::registers::Registers;
use crate::report::{Category, Report};

/// Checks that each read accounts for everything its replica must hold, and shows nothing that is
/// superseded there.
pub fn check_reads(registers: &Registers, report: &mut Report) {
    let (household, no_writes) = (registers.household, Clock::default());
    for (index, read) in household.reads.iter().enumerate() {
        let held = &registers.knowledge.read_clocks[index];
        let (category, time_ns) = match read.selector {
            Some(_) => (Category::P2, read.end_ns),
            None => (Category::P1, NEVER),
        };
        report.coverage.read_count += u64::from(read.selector.is_some());
        let mut add_finding = |verb: &str, write: usize| {
            let message = format!("{} {verb} {}", household.describe_read(index), household.describe_write(write));
            report.add_finding(category, message);
        };
        let reader = Author::Replica(read.replica);
        let mut items = read.items.iter().peekable();
        for key in read.keys.clone() {
            let item = items.next_if(|item| item.key == key);
            if let Some(write) = registers.find_missing(key, item, held, reader, time_ns) {
                add_finding("neither shows nor supersedes the", write);
            } else if let Some(item) = item {
                let superseded = registers.find_superseded(key, held);
                let is_superseded = |write: &&usize| {
                    superseded.contains(registers.get_dot(**write)) && !household.repetitions.is_waived(**write)
                        || registers.has_successor(**write, held)
                        || read.selector.is_none() && registers.is_superseded_attempt(**write, held)
                };
                let is_repeated = |write: &&usize| {
                    household.repetitions.iter_other_attempts(**write).any(|other| item.writes.contains(&other))
                };
                let is_held = |write: usize| {
                    registers.knowledge.dots[household.writes[write].transaction].is_some_and(|dot| held.contains(dot))
                };
                let is_marker =
                    |write| household.may_purge && household.losses.may_replace_marker(write, time_ns, is_held);
                // A restore and damage together can destroy every copy of a superseded write, and with it what that names.
                let is_intact = |write: &usize| household.lost_intervals_ns.is_empty() || item.writes.contains(write);
                let checked = item.writes.iter().filter(|&&write| {
                    let intact_writes = registers.list_between(key, &no_writes, held).filter(is_intact);
                    !registers.may_survive_loss(write, intact_writes, reader, time_ns)
                });
                if let Some(&write) = checked.clone().filter(|&&write| !is_marker(write)).find(is_superseded) {
                    add_finding("shows the superseded", write);
                } else if let Some(&write) = checked.clone().find(is_repeated) {
                    add_finding("shows two versions of the", write);
                }
            }
        }
        if items.next().is_some() {
            report.add_finding(Category::P1, format!("{} lists a key twice", household.describe_read(index)));
        }
    }
}

/// Counts the replicas that lack a final state or differ from the most common one.
pub fn check_final_states(registers: &Registers, report: &mut Report) {
    let household = registers.household;
    let mut replicas_by_digest = BTreeMap::<u128, Vec<Replica>>::new();
    let (mut listed_digests, mut leaves) = (Vec::new(), Vec::new());
    for event in household.events {
        if let Operation::FinalState { replica, digest, items } = &event.operation {
            replicas_by_digest.entry(*digest).or_default().push(*replica);
            listed_digests.extend(items.is_some().then_some(*digest));
            report.coverage.final_state_count += 1;
        } else if let Operation::LeafFinalState { device, .. } = event.operation {
            leaves.push(Replica::Device(device));
        }
    }
    if let Some(state) = household.reads.iter().find(|read| read.selector.is_none()) {
        report.coverage.final_conflict_count = state.items.iter().filter(|item| item.conflict).count() as u64;
    }
    let common = replicas_by_digest.values().max_by_key(|replicas| replicas.len());
    for (digest, replicas) in &replicas_by_digest {
        if !listed_digests.contains(digest) {
            let message = format!("no record lists the final state of {replicas:?}");
            report.add_finding(Category::InvalidHistory, message);
        }
        if let Some(common) = common.filter(|common| *common != replicas) {
            for replica in replicas {
                report.add_finding(Category::DivergentReplica, format!("{replica:?} differs from {common:?}"));
            }
        }
    }
    for replica in household.devices.iter().map(|&device| Replica::Device(device)) {
        if !household.is_retired(replica)
            && !replicas_by_digest.values().chain([&leaves]).any(|replicas| replicas.contains(&replica))
        {
            report.add_finding(Category::DivergentReplica, format!("{replica:?} has no final state"));
        }
    }
}
