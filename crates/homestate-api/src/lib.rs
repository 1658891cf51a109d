//! The JSON operations of homestate, their schemas, and their HTTP binding.
//!
//! Each [`Operation`] is a typed request with a typed response. A [`Backend`] executes them: [`LocalBackend`] on a
//! device's store, and a cloud node's on a household's log. Commands, the daemon, the MCP server, the bindings and the
//! cloud service all go through these types.

pub mod binding;
mod error;
#[cfg(feature = "http")]
pub mod http;
pub mod input;
mod item;
mod local;
mod operations;
mod table;

pub use homestate_core::{
    contract::{
        Action, ActionGroup, ActionState, ActionStatus, EffectResult, GroupStatus, Outcome, PendingApproval, Policy,
        Reason, Report,
    },
    damage::{Losses, Verification},
    escrow::BudgetStatus,
};

pub use self::{
    error::{Error, ErrorCode, Result},
    input::parse_json,
    item::*,
    local::{DefaultHandler, LocalBackend, PendingReads},
    operations::*,
    table::*,
};
