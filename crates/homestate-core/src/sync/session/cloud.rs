//! What only a session with the cloud has: requests, their deadlines, and the handling of a restored cloud.

use std::collections::BTreeMap;

use super::{Event, Output, channel::Channel};
use crate::{
    Position, Result,
    knowledge::EpochHistory,
    log::Replica,
    model,
    request::Request,
    restore::{self, Generation},
    sync::{SendDeadline, queued::Queued, send_deadline::ReleaseWindow, submission_age::SubmissionAges},
    wire::{Message, Welcome},
};

#[derive(Debug, Default)]
pub(super) struct CloudSession {
    /// Present once the cloud has answered `Hello`.
    generation: Option<Generation>,
    is_welcomed: bool,
    pub submission_ages: SubmissionAges,
    /// By the id of each queued submission that has one.
    pub send_deadlines: BTreeMap<u64, SendDeadline>,
    release_window: ReleaseWindow,
    /// See [`super::Session::take_released_deadlines`].
    pub released_deadlines: Vec<SendDeadline>,
}

impl CloudSession {
    pub fn is_fenced(&mut self, replica: &mut (impl Replica + ?Sized), message: &Message) -> Result<bool> {
        match message {
            Message::Welcome(Welcome { generation, .. }) | Message::Diverged { generation, .. } => {
                self.generation = Some(*generation);
            }
            Message::Response { .. }
            | Message::Seen(_)
            | Message::BacklogConfirmed { .. }
            | Message::Pong { .. }
            | Message::OutOfBandLedgers(_) => {}
            _ => return Ok(false),
        }
        let Some(generation) = self.generation else { return Ok(false) };
        Ok(restore::get_restore_id(replica)?.generation > generation)
    }

    pub fn poll_message(&mut self, channel: &mut Channel, replica: &mut (impl Replica + ?Sized)) -> Result<Output> {
        if channel.is_transfer_slow && !channel.get_upload_state().uploader.is_welcomed() {
            return Ok(Output::Blocked);
        }
        // The queued requests share one wait for the link. During a steady upload each would otherwise need its own.
        if !self.send_deadlines.is_empty()
            && channel.queued_requests.front().is_some_and(|queued| !queued.has_preceding_writes())
        {
            let pending = replica.get_knowledge()?.unpositioned;
            channel.queued_requests.iter_mut().for_each(|queued| queued.init_preceding_writes(&pending));
        }
        match channel.poll_upload(replica)? {
            Output::Exhausted => Ok(self.poll_request(channel)),
            output => Ok(output),
        }
    }

    fn poll_request(&mut self, channel: &mut Channel) -> Output {
        if let Some(Queued { message: Message::Request { id, .. }, .. }) = channel.queued_requests.front()
            && let Some(holder) = self.submission_ages.get_clock_reader(*id)
        {
            // A reading behind the backlog would be repeated.
            if channel.open_backlog_count > 0 && channel.has_unacknowledged_writes() {
                return Output::Blocked;
            }
            let request = self.submission_ages.poll_clock_request(channel.next_id + 1, holder, channel.now_ms);
            channel.next_id += u64::from(request.is_some());
            return request
                .map_or(Output::Blocked, |request| Output::Message(Message::Request { id: channel.next_id, request }));
        }
        if !self.apply_send_deadline(channel) {
            return Output::Blocked;
        }
        let Some(Queued { mut message, .. }) = channel.queued_requests.pop_front() else { return Output::Exhausted };
        if let Message::Request { id, request: Request::Contract(request) } = &mut message {
            self.submission_ages.update_request(*id, request, channel.now_ms);
        }
        Output::Message(message)
    }

    /// Returns whether the first queued request may leave. A lookup replaces a withdrawn submission, because `Hello` may
    /// have announced a request.
    fn apply_send_deadline(&mut self, channel: &mut Channel) -> bool {
        let Some(Queued { message: Message::Request { id, request }, .. }) = channel.queued_requests.front() else {
            return true;
        };
        let (Some(deadline), Request::Contract(model::Request::Submit { submission, .. })) =
            (self.send_deadlines.get(id), request)
        else {
            return true;
        };
        // Before `Welcome`, the node may be unable to reach the gate.
        if deadline.get_pending_uptime_ms() > Some(channel.now_ms)
            && (!self.is_welcomed
                || channel.count_unconfirmed_bytes(*id) as u64 > self.release_window.get_max_bytes(*id))
        {
            // Later writes wait for this request, and not for the link.
            channel.upload_state.iter_mut().for_each(|upload_state| upload_state.is_upload_exhausted = true);
            return false;
        }
        if deadline.release_submission() {
            self.released_deadlines.extend(self.send_deadlines.remove(id));
            self.release_window.record_release(*id, channel.now_ms, channel.count_unconfirmed_bytes(id + 1) as u64);
        } else {
            let (request_id, content_hash) = (submission.request_id.clone(), submission.content_hash);
            let lookup = model::Request::FindSubmission { request_id, content_hash };
            let id = *id;
            channel.replace_queued_request(id, Request::Contract(lookup));
            self.send_deadlines.remove(&id);
        }
        true
    }

    pub fn receive(
        &mut self,
        channel: &mut Channel,
        replica: &mut (impl Replica + ?Sized),
        message: Message,
    ) -> Result<()> {
        match message {
            Message::Welcome(Welcome { partial, .. }) => {
                self.is_welcomed = true;
                channel.remote_partial.accept_description(partial);
                channel.is_transfer_slow |= partial.is_some();
                channel.receive(replica, message)?;
            }
            Message::Diverged { head, epochs, .. } => rewind_replica(channel, replica, head, &epochs)?,
            Message::OutOfBandLedgers(ledgers) => replica.add_out_of_band_ledgers(ledgers),
            Message::AwaitingArchive => {}
            Message::Response { id, result } => {
                channel.unanswered.remove(&id);
                self.release_window.record_response(id, channel.now_ms, channel.config.round_trip_ms, channel.next_id);
                self.submission_ages.record_response(id, &result, channel.now_ms);
                channel.events.push_back(Event::Response { id, result });
            }
            // The authority asks only whether the device responds.
            Message::Ping { id } => channel.control_messages.push_back(Message::Pong { id, head: 0 }),
            Message::LeaderHint { address } => channel.events.push_back(Event::LeaderHint { address }),
            message => drop(channel.receive(replica, message)?),
        }
        Ok(())
    }
}

/// Moves the replica back to the log that it shares with a restored cloud, and starts the session again.
fn rewind_replica(
    channel: &mut Channel,
    replica: &mut (impl Replica + ?Sized),
    head: Position,
    epochs: &EpochHistory,
) -> Result<()> {
    let limit = head.min(replica.get_head()?.position);
    let fork = replica.get_epochs()?.find_fork(epochs, limit);
    replica.rewind(fork)?;
    channel.events.push_back(Event::Rewound { fork });
    channel.queued_requests = channel.unanswered.values().cloned().map(Queued::new).collect();
    channel.upload_state = None;
    Ok(())
}
