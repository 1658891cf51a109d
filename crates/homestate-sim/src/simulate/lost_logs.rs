//! What each restore really lost. A check is relaxed only for a record that is missing here, never for a restore as such.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use homestate::action::{ActionState, ActionStatus, Outcome};
use homestate_check::history::{ActionId, Operation};
use homestate_core::{Position, Version, contract, memory_log::MemoryLog, system, view::ItemView as _};

use super::{cloud::Cloud, holds::Waiver, household::Household, outcomes::OutcomeChecker, reference::Reference};
use crate::fleet::household::parse_action_id;

/// The logs of one replaced cluster.
pub struct LostLogs {
    /// What the restore started from.
    pub kept: Reference,
    /// What the cluster had when it stopped.
    pub replaced: Reference,
    /// The restore lacked the archive's end.
    pub has_gap: bool,
}

/// An action with the time and position of a decision. A second decision on the action differs in them.
pub type DecisionId = (ActionId, Option<i64>, Option<Position>);

pub fn list_decisions(outcomes: &OutcomeChecker, log: &mut MemoryLog) -> Result<BTreeMap<DecisionId, ActionStatus>> {
    let mut statuses = contract::list_actions(log, None, usize::MAX)?;
    statuses.retain(|status| homestate_core::scope::ScopeId::from_name(&status.request_id).is_none());
    outcomes.add_summarized(log, &mut statuses)?;
    Ok(index_decisions(statuses))
}

/// Omits the held actions. `statuses` are of the default scope.
pub fn index_decisions(statuses: Vec<ActionStatus>) -> BTreeMap<DecisionId, ActionStatus> {
    let decided = statuses.into_iter().filter(|status| status.state != ActionState::Held);
    let get_id =
        |status: &ActionStatus| (parse_action_id(&status.request_id), status.decided_at_ms, status.decided_at_position);
    decided.map(|status| (get_id(&status), status)).collect()
}

/// Lists the actions that the log's idempotency keys name.
pub fn list_idempotency_key_holders(log: &mut MemoryLog) -> Result<BTreeSet<ActionId>> {
    let items = log.list_items("\0idempotency/", None, usize::MAX)?;
    let parse_holder =
        |value: &[u8]| Ok(parse_action_id(&system::decode_value::<contract::ActionId>(value)?.request_id));
    items.iter().flat_map(|item| item.iter_values()).map(|value| parse_holder(value)).collect()
}

impl Household {
    /// Prints the writes of each cluster's log, if the seed is traced.
    pub(super) fn trace_logs(&self, cloud: &Cloud) {
        let replaced = cloud.lost_logs.iter().map(|(generation, logs)| (*generation, &logs.replaced));
        for (generation, logs) in replaced.chain([(cloud.cluster.generation, &cloud.cluster.reference)]) {
            let appends = logs.households.get(&self.id).filter(|_| self.history.is_traced()).map(|log| &log.appends);
            let records = appends.into_iter().flatten().flat_map(|append| &append.records);
            for (position, entry) in records.flat_map(|record| record.iter_entries()) {
                self.history.log(format_args!("generation {generation} has at {position} {:?}", entry.header));
            }
        }
    }

    /// Tells the history and the outcome checks which decisions, outcomes and refunds the restores have lost.
    pub(super) fn record_lost_records(&mut self, cloud: &mut Cloud) -> Result<()> {
        let mut statuses_by_generation = BTreeMap::new();
        let replaced = cloud.lost_logs.iter_mut().map(|(generation, logs)| (*generation, &mut logs.replaced));
        for (generation, logs) in replaced.chain([(cloud.cluster.generation, &mut cloud.cluster.reference)]) {
            statuses_by_generation.insert(generation, list_decisions(&self.history.outcomes, logs.get_log(self.id))?);
        }
        for (generation, logs) in &mut cloud.lost_logs {
            let kept = list_decisions(&self.history.outcomes, logs.kept.get_log(self.id))?;
            let key_holders = list_idempotency_key_holders(logs.replaced.get_log(self.id))?;
            for (id @ (action, ..), status) in list_decisions(&self.history.outcomes, logs.replaced.get_log(self.id))? {
                let kept = kept.get(&id);
                let is_void = |status: &ActionStatus| status.outcome.is_some_and(Outcome::is_void);
                let kept_charge = kept.map_or(status.spend.as_ref().map(|spend| spend.amount), |kept| kept.charged);
                self.history.outcomes.record_losses(
                    action,
                    is_void(&status) && !kept.is_some_and(is_void),
                    status.charged != kept_charge,
                );
                // A device's own decision has no time.
                if kept.is_some() || status.decided_at_ms.is_none() {
                    continue;
                }
                if status.state == ActionState::Committed {
                    self.history.record(Operation::CommitLost { action });
                    self.history
                        .outcomes
                        .record_lost_write_versions(&status, |version| self.damaged_writes.was_seen(version));
                }
                self.history.log(format_args!("generation {generation} lost {status:?}"));
                let waivers = || self.holds.waivers.range(generation + 1..).map(|(_, waiver)| waiver);
                let lacks_key =
                    |waiver: &Waiver| key_holders.contains(&action) && !waiver.known_key_holders.contains(&action);
                let has_no_reporter = !self.holds.received_decisions.contains(&(*generation, id));
                let mut applicable = waivers().filter(|waiver| waiver.lacks_whole_report || has_no_reporter);
                if applicable.any(|waiver| lacks_key(waiver) || !waiver.known_decisions.contains(&id)) {
                    self.history.count_event("cloud.waived_decision");
                    self.history.record(Operation::DecisionWaived { action });
                    self.holds.denied_commits.remove(&action);
                    if logs.has_gap && status.state == ActionState::Committed {
                        self.history.outcomes.record_gap_loss(action);
                        if self.dispatchers.effects.contains(&(*generation, action)) {
                            self.history.count_event("archive.lost_webhook");
                        }
                    }
                    if self.may_have_forgotten(status.device) {
                        self.history.outcomes.record_forgotten_decision(action);
                    }
                }
                // A hold that knew the decision may still have ended without its writes.
                let has_other_versions = |later: &ActionStatus| later.write_versions != status.write_versions;
                let mut later = statuses_by_generation.range(generation + 1..);
                let Some((last_generation, _)) =
                    later.find(|(_, later)| later.get(&id).is_some_and(has_other_versions))
                else {
                    continue;
                };
                let is_waived = |version: &Version| {
                    let mut waivers = self.holds.waivers.range(generation + 1..=*last_generation);
                    waivers.any(|(_, waiver)| waiver.lacks_whole_report && !waiver.known_versions.contains(*version))
                };
                if status
                    .write_versions
                    .iter()
                    .any(|version| self.holds.lost_versions.contains(version) || is_waived(version))
                {
                    self.history.count_event("cloud.reapplied_writes");
                    self.history.record(Operation::WritesReapplied { action });
                }
            }
        }
        let denied = &self.holds.denied_commits;
        ensure!(denied.is_empty(), "a refund was refused because the actions {denied:?} had not committed");
        Ok(())
    }
}
