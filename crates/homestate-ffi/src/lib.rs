//! UniFFI bindings of the device library.
//!
//! Every call blocks, and a [`Device`] may be used from any thread. Ids, versions and tokens are
//! strings, values are bytes, and payloads and results are JSON text.

mod action;
mod approval;
mod audit;
mod device;
mod erasure;
mod error;
mod item;
mod packed;
mod permit;
mod process;
mod scope;
mod search;
mod verification;

pub use self::{
    action::*, approval::PendingApproval, audit::*, device::Device, error::HomestateError, item::*,
    permit::PermitDeadline, verification::Verification,
};

uniffi::setup_scaffolding!();
