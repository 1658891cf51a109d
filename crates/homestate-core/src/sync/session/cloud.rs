//! What only a session with the cloud has: requests, their deadlines, and the handling of a restored cloud.

use std::collections::BTreeMap;

use super::{
    Event, Output,
    channel::{Channel, count_encoded_bytes},
};
use crate::{
    Position, Result,
    knowledge::EpochHistory,
    log::Replica,
    model,
    request::Request,
    restore::{self, Generation},
    sync::{
        SendDeadline,
        queued::Queued,
        send_deadline::{ReleaseWindow, split_submission},
        submission_age::SubmissionAges,
        uploader::MAX_BUFFERED_BYTES,
    },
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
    /// The id and the last fragment of a large submission whose first fragment has left. It can still be withdrawn.
    withheld_fragment: Option<(u64, Message)>,
    /// The cloud has not acknowledged a first fragment, so a submission would wait behind it on the link.
    is_fragment_in_flight: bool,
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
            Output::Exhausted => self.poll_request(channel),
            Output::Blocked if self.is_welcomed && channel.promote_overtaking_request(replica)? => {
                self.poll_request(channel)
            }
            output => Ok(output),
        }
    }

    fn poll_request(&mut self, channel: &mut Channel) -> Result<Output> {
        if let Some(Queued { message: Message::Request { id, .. }, .. }) = channel.queued_requests.front()
            && let Some(holder) = self.submission_ages.get_clock_reader(*id)
        {
            // A reading behind the backlog would be repeated.
            if channel.open_backlog_count > 0 && channel.has_unacknowledged_writes() {
                return Ok(Output::Blocked);
            }
            let request = self.submission_ages.poll_clock_request(channel.next_id + 1, holder, channel.now_ms);
            channel.next_id += u64::from(request.is_some());
            let id = channel.next_id;
            return Ok(request.map_or(Output::Blocked, |request| Output::Message(Message::Request { id, request })));
        }
        if let Some(output) = self.apply_send_deadline(channel)? {
            return Ok(output);
        }
        let queued = channel.queued_requests.pop_front();
        Ok(queued.map_or(Output::Exhausted, |queued| Output::Message(self.update_age(queued.message, channel.now_ms))))
    }

    fn update_age(&self, mut message: Message, now_ms: u64) -> Message {
        if let Message::Request { id, request: Request::Contract(request) } = &mut message {
            self.submission_ages.update_request(*id, request, now_ms);
        }
        message
    }

    /// Returns `None` if the first queued request may leave whole. A lookup replaces a withdrawn submission, because
    /// `Hello` may have announced a request.
    fn apply_send_deadline(&mut self, channel: &mut Channel) -> Result<Option<Output>> {
        let Some(Queued { message: message @ Message::Request { id, request }, .. }) = channel.queued_requests.front()
        else {
            return Ok(None);
        };
        let id = *id;
        self.withheld_fragment.take_if(|(withheld_id, _)| *withheld_id != id);
        let (Some(deadline), Request::Contract(model::Request::Submit { submission, .. })) =
            (self.send_deadlines.get(&id), request)
        else {
            self.withheld_fragment = None;
            return Ok(None);
        };
        let deadline_ms = deadline.get_pending_uptime_ms();
        // Before `Welcome`, the node may be unable to reach the gate.
        let is_link_busy =
            !self.is_welcomed || channel.count_unconfirmed_bytes(id) as u64 > self.release_window.get_max_bytes(id);
        if deadline_ms.is_some_and(|end_ms| self.is_fragment_in_flight || (is_link_busy && end_ms > channel.now_ms)) {
            // Later writes wait for this request, and not for the link.
            channel.upload_state.iter_mut().for_each(|upload_state| upload_state.is_upload_exhausted = true);
            return Ok(Some(Output::Blocked));
        }
        let last_fragment = self.withheld_fragment.take().map(|(_, fragment)| fragment);
        if last_fragment.is_none() {
            // What the link is known to carry in time needs no second round trip.
            let max_whole_bytes = self.release_window.get_max_bytes(id) + MAX_BUFFERED_BYTES as u64;
            let is_withheld = deadline_ms.is_some() && count_encoded_bytes(message) as u64 > max_whole_bytes;
            if is_withheld || deadline.release_submission() {
                self.release_window.record_release(id, channel.now_ms, channel.count_unconfirmed_bytes(id + 1) as u64);
            }
            if is_withheld {
                let [first, last] = split_submission(self.update_age(message.clone(), channel.now_ms))?;
                (self.withheld_fragment, self.is_fragment_in_flight) = (Some((id, last)), true);
                return Ok(Some(Output::Message(first)));
            }
        }
        if !deadline.release_submission() {
            let (request_id, content_hash) = (submission.request_id.clone(), submission.content_hash);
            let lookup = model::Request::FindSubmission { request_id, content_hash };
            channel.replace_queued_request(id, Request::Contract(lookup));
            self.send_deadlines.remove(&id);
            return Ok(None);
        }
        self.released_deadlines.extend(self.send_deadlines.remove(&id));
        channel.queued_requests.pop_front_if(|_| last_fragment.is_some());
        Ok(last_fragment.map(Output::Message))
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
            Message::Diverged { head, epochs, .. } => {
                (self.withheld_fragment, self.is_fragment_in_flight) = (None, false);
                rewind_replica(channel, replica, head, &epochs)?;
            }
            Message::Staged(staged) if channel.get_upload_state().awaits_report_progress => {
                channel.resume_leaf_report(&staged)
            }
            Message::FragmentsReceived { .. } => self.is_fragment_in_flight = false,
            Message::OutOfBandLedgers(ledgers) => replica.add_out_of_band_ledgers(ledgers),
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
