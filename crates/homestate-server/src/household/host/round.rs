//! Starts the authority's rounds, and delivers their replies.

use homestate_authority::Round;
use homestate_consensus::Priority;
use homestate_core::{events::derive_events, wire::Message};

use super::{Host, HostIo, OutputBuffer, Proposal, RoundState, Step, session::Session};
use crate::{NodeError, NodeResult, state_machine::Entry};

impl<Connection: OutputBuffer, Caller, Charge> Host<Connection, Caller, Charge> {
    /// Starts a round if none is in flight and the authority has work.
    pub(super) fn start_round(
        &mut self,
        io: &impl HostIo<Connection = Connection, Caller = Caller, Charge = Charge>,
        now_ms: u64,
        step: &mut Step,
    ) -> NodeResult<()> {
        self.release_batch_end_ms.take_if(|end_ms| *end_ms <= now_ms);
        if self.is_round_in_flight()
            || (self.release_batch_end_ms.is_some() && self.authority.has_only_system_uploads())
        {
            return Ok(());
        }
        self.authority.set_clock_unconfirmed(io.is_clock_unconfirmed());
        let shard_time_ms = io.get_shard_time_ms()?;
        self.authority.set_archive_progress(io.get_archive_progress());
        self.authority.set_store_idle_timeout_ms(io.get_store_idle_timeout_ms());
        self.authority.set_summary_age_ms(io.get_limits().summary_age_ms);
        self.authority.set_max_round_bytes(io.get_limits().max_round_bytes);
        self.authority.set_disk_allowance(io.get_disk_allowance());
        self.authority.set_erasure_allowance(io.get_erasure_allowance());
        if !self.authority.has_work(shard_time_ms) {
            self.schedule_deadline(io.get_limits().max_deadline_wait_ms, now_ms, shard_time_ms);
            return Ok(());
        }
        let is_deferrable = self.authority.is_input_deferrable();
        let (round, events) = io.with_log(|log| match self.authority.prepare_round(log, shard_time_ms)? {
            Some(Round::Append(append)) => {
                let known_values = self.authority.take_uploaded_system_values();
                derive_events(log, &append, &known_values).map(|events| (Some(Round::Append(append)), events))
            }
            round => Ok((round, Vec::new())),
        })?;
        self.sessions.iter_mut().for_each(|session| session.release_inbox(&self.authority));
        step.has_more |= round.is_none();
        let (proposal, charge) = match round {
            None => return self.queue_replies(io, false),
            Some(Round::Barrier) => (Proposal::ReadBarrier { is_deferrable }, None),
            Some(Round::Append(append)) => {
                io.observe_append(&append);
                let household = self.household;
                let data = match events.is_empty() {
                    true => Entry::Append { household, append }.encode(),
                    false => Entry::AppendWithEvents { household, append, events, time_ms: shard_time_ms }.encode(),
                };
                let charge = (data.len() > io.get_limits().max_live_bytes).then(|| io.charge_upload(data.len()));
                let priority = match charge {
                    Some(_) => Priority::Bulk,
                    None if is_deferrable => Priority::Deferrable,
                    None => Priority::Interactive,
                };
                (Proposal::Entry { data, priority }, charge)
            }
        };
        // The next upload is read during a bulk round. Other input is read at the round's end at the latest.
        step.has_more |= charge.is_some();
        let is_deferrable = is_deferrable && charge.is_none();
        (step.proposal, self.round) = (Some(proposal), RoundState::InFlight { is_deferrable, _charge: charge });
        Ok(())
    }

    /// Returns true once for a deferrable round behind which urgent input waits.
    pub(super) fn expedite_round(&mut self) -> bool {
        let RoundState::InFlight { is_deferrable: is_deferrable @ true, .. } = &mut self.round else { return false };
        *is_deferrable = !self.authority.has_urgent_input() && !self.sessions.iter().any(Session::has_upload);
        !*is_deferrable
    }

    /// Converts the authority's deadline to monotonic time, unless that was done and is still ahead.
    fn schedule_deadline(&mut self, max_wait_ms: u64, now_ms: u64, shard_time_ms: i64) {
        let deadline_ms = self.authority.get_deadline_ms();
        let scheduled =
            self.deadline.filter(|(scheduled_ms, wake_ms)| Some(*scheduled_ms) == deadline_ms && *wake_ms > now_ms);
        self.deadline = scheduled.or_else(|| {
            let wait_ms = deadline_ms?.saturating_sub(shard_time_ms).max(1) as u64;
            Some((deadline_ms?, now_ms + wait_ms.min(max_wait_ms)))
        });
    }

    pub(super) fn finish_round(
        &mut self,
        io: &impl HostIo<Connection = Connection, Caller = Caller>,
        result: homestate_consensus::Result<()>,
    ) -> NodeResult<()> {
        assert!(self.is_round_in_flight(), "household {} got {result:?} with no round in flight", self.household);
        result.map_err(NodeError::from_unavailable)?;
        self.round = RoundState::Idle;
        self.queue_replies(io, true)
    }

    /// Queues the authority's replies, after finishing its round if one `has_committed`.
    fn queue_replies(
        &mut self,
        io: &impl HostIo<Connection = Connection, Caller = Caller>,
        has_committed: bool,
    ) -> NodeResult<()> {
        let (limits, mut output_bytes) = (io.get_limits(), self.count_output_bytes());
        io.with_log(|log| {
            if has_committed {
                self.authority.finish_round(log)?;
            }
            self.head = log.get_head()?.position;
            for session in &mut self.sessions {
                // A push that follows a reply shares its write to the socket.
                session.is_log_pending = true;
                let has_live_push = session.has_live_push(limits, &self.authority, self.head);
                while let Some(reply) = self.authority.poll_reply(session.id) {
                    session.queue_message(io, reply);
                }
                if has_live_push && output_bytes < limits.max_household_output_bytes {
                    session.queue_log(io, &mut self.authority, log)?;
                    output_bytes += session.connection.get_resident_bytes();
                }
            }
            Ok(())
        })?;
        for call in std::mem::take(&mut self.calls) {
            let result = match self.authority.poll_reply(call.id) {
                None => {
                    self.calls.push(call);
                    continue;
                }
                Some(Message::Response { result, .. }) => result.map_err(NodeError::from),
                Some(other) => Err(NodeError::from_unavailable(format!("the authority answered {other:?}"))),
            };
            self.authority.close_session(call.id);
            if let Some(caller) = call.caller {
                io.answer_call(caller, result);
            }
        }
        Ok(())
    }
}
