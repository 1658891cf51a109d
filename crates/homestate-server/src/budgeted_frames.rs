//! The frames of a session's connection, with every large buffer counted against `admission.max_bulk_bytes`.
//!
//! A buffer that waits for the other side, which may take minutes on a slow link, stays in memory only within the share of
//! [`Charge::try_resize`]. Otherwise it goes to the [`Spool`]. So slow links neither exceed the limit nor use it up.

#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    future::poll_fn,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use homestate_core::{
    limits::MAX_MESSAGE_BYTES,
    wire::{Message, resumption::build_range_preview},
};
use homestate_net::{Error, Framed, Previewer, Result};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::poll_write_buf;

use crate::{
    admission::{Admission, Charge},
    household::host::Limits,
    spool::{BLOCK_BYTES, Extent, Spool},
};

/// The authority stores each preview in the log, so a spooled frame yields only this much at a time until its stream ends.
const MAX_SPOOLED_PREVIEW_BYTES: usize = 12 << 10;
/// A shorter frame often arrives in one read, and then needs no reservation.
const MIN_EARLY_CHARGE_BYTES: usize = 128 << 10;
/// Covers the fields of a message that a preview depends on.
const FRAME_START_BYTES: usize = 64;

/// Returns `byte_count`, or 0 if it is too small to count against the node's limit.
fn count_bulk_bytes(byte_count: usize) -> usize {
    if byte_count > Limits::PRODUCTION.max_live_bytes { byte_count } else { 0 }
}

/// Reports whether a connection has failed because neither the memory nor the spool had room for its frame.
pub(crate) fn is_overload_error(error: &Error) -> bool {
    matches!(error, Error::Io(error) if error.kind() == io::ErrorKind::OutOfMemory)
}

fn convert_spool_error(error: io::Error) -> Error {
    tracing::warn!(%error, "closing a connection whose frame is in the spool");
    io::Error::new(io::ErrorKind::OutOfMemory, error).into()
}

/// The body of a frame.
pub(crate) enum Frame {
    Resident(Bytes),
    Spooled(Extent),
}

/// A frame that is arriving.
struct SpooledInput {
    body: Extent,
    body_start: Vec<u8>,
    previewer: Option<Previewer>,
}

/// Output that is sent in the order of the fields.
struct SpooledOutput {
    resident: Bytes,
    extent: Extent,
    /// How much of `extent` has been moved to `resident`.
    read_bytes: usize,
}

pub(crate) struct BudgetedFrames<S> {
    framed: Framed<S>,
    spool: Arc<Spool>,
    /// Of `input_bytes` and `output_bytes`.
    charge: Charge,
    /// What `framed` has buffered, or the whole length of the large frame that it is receiving.
    input_bytes: usize,
    /// The most that `framed` has held since it was flushed. A payload is freed only with its last byte.
    output_bytes: usize,
    spooled_input: Option<Box<SpooledInput>>,
    /// Precedes the output of `framed`.
    spooled_output: VecDeque<SpooledOutput>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> BudgetedFrames<S> {
    pub fn new(framed: Framed<S>, admission: &Arc<Admission>, spool: Arc<Spool>) -> Self {
        let (charge, spooled_output) = (admission.charge_bytes(0), VecDeque::new());
        Self { framed, spool, charge, input_bytes: 0, output_bytes: 0, spooled_input: None, spooled_output }
    }

    pub fn into_stream(self) -> S {
        self.framed.into_parts().0
    }

    pub fn get_received_bytes(&self) -> u64 {
        self.framed.received_bytes()
    }

    pub fn get_charged_bytes(&self) -> usize {
        self.input_bytes + self.output_bytes
    }

    /// See [`Framed::poll_frame_length`].
    pub fn poll_frame_length(&mut self, context: &mut Context<'_>) -> Poll<Result<usize>> {
        match &self.spooled_input {
            Some(input) => Poll::Ready(Ok(input.body.get_capacity())),
            None => self.framed.poll_frame_length(context),
        }
    }

    pub fn poll_receive_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Frame>> {
        // A long frame that has no room then never gets a buffer, which the allocator would keep.
        if self.charge.get_admission().is_memory_scarce()
            && self.spooled_input.is_none()
            && (MIN_EARLY_CHARGE_BYTES..=MAX_MESSAGE_BYTES).contains(&ready!(self.framed.poll_frame_length(context))?)
        {
            self.charge_input()?;
        }
        if self.spooled_input.is_some() {
            return self.poll_spooled_frame(context);
        }
        let result = self.framed.poll_receive_frame(context)?;
        self.charge_input()?;
        result.map(|body| Ok(Frame::Resident(body)))
    }

    pub fn load_frame(&self, frame: Frame) -> Result<Bytes> {
        match frame {
            Frame::Resident(body) => Ok(body),
            Frame::Spooled(body) => self.load_range(&body, 0..body.get_length()),
        }
    }

    fn load_range(&self, extent: &Extent, range: std::ops::Range<usize>) -> Result<Bytes> {
        // Other threads read no large frame while these bytes fill the limit.
        let _charge = self.charge.get_admission().charge_upload(count_bulk_bytes(range.len()));
        extent.read_range(range).map_err(convert_spool_error)
    }

    /// Reserves the whole length of a large incomplete frame, so that it can always finish, or else spools it.
    fn charge_input(&mut self) -> Result<()> {
        let (buffered_bytes, missing_bytes) = (self.framed.get_buffered_bytes(), self.framed.get_missing_bytes());
        let mut byte_count = count_bulk_bytes(buffered_bytes + missing_bytes);
        if missing_bytes > 0 && byte_count > self.input_bytes && !self.charge.try_resize(byte_count + self.output_bytes)
        {
            if self.spool_input() {
                byte_count = 0;
            } else if self.charge.get_admission().exceeds_byte_limit(MAX_MESSAGE_BYTES) {
                return Err(io::Error::from(io::ErrorKind::OutOfMemory).into());
            }
        }
        self.input_bytes = byte_count;
        self.charge.resize(self.input_bytes + self.output_bytes);
        Ok(())
    }

    /// Returns whether the incomplete frame has moved to the spool.
    fn spool_input(&mut self) -> bool {
        let Some((body_bytes, prefix)) = self.framed.get_incomplete_body() else { return false };
        let Some(mut body) = self.spool.allocate_extent(body_bytes) else { return false };
        if body.append_bytes(prefix).is_err() {
            return false;
        }
        let body_start = prefix[..prefix.len().min(FRAME_START_BYTES)].to_vec();
        let previewer = self.framed.discard_incomplete_frame();
        self.spooled_input = Some(Box::new(SpooledInput { body, body_start, previewer }));
        true
    }

    fn poll_spooled_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Frame>> {
        let mut input = self.spooled_input.take().expect("checked by the caller");
        let SpooledInput { body, body_start, previewer } = &mut *input;
        let initial_bytes = body.get_length();
        let failure = loop {
            let missing_bytes = body.get_capacity() - body.get_length();
            if missing_bytes == 0 {
                return Poll::Ready(Ok(Frame::Spooled(input.body)));
            }
            let store_bytes = |bytes: &[u8]| {
                body_start.extend(bytes.iter().take(FRAME_START_BYTES - body_start.len()));
                body.append_bytes(bytes)
            };
            match self.framed.poll_read_bytes(context, missing_bytes, store_bytes) {
                Poll::Ready(Ok(Ok(()))) => {}
                // The bytes that were read are lost, so no later read may be taken for a frame.
                Poll::Ready(Ok(Err(error))) => return Poll::Ready(Err(convert_spool_error(error))),
                Poll::Ready(Err(error)) => break Some(error),
                Poll::Pending => break None,
            }
        };
        let has_ended = matches!(failure, Some(Error::Closed | Error::Io(_)));
        let build_preview = |start: usize| {
            let end = body.get_length().min(if has_ended { usize::MAX } else { start + MAX_SPOOLED_PREVIEW_BYTES });
            Some((build_range_preview(body_start, start, &self.load_range(body, start..end).ok()?)?, end))
        };
        // A preview shows the authority that the device is present, so only new bytes cause one.
        let preview = (previewer.as_mut().filter(|_| has_ended || body.get_length() > initial_bytes))
            .and_then(|previewer| previewer.poll_with(body.get_length(), has_ended, build_preview));
        self.spooled_input = Some(input);
        // After a failure, the next call fails again.
        preview.map(|preview| Ok(Frame::Resident(preview))).or(failure.map(Err)).map_or(Poll::Pending, Poll::Ready)
    }

    pub fn queue(&mut self, message: &Message) -> Result<()> {
        self.framed.queue(message)
    }

    /// A spooled frame stays in the spool.
    pub fn queue_frame(&mut self, frame: Frame) -> Result<()> {
        let extent = match frame {
            Frame::Resident(body) => return self.framed.queue_frame(&body),
            Frame::Spooled(extent) => extent,
        };
        let header = (extent.get_length() as u32).to_le_bytes();
        let resident = Vec::from_iter(self.framed.iter_output().chain([&header[..]])).concat().into();
        self.push_spooled_output(SpooledOutput { resident, extent, read_bytes: 0 });
        Ok(())
    }

    /// Returns the bytes that are queued and not yet written.
    pub fn get_queued_bytes(&self) -> usize {
        let count_bytes = |part: &SpooledOutput| part.resident.len() + part.extent.get_length() - part.read_bytes;
        self.framed.queued_bytes() + self.spooled_output.iter().map(count_bytes).sum::<usize>()
    }

    /// As [`Self::get_queued_bytes`], without those in the spool.
    pub fn get_resident_output_bytes(&self) -> usize {
        self.framed.queued_bytes()
    }

    pub fn is_flushed(&self) -> bool {
        self.framed.is_flushed() && self.spooled_output.is_empty()
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        // Taken first, because the TLS layer buffers what the socket does not accept.
        let byte_count = count_bulk_bytes(self.framed.queued_bytes());
        let is_scarce = byte_count > 0 && self.charge.get_admission().is_memory_scarce();
        let result = match self.poll_spooled_output(context)? {
            Poll::Ready(()) => self.framed.poll_flush_in_parts(context, is_scarce.then_some(BLOCK_BYTES)),
            Poll::Pending => Poll::Pending,
        };
        if result.is_ready() {
            self.set_output_bytes(0);
        } else if byte_count > self.output_bytes
            && (self.charge.try_resize(self.input_bytes + byte_count) || !self.spool_output())
        {
            self.set_output_bytes(byte_count);
        }
        result
    }

    /// Returns whether the queued output has left the memory.
    pub fn spool_output(&mut self) -> bool {
        let Some(mut extent) = self.spool.allocate_extent(self.framed.queued_bytes()) else { return false };
        if self.framed.iter_output().try_for_each(|bytes| extent.append_bytes(bytes)).is_err() {
            return false;
        }
        self.push_spooled_output(SpooledOutput { resident: Bytes::new(), extent, read_bytes: 0 });
        true
    }

    /// `part` has a copy of the output of `framed`.
    fn push_spooled_output(&mut self, part: SpooledOutput) {
        self.spooled_output.push_back(part);
        self.framed.discard_output();
        self.set_output_bytes(0);
    }

    fn set_output_bytes(&mut self, byte_count: usize) {
        self.output_bytes = byte_count;
        self.charge.resize(self.input_bytes + self.output_bytes);
    }

    fn poll_spooled_output(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        while let Some(SpooledOutput { resident, extent, read_bytes }) = self.spooled_output.front_mut() {
            let mut stream = Pin::new(self.framed.get_mut());
            while !resident.is_empty() {
                if ready!(poll_write_buf(stream.as_mut(), context, resident))? == 0 {
                    return Poll::Ready(Err(Error::Closed));
                }
            }
            // An empty slice would keep its block alive.
            *resident = Bytes::new();
            ready!(stream.poll_flush(context))?;
            let end = extent.get_length().min(*read_bytes + BLOCK_BYTES);
            if *read_bytes < end {
                (*resident, *read_bytes) = (extent.read_range(*read_bytes..end).map_err(convert_spool_error)?, end);
            } else {
                self.spooled_output.pop_front();
                self.spooled_output.shrink_to_fit();
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Flushes and closes the sending direction.
    pub async fn shutdown(&mut self) -> Result<()> {
        poll_fn(|context| self.poll_flush(context)).await?;
        self.framed.shutdown().await
    }
}
