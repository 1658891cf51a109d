//! The JSON operations of homestate, their schemas, and their HTTP binding.
//!
//! Each [`Operation`] is a typed request with a typed response. A [`Backend`] executes them: the
//! CLI has one over a device's store and a cloud node has one over a household's log. Commands,
//! the daemon, the MCP server and the cloud service all go through these types.

mod changes;
mod error;
pub mod http;
mod item;
mod json;
mod operation;
mod read;
mod types;
mod view;

pub use homestate_core::{
    contract::{Action, ActionState, ActionStatus, EffectResult, Outcome, Policy, Reason, Report},
    damage::{Losses, Verification},
    escrow::BudgetStatus,
};

pub use self::{
    changes::*,
    error::{Error, ErrorCode, Result},
    item::*,
    json::parse_json,
    operation::*,
    read::*,
    types::*,
    view::execute_read,
};
