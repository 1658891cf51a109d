//! Sends one receiver the part of the log that it lacks.
//!
//! A prefix of a compacted log is not causally closed. From behind the compaction horizon the
//! chunks are therefore marked for staging, and the catch-up ends with the live positions.

use super::chunk_builder::{LiveFilter, Selection, build_content};
use crate::{
    DeviceId, Position, Result, Version,
    knowledge::VersionVector,
    log::LogSource,
    wire::{CatchUpEnd, Hello, LogChunk, Message, encode_positions},
};

const MAX_CHUNK_BYTES: usize = 256 << 10;

#[derive(Debug)]
struct Staging {
    /// The receiver's visible cursor.
    visible_position: Position,
    live_filter: Option<LiveFilter>,
}

#[derive(Debug)]
pub struct LogSender {
    /// The receiver has, or has been sent, the log through this position.
    sent_position: Position,
    /// Writes that the receiver is known to hold, whether or not it has their positions.
    held: VersionVector,
    staging: Option<Box<Staging>>,
    /// The head when the session began. A chunk ends there, so later writes do not delay the catch-up.
    initial_head: Position,
}

impl LogSender {
    /// Starts at the cursor of `hello`, or resumes its staged catch-up if `log` can finish it.
    pub fn new(log: &mut (impl LogSource + ?Sized), hello: &Hello) -> Result<Self> {
        let sent_position = hello.knowledge.cursor.position;
        let mut sender = Self {
            sent_position,
            held: hello.knowledge.unpositioned.clone(),
            staging: None,
            initial_head: log.get_head()?.position,
        };
        if let Some(staged) = hello.staged
            && log.contains_cursor(staged.required_head)?
            && log.contains_cursor(staged.through)?
        {
            sender.start_staging();
            sender.sent_position = staged.through.position;
        }
        Ok(sender)
    }

    pub fn get_sent_position(&self) -> Position {
        self.sent_position
    }

    /// Reports whether the receiver has been sent what makes the log at the session's start visible.
    pub fn is_caught_up(&self) -> bool {
        self.sent_position >= self.initial_head && self.staging.is_none()
    }

    pub fn add_held(&mut self, versions: impl IntoIterator<Item = Version>) {
        self.held.extend(versions);
    }

    /// Records that the receiver shows the log through `position`.
    pub fn advance(&mut self, position: Position) {
        if position >= self.sent_position {
            (self.sent_position, self.staging) = (position, None);
        }
    }

    /// Sends the rest of the log as a staged catch-up.
    pub fn start_staging(&mut self) {
        let visible_position = self.sent_position;
        self.staging.get_or_insert_with(|| Box::new(Staging { visible_position, live_filter: None }));
    }

    /// Sends the rest of the log as a staged catch-up without the writes that are superseded now.
    pub fn omit_superseded(&mut self, log: &mut (impl LogSource + ?Sized)) -> Result<()> {
        self.start_staging();
        if let Some(staging) = &mut self.staging {
            let head = log.get_head()?.position;
            staging.live_filter = Some(LiveFilter { head, positions: log.get_live_positions()? });
        }
        Ok(())
    }

    /// Returns the next `Log` or `CatchUpEnd`, or `None` if the receiver has been sent everything.
    pub fn poll_message(&mut self, log: &mut (impl LogSource + ?Sized)) -> Result<Option<Message>> {
        let head = log.get_head()?;
        if self.sent_position >= head.position {
            let Some(staging) = self.staging.take() else { return Ok(None) };
            let mut actors = log.get_actor_changes(staging.visible_position)?;
            actors.retain(|entry| entry.device != DeviceId::PRIVATE);
            let live_positions = encode_positions(&log.get_live_positions()?);
            return Ok(Some(Message::CatchUpEnd(CatchUpEnd { head, live_positions, actors })));
        }
        let after = self.sent_position;
        if after < log.get_compaction_horizon()? {
            self.start_staging();
        }
        let mut stored_records = log.read_records(after, MAX_CHUNK_BYTES)?;
        if let Some(index) = stored_records.iter().position(|record| record.positions.get_last() == self.initial_head) {
            stored_records.truncate(index + 1);
        }
        let through = stored_records.last().map_or(head.position, |record| record.positions.get_last());
        let live_filter = self.staging.as_ref().and_then(|staging| staging.live_filter.as_ref());
        let (records, assignments) =
            build_content(stored_records, &Selection { after, held: &self.held, live_filter })?;
        let epochs = log.get_epochs()?;
        self.sent_position = through;
        Ok(Some(Message::Log(LogChunk {
            after: epochs.get_cursor(after),
            through: epochs.get_cursor(through),
            required_head: self.staging.is_some().then_some(head),
            epochs: epochs.get_range(after, through).to_vec(),
            records,
            assignments,
        })))
    }
}
