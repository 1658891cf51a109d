//! What a user needs to know about the store's guard.

use std::path::PathBuf;

use homestate_core::{contract::Spend, escrow};

use crate::{Error, Result, Store};

/// The result of [`Store::get_guard_status`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GuardStatus {
    /// `None` for a guard that is not a [`super::FileGuard`], or that cannot be read.
    pub directory: Option<PathBuf>,
    /// Why the store runs no local or escrow action now.
    pub problem: Option<String>,
    /// The `problem` is that stored bytes fail their checks.
    pub is_damaged: bool,
    /// What this device's earlier holders have. It counts against the device's target until a copy of
    /// the store releases it or an owner writes it off.
    pub stranded_shares: Vec<Spend>,
}

impl Store {
    /// Returns where the rollback guard is, and whether it keeps actions from running offline.
    pub fn get_guard_status(&self) -> Result<GuardStatus> {
        let mut coordinator = self.actions.lock();
        if let Err(error) = coordinator.load_state(self) {
            let problem = Some(format!("actions are suspended: {error}"));
            let is_damaged = matches!(error, Error::Damaged(_));
            return Ok(GuardStatus { directory: None, problem, is_damaged, stranded_shares: Vec::new() });
        }
        coordinator.run_query(self, |step, _| {
            let describe = |cause| format!("{cause}, so no local or escrow action runs until the next sync");
            let (device, holder) = (step.principal.device, step.process.holder);
            Ok(GuardStatus {
                directory: step.holder.get_guard_directory(),
                problem: step.holder.describe_restore().map(describe),
                is_damaged: step.holder.is_guard_damaged(),
                stranded_shares: escrow::list_stranded_shares(step.transaction, device, holder)?,
            })
        })
    }
}
