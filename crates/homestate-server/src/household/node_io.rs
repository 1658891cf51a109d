//! A host's I/O on a running node.

use std::{
    sync::Arc,
    task::{Context, Poll, Waker},
};

use homestate_core::{
    DeviceId, Error, HouseholdId, erasure,
    escrow::Directive,
    log::HouseholdLog,
    record::Append,
    request::Response,
    restore::ArchiveProgress,
    wire::{CloseReason, Message},
};
use tokio::sync::oneshot;

use super::host::{Ending, HostIo, Limits, OutputBuffer};
use crate::{Node, NodeResult, admission::Charge, budgeted_frames::is_overload_error, connection::Connection};

/// A session that exceeds the household's rate stays open this long, to get the answers to its admitted requests.
/// Without them the next session would start with the same requests.
const OVERLOAD_CLOSE_DELAY: std::time::Duration = std::time::Duration::from_secs(1);

pub(super) type Caller = oneshot::Sender<NodeResult<Response>>;

pub(super) struct NodeIo<'a> {
    pub node: &'a Arc<Node>,
    pub household: HouseholdId,
    /// Wakes the household's task.
    pub waker: &'a Waker,
}

impl OutputBuffer for Box<Connection> {
    fn get_queued_bytes(&self) -> usize {
        self.framed.get_queued_bytes()
    }

    fn get_resident_bytes(&self) -> usize {
        self.framed.get_resident_output_bytes()
    }

    fn spool_output(&mut self) {
        self.framed.spool_output();
    }

    fn is_flushed(&self) -> bool {
        self.framed.is_flushed()
    }
}

impl NodeIo<'_> {
    fn check_eviction(&self, connection: &mut Connection) -> Result<(), Ending> {
        match connection.poll_eviction(&mut Context::from_waker(self.waker)) {
            Poll::Ready(()) => Err(Ending::Close(self.node.admission.draw_eviction_reason())),
            Poll::Pending => Ok(()),
        }
    }
}

fn convert_error(error: homestate_net::Error) -> Ending {
    use homestate_net::Error::{FrameTooLarge, MalformedFrame};
    match error {
        FrameTooLarge { .. } | MalformedFrame(_) => {
            Ending::Close(CloseReason::Failed(Error::Malformed(error.to_string())))
        }
        _ => Ending::Reset,
    }
}

impl HostIo for NodeIo<'_> {
    type Connection = Box<Connection>;
    type Caller = Caller;
    type Charge = Charge;

    fn get_limits(&self) -> &Limits {
        &Limits::PRODUCTION
    }

    fn is_clock_unconfirmed(&self) -> bool {
        self.node.consensus.may_cluster_time_be_behind()
    }

    fn get_shard_time_ms(&self) -> NodeResult<i64> {
        self.node.get_time_ms(self.household.shard)
    }

    fn get_directive(&self) -> Option<Directive> {
        self.node.settings.get_directive()
    }

    fn get_archive_progress(&self) -> ArchiveProgress {
        self.node.get_archive_progress(self.household)
    }

    fn get_store_idle_timeout_ms(&self) -> u64 {
        self.node.get_store_idle_timeout_ms()
    }

    fn get_disk_allowance(&self) -> Option<u64> {
        if self.node.disk_reserve.lacks_inodes() && self.node.storage.get_household(self.household).is_none() {
            return Some(0);
        }
        self.node.disk_reserve.get_household_allowance(self.household)
    }

    fn get_erasure_allowance(&self) -> Option<u64> {
        self.node.disk_reserve.get_erasure_allowance(self.household)
    }

    fn has_log(&self) -> bool {
        self.node.storage.get_household(self.household).is_some()
    }

    fn with_log<T>(&self, operation: impl FnOnce(&mut dyn HouseholdLog) -> homestate_core::Result<T>) -> NodeResult<T> {
        self.node.with_log(self.household, operation)
    }

    fn observe_append(&self, append: &Append) {
        let count_bytes = || append.records.iter().map(|record| record.batch.get_encoded_bytes()).sum();
        // An erasure has its own allowance, and frees what it adds.
        if !self.node.disk_reserve.is_paced_erasure_step(append) {
            self.node.disk_reserve.record_growth(self.household, count_bytes);
        }
        self.node.record_proposal_time(self.household, append);
        crate::outbox::observe_append(self.node, self.household, append);
    }

    fn receive_message(&self, connection: &mut Box<Connection>) -> Result<Option<(Message, usize)>, Ending> {
        self.check_eviction(connection)?;
        if let Some(timer) = &mut connection.overload_timer {
            let is_over = timer.as_mut().poll(&mut Context::from_waker(self.waker)).is_ready();
            return if is_over { Err(Ending::Close(self.node.refuse_for_overload())) } else { Ok(None) };
        }
        let Poll::Ready(frame) = connection.poll_receive_frame(&mut Context::from_waker(self.waker)) else {
            return Ok(None);
        };
        let frame = frame.and_then(|frame| connection.framed.load_frame(frame)).map_err(|error| match error {
            error if is_overload_error(&error) => Ending::Close(self.node.refuse_for_overload()),
            error => convert_error(error),
        })?;
        self.node.metrics.received_bytes.inc_by(frame.len() as u64);
        let message = homestate_net::decode_frame(&frame).map_err(convert_error)?;
        if matches!(message, Message::Hello { .. } | Message::Request { .. })
            && !self.node.admit_request(self.household, crate::rate_limit::RequestSource::Devices)
        {
            if matches!(message, Message::Hello { .. }) {
                return Err(Ending::Close(self.node.refuse_for_overload()));
            }
            connection.overload_timer = Some(Box::pin(tokio::time::sleep(OVERLOAD_CLOSE_DELAY)));
            return self.receive_message(connection);
        }
        Ok(Some((message, frame.len())))
    }

    fn queue_message(&self, connection: &mut Box<Connection>, mut message: Message) -> Result<(), Ending> {
        if let Message::Response { result, .. } = &mut message {
            if let Ok(Response::Erasure(erasure::Response::Files { horizon, remainder })) = result {
                *remainder = self.node.poll_erased_files(self.household, *horizon);
            }
            result.iter().for_each(|response| self.node.metrics.count_response(response));
            if self.node.is_reply_dropped() {
                return Err(Ending::Reset);
            }
        }
        if !matches!(message, Message::Heartbeat) {
            connection.record_activity();
        }
        let previous_bytes = connection.get_resident_bytes();
        connection.framed.queue(&message).map_err(convert_error)?;
        self.node.metrics.sent_bytes.inc_by((connection.get_resident_bytes() - previous_bytes) as u64);
        Ok(())
    }

    fn flush_output(&self, connection: &mut Box<Connection>) -> Result<(), Ending> {
        match connection.framed.poll_flush(&mut Context::from_waker(self.waker)) {
            Poll::Ready(result) => result.map_err(convert_error),
            Poll::Pending => self.check_eviction(connection),
        }
    }

    fn end_session(&self, device: DeviceId, connection: Box<Connection>, ending: Ending) {
        match ending {
            Ending::Reset => {}
            Ending::Abort => {
                tracing::debug!(household = %self.household, %device, "closing a session whose device does not answer");
                self.node.metrics.dead_sessions.inc();
                connection.abort();
            }
            Ending::Restart => crate::forward::restart_session(self.node.clone(), connection),
            Ending::Close(reason) => {
                tracing::debug!(household = %self.household, %device, %reason, "closing a session");
                self.node.executor.spawn(connection.close(Some(reason))).detach();
            }
        }
    }

    fn answer_call(&self, caller: Caller, result: NodeResult<Response>) {
        result.iter().for_each(|response| self.node.metrics.count_response(response));
        let _ = caller.send(result);
    }

    fn charge_upload(&self, byte_count: usize) -> Charge {
        self.node.admission.charge_upload(byte_count)
    }

    fn is_upload_blocked(&self, connection: &mut Box<Connection>) -> bool {
        !self.node.admission.has_upload_room()
            && self.exceeds_frame_length(connection, self.get_limits().max_live_bytes)
    }

    fn is_memory_scarce(&self) -> bool {
        self.node.admission.is_memory_scarce()
    }

    fn exceeds_frame_length(&self, connection: &mut Box<Connection>, max_bytes: usize) -> bool {
        let length = connection.framed.poll_frame_length(&mut Context::from_waker(self.waker));
        matches!(length, Poll::Ready(Ok(byte_count)) if byte_count > max_bytes)
            && self.check_eviction(connection).is_ok()
    }

    fn check_overload(&self, connection: &Box<Connection>, upload_bytes: usize) -> Option<CloseReason> {
        self.node
            .admission
            .is_overloaded(upload_bytes + connection.framed.get_charged_bytes())
            .then(|| self.node.refuse_for_overload())
    }

    fn has_permit_waiters(&self) -> bool {
        self.node.admission.get_waiter_count() > 0
    }
}
