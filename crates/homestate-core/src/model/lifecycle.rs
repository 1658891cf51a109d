//! The replicated state of an action, and the one function that changes it.
//!
//! ```text
//!           Hold, Cancel
//!             v    |
//!            Held -+-- Refuse --> Refused
//!             |
//!           Commit
//!             v
//!          Committed:  pending -- IssuePermit, Cancel, Refund --> pending
//!                      pending -- Skip --> not_run
//!                      pending -- Finish --> succeeded, failed, not_run or unknown
//!                      unknown -- Finish, Report --> succeeded, failed or not_run
//! ```

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    Cause, Consistency, ContentHash, ContestState, ContestedCause, EffectResult, Executor, JsonText, MAX_RESULT_BYTES,
    Outcome, Process, Reason, Spend,
    action::validate_json_size,
    content_hash::{add_confirmation_tag, add_report_only_tag, has_confirmation_tag, has_origin_tag},
};
use crate::{
    Error, Result, Version,
    limits::validate_count,
    model::{
        budget::{MAX_AMOUNT, validate_amount},
        charge::Funding,
    },
};

const MAX_REFUNDS_PER_ACTION: usize = 100;
/// The [`Commit::report_hash`] of an `unknown` that replaces an outcome of unknown origin. A summary keeps it whole.
const DISPUTE_HASH: ContentHash = *b"disput\0\0\0\0\0\0\0\0\0\0";

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Decision {
    Held(Box<Hold>),
    Refused(Cause),
    Committed(Box<Commit>),
}

/// An action that the gate has stored, and decides when `cause` ends.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hold {
    pub cause: Cause,
    pub spend: Option<Spend>,
    pub expires_at_ms: i64,
    /// The gate could not decide when the cancellation arrived.
    pub is_cancel_requested: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commit {
    pub class: Consistency,
    pub executor: Executor,
    /// The only process that gets the permit of [`Executor::Device`]. `None` until one claims it.
    pub process: Option<Process>,
    /// The last of the action's writes and their count. Their sequences are consecutive.
    pub writes: Option<(Version, u32)>,
    /// How often a restore lost `writes`, so that they were applied under new versions. The higher count wins a merge.
    pub rewrite_count: u32,
    pub charge: Option<Charge>,
    pub outcome: Option<Outcome>,
    /// Why no further attempt of the effect may start: a failed recheck, a cancellation or a full refund.
    /// [`Reason::Conflict`] marks a report or an outcome that was discarded.
    pub stop_cause: Option<Cause>,
    pub result: Option<JsonText>,
    /// Of the last report. Its tag shows whether the executor or the gate recorded the `failed` or `not_run` of that report.
    pub report_hash: Option<ContentHash>,
    pub contest: ContestState,
    /// The webhook has waited unusually long for the archive.
    pub is_awaiting_archive: bool,
    /// A cancellation arrived after the commit.
    pub is_cancel_requested: bool,
    /// The action committed twice, because a restore hold ended without the first commit.
    pub is_repeated: bool,
}

/// The money side of a committed action.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Charge {
    pub spend: Spend,
    pub funding: Funding,
    /// What the effect really cost. It may exceed `spend.amount`.
    pub reported: Option<u64>,
    /// By refund id.
    pub refunds: BTreeMap<String, u64>,
    /// What the authority has returned to the ledger, or if negative, charged beyond `spend.amount`.
    pub credited: i64,
    /// How often `credited` has changed. It moves in both directions, and a device may upload an outdated copy.
    pub credit_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Transition {
    /// The gate still cannot decide, for this cause.
    Hold(Cause),
    Refuse(Cause),
    Commit(Box<Commit>),
    /// Prevents a held action's commit, or a pending effect's next attempt.
    Cancel,
    IssuePermit(Process),
    /// The effect was never started.
    Skip(Option<Cause>),
    /// The executor's result. A weaker [`Outcome`] than the known one changes nothing.
    Finish(EffectResult),
    /// The application's result, which must not contradict the known one.
    Report(EffectResult, ContentHash),
    Refund {
        refund_id: String,
        amount: u64,
    },
    /// The ledger now reflects this value of [`Charge::credited`], on the day of this [`Charge::funding`].
    Credit(i64, Funding),
    MarkContested(ContestedCause),
    /// Sets [`Commit::is_awaiting_archive`].
    AwaitArchive(bool),
}

impl Decision {
    /// Fails, without a change, if this state does not allow `transition`.
    pub fn apply(&mut self, transition: Transition) -> Result<()> {
        match (&mut *self, transition) {
            (Self::Held(hold), Transition::Hold(cause)) => hold.cause = cause,
            (Self::Held(hold), Transition::Cancel) => hold.is_cancel_requested = true,
            (Self::Held(_), Transition::Refuse(cause)) => *self = Self::Refused(cause),
            (Self::Held(_), Transition::Commit(commit)) => *self = Self::Committed(commit),
            (Self::Held(_), _) => return Err(build_state_error("is still held")),

            (Self::Refused(_), Transition::Cancel) => {}
            (Self::Refused(_), _) => return Err(build_state_error("was refused")),

            (Self::Committed(_), Transition::Hold(_) | Transition::Refuse(_) | Transition::Commit(_)) => {
                return Err(build_state_error("has committed"));
            }
            (Self::Committed(commit), Transition::Cancel) => {
                commit.is_cancel_requested = true;
                commit.stop_effect(Cause::new(Reason::Cancelled, ""));
            }
            (Self::Committed(commit), Transition::IssuePermit(process)) if commit.is_unclaimed() => {
                commit.process = Some(process);
            }
            (Self::Committed(_), Transition::IssuePermit(_)) => {
                return Err(build_state_error("has no permit to issue"));
            }
            (Self::Committed(commit), Transition::Skip(cause)) => {
                commit.merge_result(Outcome::NotRun.into());
                commit.discard_ambiguous_outcome();
                commit.stop_cause = cause.or(commit.stop_cause.take());
            }
            (Self::Committed(commit), Transition::Finish(result)) => {
                let outcome = result.outcome;
                commit.merge_result(result);
                commit.discard_ambiguous_outcome();
                commit.mark_executor_outcome(Some(outcome));
            }
            (Self::Committed(commit), Transition::Report(result, report_hash)) => {
                commit.validate_report(&result)?;
                let executor_outcome = commit.get_executor_outcome();
                let is_report_only = commit.executor != Executor::None
                    && result.outcome.is_void()
                    && executor_outcome != Some(result.outcome)
                    && !commit.has_unknown_origin();
                commit.merge_result(result);
                commit.report_hash = Some(if is_report_only { add_report_only_tag(report_hash) } else { report_hash });
                commit.mark_executor_outcome(executor_outcome);
            }
            (Self::Committed(commit), Transition::Refund { refund_id, amount }) => {
                commit.add_refund(refund_id, amount)?
            }
            (Self::Committed(commit), Transition::Credit(credited, funding)) => {
                if let Some(charge) = &mut commit.charge {
                    charge.funding = funding;
                    (charge.credit_count, charge.credited) = (charge.credit_count.saturating_add(1), credited);
                }
            }
            (Self::Committed(commit), Transition::MarkContested(cause)) => {
                commit.contest = commit.contest.max(cause.into())
            }
            (Self::Committed(commit), Transition::AwaitArchive(is_waiting)) => commit.is_awaiting_archive = is_waiting,
        }
        Ok(())
    }
}

fn build_state_error(state: &str) -> Error {
    Error::InvalidInput(format!("the action {state}"))
}

impl Hold {
    /// Returns the cause that a status shows.
    pub fn get_visible_cause(&self) -> Cause {
        let mut cause = self.cause.clone();
        if self.is_cancel_requested {
            cause.detail += "; the action is cancelled then, unless it had committed";
        }
        cause
    }
}

impl Charge {
    pub(crate) fn new(spend: Spend, funding: Funding) -> Self {
        Self { spend, funding, reported: None, refunds: BTreeMap::new(), credited: 0, credit_count: 0 }
    }
}

impl Commit {
    pub fn get_write_versions(&self) -> Vec<Version> {
        self.writes.map_or(Vec::new(), |(last, count)| last.list_through(count))
    }

    pub fn is_void(&self) -> bool {
        self.outcome.is_some_and(Outcome::is_void)
    }

    /// Reports whether a report or an executor's result may yet make the outcome `succeeded`. A `failed` or `not_run` that only
    /// a report has stated loses against a concurrent one.
    pub(crate) fn may_yet_succeed(&self) -> bool {
        self.outcome != Some(Outcome::Succeeded) && !self.get_executor_outcome().is_some_and(Outcome::is_void)
    }

    /// Reports whether the effect is waiting to start or is running.
    pub fn is_pending(&self) -> bool {
        self.executor != Executor::None && self.outcome.is_none()
    }

    /// Reports whether the effect waits for a process of the submitter to claim its permit.
    pub fn is_unclaimed(&self) -> bool {
        self.executor == Executor::Device && self.outcome.is_none() && self.process.is_none()
    }

    /// Reports whether no transition has followed the commit.
    pub(crate) fn is_unchanged(&self) -> bool {
        let Self { class, executor, process, writes, .. } = *self;
        let charge = self.charge.as_ref().map(|charge| Charge::new(charge.spend.clone(), charge.funding));
        let contest = if self.contest.is_contested() { ContestState::Uncontested } else { self.contest };
        *self == Self { class, executor, process, writes, charge, contest, ..Self::default() }
    }

    pub fn is_overcharged(&self) -> bool {
        self.charge.as_ref().is_some_and(|charge| charge.reported > Some(charge.spend.amount))
    }

    /// Returns what the spend costs after its outcome and refunds.
    pub fn get_net_charge(&self) -> Option<u64> {
        let charge = self.charge.as_ref()?;
        let cost = if self.is_void() { 0 } else { charge.reported.unwrap_or(charge.spend.amount) };
        Some(charge.refunds.values().fold(cost, |cost, refund| cost.saturating_sub(*refund)))
    }

    /// Returns the value that [`Charge::credited`] must have, if it has another.
    pub(crate) fn find_due_credit(&self) -> Option<i64> {
        let charge = self.charge.as_ref()?;
        // Both are at most `MAX_AMOUNT`.
        Some(charge.spend.amount as i64 - self.get_net_charge()? as i64).filter(|due| *due != charge.credited)
    }

    /// Returns why the effect was not run or waits, or that a cancellation has not undone the commit.
    pub(crate) fn get_visible_cause(&self) -> Option<Cause> {
        let (reason, detail) = match self.outcome {
            outcome if outcome == Some(Outcome::NotRun) || self.is_contradicted() => return self.stop_cause.clone(),
            None if self.is_cancel_requested && self.is_pending() => {
                (Reason::NotCancelled, "the action had already committed; its effect is stopped unless it has started")
            }
            _ if self.is_cancel_requested => (Reason::NotCancelled, "the action had already committed"),
            None if self.is_awaiting_archive => {
                (Reason::AwaitingArchive, "the webhook is sent once the cloud has archived the commit")
            }
            _ => return None,
        };
        Some(Cause::new(reason, detail))
    }

    /// Combines concurrent versions, field by field.
    pub(crate) fn merge(&mut self, mut other: Self) {
        self.apply_dispute(&other);
        other.apply_dispute(self);
        let executor_outcome = self.get_executor_outcome().max(other.get_executor_outcome());
        if other.is_contradicted() && !self.is_contradicted() {
            self.stop_cause = None;
        }
        if let Some((weaker, stronger)) = self.find_contradiction(&other) {
            self.mark_contradiction(stronger, weaker);
        }
        if other.rewrite_count > self.rewrite_count {
            (self.writes, self.rewrite_count) = (other.writes, other.rewrite_count);
        }
        self.process = self.process.or(other.process);
        self.outcome = self.outcome.max(other.outcome);
        self.stop_cause = self.stop_cause.take().or(other.stop_cause);
        self.result = self.result.take().or(other.result);
        self.report_hash = self.report_hash.or(other.report_hash);
        self.contest = self.contest.max(other.contest);
        self.is_awaiting_archive |= other.is_awaiting_archive;
        self.is_cancel_requested |= other.is_cancel_requested;
        self.is_repeated |= other.is_repeated;
        self.discard_ambiguous_outcome();
        self.mark_executor_outcome(executor_outcome);
        if let (Some(charge), Some(other)) = (&mut self.charge, other.charge) {
            charge.reported = charge.reported.max(other.reported);
            charge.refunds.extend(other.refunds);
            charge.funding = charge.funding.merge(other.funding);
            if (other.credit_count, other.credited) > (charge.credit_count, charge.credited) {
                (charge.credit_count, charge.credited) = (other.credit_count, other.credited);
            }
        }
    }

    pub(crate) fn is_contradicted(&self) -> bool {
        self.stop_cause.as_ref().is_some_and(|cause| cause.reason == Reason::Conflict)
    }

    /// Returns the weaker and the stronger outcome of two versions, if a report has made them contradict each other.
    fn find_contradiction(&self, other: &Self) -> Option<(Outcome, Outcome)> {
        let (weaker, stronger) = (self.outcome.min(other.outcome)?, self.outcome.max(other.outcome)?);
        let is_reported = self.report_hash != other.report_hash && !self.is_repeated && !other.is_repeated;
        (is_reported && weaker != Outcome::Unknown && weaker != stronger).then_some((weaker, stronger))
    }

    fn mark_contradiction(&mut self, kept: Outcome, discarded: Outcome) {
        let detail = format!("the outcomes {kept} and {discarded} were recorded concurrently; {kept} stands");
        self.stop_cause = Some(Cause::new(Reason::Conflict, detail));
    }

    /// Reports whether an executor or only a report may have stated the void outcome. 0.2.0 tagged neither.
    fn has_unknown_origin(&self) -> bool {
        self.executor != Executor::None && self.is_void() && self.report_hash.is_some_and(|hash| !has_origin_tag(hash))
    }

    /// Before a merge, a dispute replaces an outcome of unknown origin, and yields to any other but `unknown`.
    fn apply_dispute(&mut self, other: &Self) {
        if other.report_hash == Some(DISPUTE_HASH) && self.has_unknown_origin() {
            (self.outcome, self.report_hash) = (other.outcome, other.report_hash);
        } else if self.report_hash == Some(DISPUTE_HASH) && other.outcome > self.outcome && !other.has_unknown_origin()
        {
            self.report_hash = None;
        }
    }

    /// Returns the outcome if this version shows that the executor or the gate recorded it.
    fn get_executor_outcome(&self) -> Option<Outcome> {
        self.outcome.filter(|_| self.report_hash.is_none_or(|hash| self.is_void() && has_confirmation_tag(hash)))
    }

    /// Clears all that a report, or the executor of a removed submitter, may have set. Returns `false`, without a change,
    /// if the authority has credited this state.
    pub fn clear_report(&mut self, is_submitter_removed: bool) -> bool {
        if self.charge.as_ref().is_some_and(|charge| charge.credit_count > 0) && self.find_due_credit().is_none() {
            return false;
        }
        let is_trusted = !is_submitter_removed || self.executor != Executor::Device;
        self.outcome = self
            .get_executor_outcome()
            .filter(|_| is_trusted)
            .or((self.executor != Executor::None).then_some(Outcome::Unknown));
        (self.result, self.report_hash) = (None, None);
        self.charge.iter_mut().for_each(|charge| charge.reported = None);
        true
    }

    /// Keeps the origin of the outcome visible beside a report, if the outcome is `executor_outcome` and can lose a merge.
    fn mark_executor_outcome(&mut self, executor_outcome: Option<Outcome>) {
        if self.is_void() && self.outcome == executor_outcome {
            self.report_hash = self.report_hash.map(add_confirmation_tag);
        }
    }

    /// Drops a report that would win the merge against the outcome that the executor or the gate recorded in `earlier`.
    /// If they only may have recorded it, the outcome is `unknown` until the next report.
    pub(crate) fn discard_contradicting_report(&mut self, earlier: &Self) {
        if let Some((weaker, Outcome::Succeeded)) = self.find_contradiction(earlier)
            && self.get_executor_outcome().is_none()
            && earlier.has_unknown_origin()
            && !self.is_contradicted()
        {
            (self.outcome, self.result, self.report_hash) = (Some(Outcome::Unknown), None, Some(DISPUTE_HASH));
            self.charge.iter_mut().for_each(|charge| charge.reported = None);
            let detail =
                format!("a report of succeeded has contradicted {weaker}, which the executor may have recorded");
            self.stop_cause = Some(Cause::new(Reason::Conflict, detail));
        }
        if let Some((kept, discarded)) = self.find_contradiction(earlier)
            && self.get_executor_outcome().is_none()
            && earlier.get_executor_outcome() == Some(kept)
        {
            (self.outcome, self.result, self.report_hash) = (Some(kept), None, None);
            self.charge.iter_mut().for_each(|charge| charge.reported = None);
            self.mark_contradiction(kept, discarded);
        }
        self.discard_contradicting_charge(earlier);
    }

    /// Replaces a reported charge that contradicts the one in `earlier`. If a device's executor may have stated it, the
    /// larger one stands.
    fn discard_contradicting_charge(&mut self, earlier: &Self) {
        let get_reported = |commit: &Self| commit.charge.as_ref()?.reported;
        let Some((known, later)) = get_reported(earlier).zip(get_reported(self)) else { return };
        if known == later || self.report_hash == earlier.report_hash {
            return;
        }
        let is_from_report =
            self.report_hash.is_some() && (self.executor != Executor::Device || earlier.report_hash.is_none());
        let kept = if is_from_report { known } else { known.max(later) };
        self.report_hash.take_if(|_| is_from_report);
        self.charge.iter_mut().for_each(|charge| charge.reported = Some(kept));
        let detail = format!("the charges {known} and {later} were recorded concurrently; {kept} stands");
        self.stop_cause = Some(Cause::new(Reason::Conflict, detail));
    }

    /// An executor's `failed` or `not_run` covers only one of two commits. The application's report covers the action.
    fn discard_ambiguous_outcome(&mut self) {
        if self.is_repeated && self.is_void() && self.report_hash.is_none() {
            self.outcome = Some(Outcome::Unknown);
        }
    }

    fn stop_effect(&mut self, cause: Cause) {
        if self.is_pending() {
            self.stop_cause.get_or_insert(cause);
        }
    }

    fn merge_result(&mut self, result: EffectResult) {
        if self.outcome > Some(result.outcome) {
            return;
        }
        self.outcome = Some(result.outcome);
        // The effect has ended, so an oversized result does not change the outcome.
        let limit_size = |text: JsonText| match validate_json_size("result", Some(&text), MAX_RESULT_BYTES) {
            Ok(()) => text,
            Err(error) => serde_json::json!({ "error": format!("the result is not stored: {error}") }).into(),
        };
        self.result = result.result.map(limit_size).or(self.result.take());
        if let Some(charge) = self.charge.as_mut().filter(|_| result.outcome == Outcome::Succeeded) {
            charge.reported = charge.reported.or(result.charged.map(|charged| charged.min(MAX_AMOUNT)));
        }
    }

    fn validate_report(&self, &EffectResult { outcome, charged, ref result }: &EffectResult) -> Result<()> {
        validate_json_size("result", result.as_ref(), MAX_RESULT_BYTES)?;
        // Any other outcome would free the money and the idempotency key of an effect that may still happen.
        if self.is_pending() && outcome != Outcome::Succeeded {
            return Err(build_state_error(&format!(
                "has a pending effect, so it cannot be reported as {outcome}; cancel it, or wait for its outcome"
            )));
        }
        if let Some(known) = self.outcome.filter(|&known| known != Outcome::Unknown && known != outcome) {
            return Err(build_state_error(&format!("already has the outcome {known}")));
        }
        let Some(charged) = charged else { return Ok(()) };
        validate_amount("charged", charged)?;
        let problem = match self.charge.as_ref().map(|charge| charge.reported) {
            None if charged > 0 => "has no budget, because the action declared no spend".to_owned(),
            _ if outcome != Outcome::Succeeded && !(outcome.is_void() && charged == 0) => {
                format!("contradicts the outcome {outcome}")
            }
            Some(Some(known)) if known != charged => format!("contradicts the reported charge {known}; use a refund"),
            _ => return Ok(()),
        };
        Err(Error::InvalidInput(format!("charged {charged} {problem}")))
    }

    fn add_refund(&mut self, refund_id: String, amount: u64) -> Result<()> {
        let (Some(net_charge), Some(charge)) = (self.get_net_charge(), &mut self.charge) else {
            return Err(build_state_error("spent nothing"));
        };
        let problem = match charge.refunds.get(&refund_id) {
            Some(&known) if known == amount => return Ok(()),
            Some(known) => format!("refund_id {refund_id:?} already has the amount {known}"),
            None if amount == 0 || amount > net_charge => {
                format!("refund amount {amount} is not in 1..={net_charge}, the remaining charge")
            }
            None => {
                validate_count("refunds", charge.refunds.len() + 1, MAX_REFUNDS_PER_ACTION)?;
                charge.refunds.insert(refund_id, amount);
                if amount == net_charge {
                    self.stop_effect(Cause::new(Reason::Cancelled, "the action was refunded in full"));
                }
                return Ok(());
            }
        };
        Err(Error::InvalidInput(problem))
    }
}
