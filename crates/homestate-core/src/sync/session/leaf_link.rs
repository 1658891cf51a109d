//! A leaf's end of a session with a peer.
//!
//! A leaf cannot deliver the log on which its pending writes depend, and has little room for the peer's. So either
//! direction may be unable to finish. The other one still does, and then the session ends with the cause.

use super::{Output, channel::Channel};
use crate::{
    Error, Position, Result,
    leaf::MAX_RELAYED_BYTES,
    log::Replica,
    wire::{CloseReason, Message, Writes},
};

#[derive(Debug, Default)]
enum Inbound {
    #[default]
    ReceivingBacklog,
    Synchronized,
    /// A write was not taken, so no later one is.
    Stopped(Error),
}

#[derive(Debug, Default)]
pub(super) struct LeafLink {
    /// The peer's log is known to reach this position.
    pub remote_position: Position,
    /// The peer has confirmed this leaf's backlog.
    pub is_backlog_confirmed: bool,
    inbound: Inbound,
    /// Present once the peer has been told.
    failure: Option<Error>,
}

impl LeafLink {
    /// Returns `message` with only the writes that the leaf takes, or `None` if the session must ignore it.
    pub fn admit_message(
        &mut self,
        replica: &mut (impl Replica + ?Sized),
        message: Message,
    ) -> Result<Option<Message>> {
        match &message {
            // The peer's log would omit the values of the writes that were not taken.
            Message::Log(_)
            | Message::CatchUpEnd(_)
            | Message::Writes(_)
            | Message::BacklogEnd
            | Message::Ping { .. }
            | Message::Pong { .. }
                if matches!(self.inbound, Inbound::Stopped(_)) =>
            {
                return Ok(None);
            }
            Message::Writes(Writes { batch, cursor }) if replica.contains_cursor(*cursor)? => {
                self.remote_position = self.remote_position.max(cursor.position);
                if cursor.position < replica.find_actor_horizon()? {
                    let cause = "a leaf takes no writes from a peer whose log is far behind its own";
                    self.inbound = Inbound::Stopped(build_error(cause));
                    return Ok(None);
                }
                let write_count = replica.count_relayable_writes(batch)?;
                if write_count < batch.get_write_count() {
                    let cause =
                        format!("a leaf holds at most {MAX_RELAYED_BYTES} bytes of other devices' unsent writes");
                    self.inbound = Inbound::Stopped(build_error(&cause));
                    let batch = batch.filter(|entry| entry.index < write_count)?;
                    return Ok(batch.map(|batch| Message::Writes(Writes { batch, cursor: *cursor })));
                }
            }
            Message::BacklogEnd => self.inbound = Inbound::Synchronized,
            Message::BacklogConfirmed { .. } => self.is_backlog_confirmed = true,
            Message::Log(chunk) => self.remote_position = self.remote_position.max(chunk.through.position),
            Message::CatchUpEnd(end) => self.remote_position = self.remote_position.max(end.head.position),
            _ => {}
        }
        Ok(Some(message))
    }

    /// Returns `None` if the upload may continue.
    pub fn poll_obstacle(
        &mut self,
        channel: &mut Channel,
        replica: &mut (impl Replica + ?Sized),
    ) -> Result<Option<Output>> {
        if let Some(error) = &self.failure {
            return Err(error.clone());
        }
        let knowledge = replica.get_knowledge()?;
        let is_blocked = self.remote_position < knowledge.cursor.position
            && !channel.get_upload_state().uploader.get_delivered().contains_all(&knowledge.unpositioned);
        let error = match &self.inbound {
            Inbound::ReceivingBacklog if is_blocked => return Ok(Some(Output::Blocked)),
            Inbound::Synchronized if is_blocked => {
                build_error("a leaf cannot hand its writes to a peer whose log is behind its own")
            }
            Inbound::Stopped(error) if is_blocked || self.is_backlog_confirmed => error.clone(),
            _ => return Ok(None),
        };
        Ok(Some(Output::Message(Message::Close(CloseReason::Failed(self.failure.insert(error).clone())))))
    }
}

fn build_error(cause: &str) -> Error {
    Error::InvalidInput(format!("{cause}; sync the peer with the cloud"))
}
