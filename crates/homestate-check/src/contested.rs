//! P3 for `contested`: no concurrent write under a commit's reads is missed, and none is invented.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::connectivity::NEVER;
use crate::history::{ContestedCause, Operation, Replica, Selector, SyncDirection};
use crate::household::{ActionRecord, GATE, Status, find_next_sync};
use crate::registers::Registers;
use crate::report::{Category, Report};

pub fn check_contested(registers: &Registers, report: &mut Report) {
    let household = registers.household;
    let causes = FxHashMap::from_iter(household.events.iter().filter_map(|event| match event.operation {
        Operation::FinalContest { action, cause } => Some((action, cause)),
        _ => None,
    }));
    let final_states = household.reads.iter().filter(|read| read.selector.is_none());
    let final_writes =
        FxHashSet::from_iter(final_states.flat_map(|read| &read.items).flat_map(|item| item.writes.clone()));
    for record in &household.actions {
        let (id, Some(&cause)) = (record.action.id, causes.get(&record.action.id)) else { continue };
        let concurrent_write = find_concurrent_write(registers, record, &final_writes);
        report.coverage.contested_commit_count += u64::from(concurrent_write.is_some());
        // A store that has lost the reads watches every key, and a lost log hides what the reader had seen.
        let is_evidence_lost = household.may_have_forgotten(record)
            || !household.lost_intervals_ns.is_empty()
            || household.has_copy(record.action.get_client())
            || has_unsubscribed(registers, record);
        let message = match (cause, concurrent_write) {
            (None, Some(write)) => format!("action {id} is not contested by the {}", household.describe_write(write)),
            (Some(ContestedCause::Unverifiable), _) if is_evidence_lost => continue,
            (Some(cause), None) if !may_have_unseen_write(registers, record) => {
                format!("action {id} is contested with the cause {cause:?}, but its reads have seen every write")
            }
            _ => continue,
        };
        report.add_finding(Category::P3, message);
    }
}

/// Reports whether the submitter is a leaf that has dropped the keys of one of the action's reads.
fn has_unsubscribed(registers: &Registers, record: &ActionRecord) -> bool {
    let household = registers.household;
    household.events.iter().any(|event| {
        let Operation::Unsubscribed { device, prefix } = &event.operation else { return false };
        household.is_same_device(Replica::Device(*device), record.action.get_client())
            && record.reads.iter().map(|&read| &household.reads[read]).any(|read| {
                read.start_ns <= event.end_ns
                    && matches!(read.selector, Some(Selector::Key(name) | Selector::Prefix(name)) if name.starts_with(prefix))
            })
    })
}

/// Returns a put that another device saved before the commit can have begun. It is still live at the end, so a read that
/// does not show it had not seen it.
fn find_concurrent_write(
    registers: &Registers,
    record: &ActionRecord,
    final_writes: &FxHashSet<usize>,
) -> Option<usize> {
    let (household, submitter) = (registers.household, record.action.get_client());
    // Only its submitter watches a device's commit.
    if household.is_removed_device(submitter) {
        return None;
    }
    let commit_ns = household.transactions[record.transaction].start_ns;
    let action = record.action.id;
    let find_event = |operation| household.events.iter().find(|event| event.operation == operation);
    let is_summarized = find_event(Operation::ActionSummarized { action }).is_some();
    let watch_loss_ns = find_event(Operation::WatchLost { action }).map(|event| event.start_ns);
    record.reads.iter().map(|&read| &household.reads[read]).find_map(|read| {
        final_writes
            .iter()
            .copied()
            .filter(|&write| {
                let (key, transaction) = (household.writes[write].key, household.get_transaction(write));
                read.keys.contains(&key)
                && registers.is_put(write)
                && transaction.status == Status::Saved
                && transaction.end_ns < commit_ns
                && !household.is_same_device(transaction.client, submitter)
                && read.find_item(key).is_none_or(|item| !item.writes.contains(&write))
                && !(is_summarized && may_follow_end_of_watch(registers, write, commit_ns))
                && watch_loss_ns.is_none_or(|loss_ns| is_flag_uploaded_before(registers, record, write, loss_ns))
                // Such a value may return after the read has seen it replaced.
                && !household.may_have_copy(key, NEVER)
                && !registers.may_survive_loss(write, std::iter::empty(), GATE, NEVER)
                && !household.repetitions.is_key_affected(key)
            })
            .min()
    })
}

/// Returns true if the submitter has downloaded `write` after its commit, and has then uploaded, before `time_ns`.
/// No restore may have lost any of that.
fn is_flag_uploaded_before(registers: &Registers, record: &ActionRecord, write: usize, time_ns: u64) -> bool {
    let (household, submitter) = (registers.household, record.action.get_client());
    let (transaction, commit) = (household.get_transaction(write), &household.transactions[record.transaction]);
    let upload_ns = find_next_sync(household, transaction.client, SyncDirection::Download, transaction.end_ns)
        .and_then(|sent_ns| find_next_sync(household, submitter, SyncDirection::Upload, sent_ns.max(commit.end_ns)))
        .and_then(|received_ns| find_next_sync(household, submitter, SyncDirection::Download, received_ns));
    upload_ns.is_some_and(|upload_ns| {
        let is_lost = |&[backup_ns, restore_ns]: &[u64; 2]| backup_ns < upload_ns && transaction.start_ns < restore_ns;
        upload_ns < time_ns && !household.lost_intervals_ns.iter().any(is_lost)
    })
}

/// A watch ends after a week, once any store of each device has synchronized. A summary has no audit, whose reads would
/// replace the watch.
///
/// Returns true if the store of `write` had not
/// uploaded it by the start of a later period, for which the simulator skips a week, nor when another store of its device
/// could first synchronize after the commit.
fn may_follow_end_of_watch(registers: &Registers, write: usize, commit_ns: u64) -> bool {
    let (household, transaction) = (registers.household, registers.household.get_transaction(write));
    let is_uploaded_before = |time_ns: u64| {
        household.events.iter().any(|event| {
            matches!(event.operation, Operation::Sync { device, peer: Replica::Cloud, direction }
                if Replica::Device(device) == transaction.client && direction != SyncDirection::Download)
                && transaction.end_ns < event.start_ns
                && event.end_ns < time_ns
        })
    };
    let can_answer_first = |store| {
        let link_ns = household.connectivity.find_any_link(store, commit_ns);
        link_ns != NEVER && !is_uploaded_before(link_ns)
    };
    household.has_copy(transaction.client)
        && household.iter_other_stores(transaction.client).any(can_answer_first)
        && household.events.iter().any(|event| {
            matches!(event.operation, Operation::PeriodBoundary)
                && commit_ns < event.start_ns
                && !is_uploaded_before(event.start_ns)
        })
}

fn may_have_unseen_write(registers: &Registers, record: &ActionRecord) -> bool {
    let household = registers.household;
    record.reads.iter().any(|&read| {
        household.reads[read].keys.clone().any(|key| {
            let (seen, all) = (&registers.knowledge.read_clocks[read], registers.find_reachable(key, GATE, NEVER));
            household.may_have_marker(key)
                || household.may_have_copy(key, NEVER)
                || household.repetitions.is_key_affected(key)
                || registers
                    .list_between(key, seen, &all)
                    .any(|write| household.writes[write].transaction != record.transaction)
        })
    })
}
