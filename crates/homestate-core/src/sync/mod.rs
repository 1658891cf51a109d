//! The sync protocol, without I/O. See [`crate::wire`] for the order of the messages.
//!
//! [`Session`] is a device's end of a connection to the cloud or to a peer. The authority's end is
//! in `homestate-authority`. Both send their log through the same `LogSender`.

mod chunk_builder;
mod elision;
pub mod fragments;
mod leaf_sender;
mod log_receiver;
mod log_sender;
pub mod manifest;
mod queued;
mod required_parts;
mod send_deadline;
mod session;
mod shared_backlog;
mod submission_age;
mod uploader;
mod window;

pub use self::{
    log_sender::LogSender,
    send_deadline::SendDeadline,
    session::{Event, Progress, Session, SessionConfig, SessionKind, Statistics},
    submission_age::SubmissionBound,
};
use crate::{Error, Result, Version, batch::Batch, knowledge::VersionVector, view::ItemView};

/// Ends a session whose download a change of the leaf's subscription has outdated. The next one continues.
pub fn build_resubscription_error() -> Error {
    Error::Protocol("the leaf's subscription has changed during the session".to_owned())
}

/// Checks that `view` has the predecessor of each actor's first write in `batch`.
pub fn check_sequences(view: &mut (impl ItemView + ?Sized), batch: &Batch) -> Result<()> {
    for range in batch.versions.get_actors() {
        let highest_sequence = view.get_highest_sequence(range.actor)?;
        if range.first_sequence > highest_sequence + 1 {
            return Err(Error::Protocol(format!(
                "actor {} continues at sequence {}, but the highest sequence here is {highest_sequence}",
                range.actor, range.first_sequence
            )));
        }
    }
    if batch.versions.has_gaps() {
        return Err(Error::Protocol("writes without a position have a gap in their sequences".to_owned()));
    }
    Ok(())
}

/// Returns the highest sequence that `view` has from each of the `listed` actors.
pub fn get_seen(view: &mut (impl ItemView + ?Sized), listed: &VersionVector) -> Result<VersionVector> {
    listed
        .iter()
        .map(|Version { actor, .. }| Ok(Version { actor, sequence: view.get_highest_sequence(actor)? }))
        .collect()
}
