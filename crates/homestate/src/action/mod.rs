//! Actions on the device: submission, holding, effects at most once, and this device's escrow share.
//!
//! The rules are in [`homestate_core::contract`] and [`homestate_core::escrow`]. This module adds
//! what is local to one store: the held actions, the start records and the rollback guard. The
//! operations are methods of [`Store`] if they need no network, and of [`crate::Device`] otherwise.
//!
//! ```no_run
//! # async fn run(device: homestate::Device) -> homestate::Result<()> {
//! use std::sync::Arc;
//!
//! use homestate::action::{Action, ActionState, Effect, EffectResult, Executor, Outcome, Spend};
//!
//! device.set_effect_handler(Arc::new(|effect: Effect| async move {
//!     println!("booking {}", effect.request_id);
//!     EffectResult::from(Outcome::Succeeded)
//! }));
//! device.start_background_sync();
//!
//! let mut plan = device.begin_plan();
//! let _rules = plan.list("rule/travel/")?;
//! let spend = Some(Spend { budget: "weekly".into(), amount: 42_000 });
//! plan.submit(Action { spend, executor: Executor::Device, ..Action::new("trip-17", "book_flight") })?;
//!
//! let status = device.wait_for_decision("trip-17").await?;
//! if status.state == ActionState::Refused {
//!     println!("plan again: {:?} changed", status.changed_keys);
//! }
//! # Ok(())
//! # }
//! ```

mod approvals;
mod audit;
mod clock_history;
pub(crate) mod contested;
mod coordinator;
pub(crate) mod download_count;
mod early_writes;
mod effect_queue;
pub(crate) mod entry;
mod erasure;
mod groups;
pub(crate) mod guard;
mod handler;
mod handler_lock;
mod holder;
mod kept_payloads;
mod lost_cancellations;
mod lost_submissions;
mod online;
mod operations;
pub(crate) mod own_actors;
mod phase;
mod plan;
mod progress;
pub(crate) mod report;
mod retained_predecessors;
mod send_deadlines;
mod session;
mod submission;
mod transfers;
mod unguarded_debits;
mod version_1;
mod version_2;
mod watch_chunks;
mod watch_index;

use std::time::Duration;

pub use homestate_core::{
    contract::{
        Action, ActionAudit, ActionGroup, ActionId, ActionList, ActionQuery, ActionState, ActionStatus, ActionWrite,
        ApprovalRule, Approver, AuditedRead, Consistency, ContestedCause, Effect, EffectResult, Executor, GroupStatus,
        JsonText, KeyChange, KindPolicy, OnUnavailable, Outcome, PendingApproval, Policy, Reason, Report, Spend,
        Timestamp, Verdict, Writers,
    },
    escrow::{BudgetChange, BudgetDefinition, BudgetStatus, GuardState, HolderId, PeriodLength, ShareStatus},
};

pub(crate) use self::{
    coordinator::ActionRuntime,
    early_writes::declare_overwrites,
    entry::count_held_actions,
    session::{ActionSession, PollInput},
    version_1::migrate_actions,
};
pub use self::{
    guard::{FileGuard, GuardStatus, GuardWrite, MemoryGuard, RollbackGuard, UnavailableGuard},
    handler::{EffectCapacity, EffectHandler, StartedEffect},
    handler_lock::HandlerLock,
    plan::Plan,
    session::PERMIT_LIFETIME_MS,
};
use crate::Store;

impl crate::Device {
    /// Returns when no effect is running, and none can start. Later actions that need the handler are held.
    ///
    /// The gate commits an action for the process that asked, so another process that opens the store would end it as
    /// `not_run`. So the effects whose permits are on their way still run, if those arrive within `timeout`.
    pub(crate) async fn suspend_effects(&self, timeout: Duration) {
        let restrict_to_permits = |store: &Store| {
            let mut coordinator = store.actions.lock();
            coordinator.startable_ids = Some(coordinator.list_permit_requests());
        };
        online::query_actions(&self.context, restrict_to_permits).await;
        let permits = self.wait_while(coordinator::Coordinator::has_startable_effect);
        let _ = tokio::time::timeout(timeout, permits).await;
        online::query_actions(&self.context, |store| store.actions.lock().startable_ids = Some(Default::default()))
            .await;
        self.run_effects().await;
    }

    pub(crate) async fn resume_effects(&self) {
        online::query_actions(&self.context, |store| store.actions.lock().startable_ids = None).await;
        self.actions.changes.send_replace(());
    }
}

/// Compares a newly opened store with its guard, and ends the effects of earlier processes. Reads
/// and writes work even if this fails; each operation on an action then tries again.
pub(crate) fn handle_open(store: &Store) {
    let mut coordinator = store.actions.lock();
    let result = coordinator.run_step(store, |step, entries| {
        kept_payloads::delete_payloads_before(step, 0)?;
        progress::advance_entries(step, entries)
    });
    if let Err(error) = result {
        tracing::warn!(%error, "actions are suspended");
    }
}
