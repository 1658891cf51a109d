//! Orders a household's transfers: live pushes at once, and bulk uploads and downloads one permit at a time.

use super::{
    Class, Ending, Host, HostIo, Limits, OutputBuffer, PermitRequest, keepalive::send_keepalive, session::Session,
};
use crate::NodeResult;

impl<Connection: OutputBuffer, Caller, Charge> Host<Connection, Caller, Charge> {
    /// Flushes every session, and continues the downloads that need no permit. Returns whether
    /// such a download may have more.
    pub(super) fn send_live_output(
        &mut self,
        io: &impl HostIo<Connection = Connection, Charge = Charge>,
    ) -> NodeResult<bool> {
        let (limits, mut has_more) = (io.get_limits(), false);
        for index in 0..self.sessions.len() {
            // Its permit would be granted at once, and the download would only take a write and a packet of its own.
            if self.sessions[index].has_short_catch_up(limits, &self.authority, self.head)
                && !io.has_permit_waiters()
                && self.has_output_room(limits)
            {
                io.with_log(|log| self.sessions[index].queue_log(io, &mut self.authority, log))?;
            }
            self.sessions[index].flush_output(io);
        }
        for index in 0..self.sessions.len() {
            if self.sessions[index].has_live_push(limits, &self.authority, self.head) && self.make_output_room(limits) {
                let session = &mut self.sessions[index];
                io.with_log(|log| session.queue_log(io, &mut self.authority, log))?;
                has_more |= session.flush_output(io) && session.is_log_pending;
            }
        }
        self.make_output_room(limits);
        Ok(has_more)
    }

    pub(super) fn count_output_bytes(&self) -> usize {
        self.sessions.iter().map(|session| session.connection.get_resident_bytes()).sum()
    }

    fn has_output_room(&self, limits: &Limits) -> bool {
        self.count_output_bytes() < limits.max_household_output_bytes
    }

    /// Spools the output that slow devices have not taken, if it fills the household's limit. Returns whether there is room.
    fn make_output_room(&mut self, limits: &Limits) -> bool {
        if self.has_output_room(limits) {
            return true;
        }
        let connections = self.sessions.iter_mut().map(|session| &mut session.connection);
        connections
            .filter(|output| output.get_resident_bytes() > limits.max_live_bytes)
            .for_each(OutputBuffer::spool_output);
        self.has_output_room(limits)
    }

    fn get_bulk_class(&self, limits: &Limits, session: &Session<Connection, Charge>) -> Option<Class> {
        let upload = (session.has_upload() && !self.is_round_in_flight()).then_some(Class::Upload);
        upload.or_else(|| {
            session.get_download_class(limits, &self.authority, self.head).filter(|_| self.has_output_room(limits))
        })
    }

    /// Requests a permit if a session has bulk work. Refuses new sessions under overload.
    pub(super) fn request_permit(
        &mut self,
        io: &impl HostIo<Connection = Connection>,
        now_ms: u64,
    ) -> Option<PermitRequest> {
        if self.keepalive_start_ms.is_some() {
            return None;
        }
        let mut best_class = None;
        for index in 0..self.sessions.len() {
            let Some(class) = self.get_bulk_class(io.get_limits(), &self.sessions[index]) else { continue };
            let session = &mut self.sessions[index];
            if let Some(reason) = session.check_overload(io) {
                session.ending = Some(Ending::Close(reason));
            } else {
                session.is_admitted = true;
                best_class = Some(best_class.map_or(class, |best| class.min(best)));
            }
        }
        let request =
            PermitRequest { class: best_class?, keepalive_ms: now_ms + io.get_limits().first_keepalive_delay_ms };
        self.keepalive_start_ms = Some(request.keepalive_ms);
        Some(request)
    }

    /// Refuses the new sessions whose upload has no room, and keeps the others waiting. Returns when to read again.
    pub(super) fn postpone_blocked_uploads(
        &mut self,
        io: &impl HostIo<Connection = Connection, Charge = Charge>,
        now_ms: u64,
    ) -> Option<u64> {
        let mut retry_ms = None;
        for session in self.sessions.iter_mut().filter(|session| session.is_upload_blocked) {
            if let Some(reason) = session.check_overload(io) {
                session.ending = Some(Ending::Close(reason));
            } else {
                send_keepalive(io, session, now_ms, now_ms);
                retry_ms = Some(now_ms + io.get_limits().upload_retry_interval_ms);
            }
        }
        retry_ms
    }

    /// Admits one upload or sends one part of a download. The session then goes last, so sessions take turns.
    pub(super) fn run_bulk_step(
        &mut self,
        io: &impl HostIo<Connection = Connection, Charge = Charge>,
    ) -> NodeResult<()> {
        assert!(self.keepalive_start_ms.take().is_some(), "household {} requested no permit", self.household);
        while let Some((class, index)) = self.select_bulk_session(io.get_limits()) {
            self.sessions[index..].rotate_left(1);
            let session = self.sessions.last_mut().expect("the index is valid");
            if class == Class::Upload {
                session.admit_upload(&mut self.authority);
                session.read_messages(io, &mut self.authority, true);
                break;
            }
            let max_bytes = io.get_limits().max_download_step_bytes;
            io.with_log(|log| session.queue_chunks(io, &mut self.authority, log, max_bytes))?;
            // Each round makes a download with a full window due again, so it must not use up the permit.
            if session.is_log_pending || !session.connection.is_flushed() {
                session.flush_output(io);
                break;
            }
        }
        Ok(())
    }

    /// An upload whose permit arrives during a round is admitted too: gate traffic cannot starve it.
    fn select_bulk_session(&self, limits: &Limits) -> Option<(Class, usize)> {
        let classes = self.sessions.iter().enumerate().filter_map(|(index, session)| {
            let class = if session.has_upload() { Class::Upload } else { self.get_bulk_class(limits, session)? };
            Some((class, index))
        });
        classes.min()
    }
}
