//! P3 among concurrent gate commits, checked with `porcupine-rs`.
//!
//! `actions` compares a commit with the writes that certainly preceded it. That misses two
//! overlapping commits that each overwrite what the other read. Here all commits of a household
//! must have one serial order, consistent with their invocation and completion times, in which
//! each has seen exactly the earlier gate writes to the keys that it declared.

use std::collections::BTreeMap;
use std::time::Duration;

use porcupine_rs::{CheckResult, Model, Operation};
use rustc_hash::FxHashMap;

use crate::clock::{Clock, Dot};
use crate::history::{Event, Operation::ReportWaived};
use crate::household::{ActionRecord, GATE, Status};
use crate::registers::Registers;
use crate::report::{Category, Report};

/// The search never backtracks on a valid history (see [`Commit::earlier_reader_count`]), so only
/// an invalid one can reach this timeout.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
struct Commit {
    /// `None` if the action writes nothing.
    dot: Option<Dot>,
    /// Gate writes that the declared reads saw.
    seen: Vec<Dot>,
    /// Gate writes that would make a declared read stale.
    unseen: Vec<Dot>,
    /// How many commits list `dot` as unseen. They must all come first, and waiting for them
    /// prunes the orders in which one of them could never be linearized.
    earlier_reader_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct GateState {
    applied: Clock,
    /// Per gate write that is not applied yet: the linearized commits that list it as unseen.
    reader_counts: BTreeMap<Dot, u32>,
}

#[derive(Clone)]
struct GateModel;

impl Model for GateModel {
    type State = GateState;
    type Op = Commit;
    type Metadata = ();

    fn init() -> GateState {
        GateState::default()
    }

    fn step(state: &GateState, commit: &Commit) -> (bool, GateState) {
        let is_current = commit.seen.iter().all(|&dot| state.applied.contains(dot))
            && !commit.unseen.iter().any(|&dot| state.applied.contains(dot));
        let reader_count = commit.dot.and_then(|dot| state.reader_counts.get(&dot).copied()).unwrap_or(0);
        if !is_current || reader_count != commit.earlier_reader_count {
            return (false, GateState::default());
        }
        let mut next = state.clone();
        for &dot in &commit.unseen {
            *next.reader_counts.entry(dot).or_default() += 1;
        }
        if let Some(dot) = commit.dot {
            next.applied.insert(dot);
            next.reader_counts.remove(&dot);
        }
        (true, next)
    }
}

pub fn check_gate_commits(registers: &Registers, report: &mut Report) {
    if report.get_count(Category::P3) > 0 {
        // The search would only repeat that finding, in exponential time.
        return;
    }
    let household = registers.household;
    let commits: Vec<_> = (household.actions.iter())
        .map(|record| (record, &household.transactions[record.transaction]))
        .filter(|(record, transaction)| {
            transaction.author == GATE && transaction.status == Status::Saved && !record.is_waived
        })
        .collect();
    let mut committed = Clock::default();
    for dot in commits.iter().filter_map(|(record, _)| registers.knowledge.dots[record.transaction]) {
        committed.insert(dot);
    }
    if committed == Clock::default() {
        return;
    }
    let origin_ns = commits.iter().map(|(_, transaction)| transaction.start_ns).min().unwrap_or(0);
    let convert_time = |time_ns: u64| i64::try_from(time_ns - origin_ns).unwrap_or(i64::MAX);
    let mut operations: Vec<Operation<GateModel>> = (commits.iter())
        .map(|(record, transaction)| Operation::<GateModel> {
            client_id: Some(record.action.device),
            call_time: convert_time(transaction.start_ns),
            return_time: convert_time(transaction.end_ns),
            op: build_commit(registers, record, &committed),
            metadata: None,
        })
        .filter(|operation| {
            operation.op.dot.is_some() || !operation.op.seen.is_empty() || !operation.op.unseen.is_empty()
        })
        .collect();
    let mut reader_counts = FxHashMap::<Dot, u32>::default();
    for &dot in operations.iter().flat_map(|operation| &operation.op.unseen) {
        *reader_counts.entry(dot).or_default() += 1;
    }
    for commit in operations.iter_mut().map(|operation| &mut operation.op) {
        commit.earlier_reader_count = commit.dot.and_then(|dot| reader_counts.get(&dot).copied()).unwrap_or(0);
    }
    order_chains(&mut operations);
    let commit_count = operations.len();
    report.coverage.linearized_commit_count = commit_count as u64;
    let cause = match porcupine_rs::check_operations_timeout(&operations, SEARCH_TIMEOUT) {
        CheckResult::Ok => return,
        CheckResult::Illegal => "exists".to_owned(),
        CheckResult::Unknown => format!("was found within {SEARCH_TIMEOUT:?}"),
    };
    let message = format!("no serial order of the {commit_count} gate commits with current declared reads {cause}");
    report.add_finding(Category::P3, message);
}

fn build_commit(registers: &Registers, record: &ActionRecord, committed: &Clock) -> Commit {
    let (household, knowledge) = (registers.household, registers.knowledge);
    let dot = knowledge.dots[record.transaction];
    let decided_ns = household.transactions[record.transaction].end_ns;
    let is_commit = |write: &usize| {
        let transaction = household.get_transaction(*write);
        transaction.action.is_some_and(|action| !household.actions[action].is_waived)
            && transaction.status == Status::Saved
    };
    let mut commit = Commit { dot, seen: Vec::new(), unseen: Vec::new(), earlier_reader_count: 0 };
    for &index in &record.reads {
        let read = &household.reads[index];
        for key in read.keys.clone() {
            let item = read.find_item(key);
            for run in registers.runs[key].iter().filter(|run| committed.get(run.chain) > 0) {
                let seen = run.list_latest(&knowledge.read_clocks[index]).find(is_commit);
                commit.seen.extend(seen.map(|write| registers.get_dot(write)));
                let omissible = registers.find_omissible(key, item, GATE, decided_ns);
                let unseen = (run.list_between(&omissible.prefixes, committed))
                    .filter(|write| !omissible.contains(registers.get_dot(*write)))
                    .filter(|write| !household.losses.may_be_absent(*write, GATE, decided_ns))
                    .filter(|write| !is_write_waived(registers, *write, record))
                    .find(|write| is_commit(write) && item.is_none_or(|item| !item.writes.contains(write)));
                commit
                    .unseen
                    .extend(unseen.map(|write| registers.get_dot(write)).filter(|&unseen| Some(unseen) != dot));
            }
        }
    }
    commit
}

/// Returns true if a hold had ended without the commit's `write` when the gate decided `reader`, and only stores whose
/// reports were waived are known to have had it.
fn is_write_waived(registers: &Registers, write: usize, reader: &ActionRecord) -> bool {
    let household = registers.household;
    let (transaction, decided_ns) =
        (household.get_transaction(write), household.transactions[reader.transaction].end_ns);
    let is_earlier_waiver = |event: &Event| {
        matches!(event.operation, ReportWaived { .. })
            && transaction.start_ns < event.end_ns
            && event.end_ns <= decided_ns
    };
    transaction.action.is_some_and(|action| household.actions[action].has_reapplied_writes)
        && !registers.knowledge.pasts[reader.transaction].contains(registers.get_dot(write))
        && household.events.iter().any(is_earlier_waiver)
}

/// Makes each writing commit wait for the previous one of its chain, which it causally follows.
fn order_chains(operations: &mut [Operation<GateModel>]) {
    let mut writers: Vec<_> =
        operations.iter_mut().filter_map(|operation| Some((operation.op.dot?, operation))).collect();
    writers.sort_by_key(|(dot, _)| *dot);
    let mut previous: Option<Dot> = None;
    for (dot, operation) in writers {
        operation.op.seen.extend(previous.filter(|previous| previous.chain == dot.chain));
        previous = Some(dot);
    }
}
