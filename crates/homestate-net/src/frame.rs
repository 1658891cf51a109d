//! Frames: a little-endian `u32` length and one `postcard` message.
//!
//! Both buffers are released whenever they are empty, so an idle connection holds none. Every
//! method is cancel safe: progress is kept in [`Framed`], never in a future.

use std::{
    cell::Cell,
    future::poll_fn,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes};
use serde::{Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf, ReadHalf, WriteHalf};
use tokio_util::io::poll_write_buf;

use crate::{
    Error, Result, element_budget::Budgeted, input_buffer::InputBuffer, output_queue::OutputQueue, preview::Previewer,
    thread_buffer::with_thread_buffer,
};

/// A typical upload takes one system call. A connection holds at most this much beyond the frame that it returns.
const MAX_READ_BYTES: usize = 192 << 10;
const HEADER_READ_BYTES: usize = 4 << 10;
/// Bounds the memory of the elements of a message's lists and maps. An action with the most writes takes about 80 MiB.
const MAX_ELEMENT_BYTES: usize = 5 * homestate_core::limits::MAX_MESSAGE_BYTES;
/// A smaller frame stays far below that, and is decoded without counting.
const MIN_BUDGETED_FRAME_BYTES: usize = 256 << 10;

/// Decodes a frame body. Rejects trailing bytes, and elements that would take more than [`MAX_ELEMENT_BYTES`].
pub fn decode_frame<T: DeserializeOwned>(body: &Bytes) -> Result<T> {
    crate::shared_bytes::with_source(body, |body| {
        // Only nodes accept a frame that is larger itself.
        let max_bytes = MAX_ELEMENT_BYTES.max(body.len());
        let (mut deserializer, free_bytes) = (postcard::Deserializer::from_bytes(body), Cell::new(Some(max_bytes)));
        let result = match body.len() < MIN_BUDGETED_FRAME_BYTES {
            true => T::deserialize(&mut deserializer),
            false => T::deserialize(Budgeted::new(&mut deserializer, &free_bytes)),
        };
        let cause = match result.and_then(|message| Ok((message, deserializer.finalize()?))) {
            _ if free_bytes.get().is_none() => format!("its elements take over {max_bytes} bytes of memory"),
            Ok((message, [])) => return Ok(message),
            Ok((_, rest)) => format!("{} trailing bytes", rest.len()),
            Err(error) => error.to_string(),
        };
        Err(Error::MalformedFrame(cause))
    })
}

/// A stream of frames. The end of the stream is [`Error::Closed`].
pub struct Framed<S> {
    stream: S,
    max_frame_bytes: usize,
    input: InputBuffer,
    output: OutputQueue,
    needs_flush: bool,
    sent_bytes: u64,
    received_bytes: u64,
    previewer: Option<Previewer>,
}

impl<S> Framed<S> {
    pub fn new(stream: S, max_frame_bytes: usize) -> Self {
        Self {
            stream,
            max_frame_bytes: max_frame_bytes.min(u32::MAX as usize),
            input: InputBuffer::default(),
            output: OutputQueue::default(),
            needs_flush: false,
            sent_bytes: 0,
            received_bytes: 0,
            previewer: None,
        }
    }

    /// For the frames of a sync session. A frame that arrives slowly, or is cut off, is preceded by
    /// frames with its previews: see [`homestate_core::wire::resumption`].
    pub fn with_previews(self) -> Self {
        Self { previewer: Some(Previewer::default()), ..self }
    }

    pub fn get_ref(&self) -> &S {
        &self.stream
    }

    pub fn get_mut(&mut self) -> &mut S {
        &mut self.stream
    }

    /// Returns the stream and the bytes that were read past the last frame. Flush first.
    pub fn into_parts(self) -> (S, Bytes) {
        (self.stream, self.input.into_bytes())
    }

    /// The frame bytes written so far, without TLS overhead.
    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    /// The frame bytes read so far, without TLS overhead.
    pub fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    /// The bytes that are queued and not yet written. The caller bounds it.
    pub fn queued_bytes(&self) -> usize {
        self.output.remaining()
    }

    /// Returns how many bytes the next frame still lacks, or 0 if its length has not arrived.
    pub fn get_missing_bytes(&self) -> usize {
        self.input.get_missing_bytes()
    }

    /// Returns the bytes that have been read, and that no returned frame holds yet.
    pub fn get_buffered_bytes(&self) -> usize {
        self.input.get_buffered_bytes()
    }

    /// Returns the length of the next frame's body and what has arrived of it, unless that is all of it.
    pub fn get_incomplete_body(&self) -> Option<(usize, &[u8])> {
        self.input.get_next_body().filter(|(body_bytes, prefix)| prefix.len() < *body_bytes)
    }

    /// Returns the frame's previewer. The caller reads the rest of the frame with [`Self::poll_read_bytes`].
    pub fn discard_incomplete_frame(&mut self) -> Option<Previewer> {
        assert!(self.get_incomplete_body().is_some(), "the next frame is not incomplete");
        self.input = InputBuffer::default();
        self.previewer.as_mut().map(std::mem::take)
    }

    /// Yields the bytes that are queued and not yet written.
    pub fn iter_output(&self) -> impl Iterator<Item = &[u8]> {
        self.output.iter_chunks()
    }

    /// The caller writes the bytes of [`Self::iter_output`] to the stream before the next flush.
    pub fn discard_output(&mut self) {
        self.output = OutputQueue::default();
    }

    /// Whether every queued frame has been written and flushed.
    pub fn is_flushed(&self) -> bool {
        !self.needs_flush
    }

    /// Encodes `message` into the output buffer.
    pub fn queue<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<()> {
        self.output.push_message(message, self.max_frame_bytes)?;
        self.needs_flush = true;
        Ok(())
    }

    /// Queues a body that is already encoded.
    pub fn queue_frame(&mut self, body: &Bytes) -> Result<()> {
        self.output.push_body(body, self.max_frame_bytes)?;
        self.needs_flush = true;
        Ok(())
    }
}

impl<S: AsyncRead + Unpin> Framed<S> {
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        poll_fn(|context| self.poll_receive(context)).await
    }

    /// Receives a body without decoding or copying it.
    pub async fn receive_frame(&mut self) -> Result<Bytes> {
        poll_fn(|context| self.poll_receive_frame(context)).await
    }

    pub fn poll_receive<T: DeserializeOwned>(&mut self, context: &mut Context<'_>) -> Poll<Result<T>> {
        Poll::Ready(decode_frame(&ready!(self.poll_receive_frame(context))?))
    }

    pub fn poll_receive_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes>> {
        let result = self.poll_whole_frame(context);
        let Some(previewer) = &mut self.previewer else { return result };
        match (&result, self.input.get_next_body()) {
            (Poll::Pending | Poll::Ready(Err(Error::Closed | Error::Io(_))), Some((body_bytes, prefix))) => {
                // After a failure, the next call fails again.
                let preview = previewer.poll_preview(prefix, body_bytes, result.is_ready());
                preview.map_or(result, |preview| Poll::Ready(Ok(preview)))
            }
            _ => {
                *previewer = Previewer::default();
                result
            }
        }
    }

    fn poll_whole_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<Bytes>> {
        loop {
            let limit = self.max_frame_bytes;
            if let Some((byte_count, _)) = self.input.get_next_body().filter(|(byte_count, _)| *byte_count > limit) {
                return Poll::Ready(Err(Error::FrameTooLarge { byte_count, limit }));
            }
            if let Some(body) = self.input.take_body() {
                return Poll::Ready(Ok(body));
            }
            ready!(self.poll_read_input(context, MAX_READ_BYTES))?;
        }
    }

    /// Returns the length of the next frame's body, and reads little more than its header.
    pub fn poll_frame_length(&mut self, context: &mut Context<'_>) -> Poll<Result<usize>> {
        loop {
            if let Some((byte_count, _)) = self.input.get_next_body() {
                return Poll::Ready(Ok(byte_count));
            }
            ready!(self.poll_read_input(context, HEADER_READ_BYTES))?;
        }
    }

    /// Reads at least one and at most `max_bytes` bytes that bypass the input buffer, and passes them to `consume`.
    pub fn poll_read_bytes<T>(
        &mut self,
        context: &mut Context<'_>,
        max_bytes: usize,
        consume: impl FnOnce(&[u8]) -> T,
    ) -> Poll<Result<T>> {
        poll_read_stream(&mut self.stream, context, max_bytes.min(MAX_READ_BYTES), |bytes| {
            self.received_bytes += bytes.len() as u64;
            consume(bytes)
        })
    }

    fn poll_read_input(&mut self, context: &mut Context<'_>, max_bytes: usize) -> Poll<Result<()>> {
        poll_read_stream(&mut self.stream, context, max_bytes, |bytes| {
            self.received_bytes += bytes.len() as u64;
            self.input.push_bytes(bytes);
        })
    }
}

fn poll_read_stream<T>(
    stream: &mut (impl AsyncRead + Unpin),
    context: &mut Context<'_>,
    max_bytes: usize,
    consume: impl FnOnce(&[u8]) -> T,
) -> Poll<Result<T>> {
    with_thread_buffer(|buffer| {
        let mut buffer = ReadBuf::new(&mut buffer[..max_bytes]);
        ready!(Pin::new(stream).poll_read(context, &mut buffer))?;
        Poll::Ready(if buffer.filled().is_empty() { Err(Error::Closed) } else { Ok(consume(buffer.filled())) })
    })
}

impl<S: AsyncWrite + Unpin> Framed<S> {
    pub async fn send<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<()> {
        self.queue(message)?;
        self.flush().await
    }

    pub async fn flush(&mut self) -> Result<()> {
        poll_fn(|context| self.poll_flush(context)).await
    }

    pub fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        self.poll_flush_in_parts(context, None)
    }

    /// No write has more than `max_write_bytes`, which bounds what a TLS stream buffers for a full socket.
    pub fn poll_flush_in_parts(
        &mut self,
        context: &mut Context<'_>,
        max_write_bytes: Option<usize>,
    ) -> Poll<Result<()>> {
        if !self.needs_flush {
            return Poll::Ready(Ok(()));
        }
        while self.queued_bytes() > 0 {
            let (stream, output) = (Pin::new(&mut self.stream), &mut self.output);
            let result = match max_write_bytes {
                Some(max_bytes) => poll_write_buf(stream, context, &mut output.take(max_bytes)),
                None => poll_write_buf(stream, context, output),
            };
            match ready!(result)? {
                0 => return Poll::Ready(Err(Error::Closed)),
                byte_count => self.sent_bytes += byte_count as u64,
            }
        }
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        self.needs_flush = false;
        Poll::Ready(Ok(()))
    }

    /// Flushes and closes the sending direction.
    pub async fn shutdown(&mut self) -> Result<()> {
        self.flush().await?;
        Ok(self.stream.shutdown().await?)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Framed<S> {
    /// Drives both directions from one task. Returns the next message, or `None` when the queued
    /// output has just been flushed and there is room for more.
    pub async fn receive_or_flush<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        poll_fn(|context| {
            let flush = if self.needs_flush { self.poll_flush(context) } else { Poll::Pending };
            match flush {
                Poll::Ready(Ok(())) => Poll::Ready(Ok(None)),
                // The input may hold the reason for which the remote endpoint closed.
                Poll::Ready(Err(error)) => match self.poll_receive(context) {
                    Poll::Ready(result) => Poll::Ready(result.map(Some)),
                    Poll::Pending => Poll::Ready(Err(error)),
                },
                Poll::Pending => self.poll_receive(context).map_ok(Some),
            }
        })
        .await
    }

    /// Splits into a reader and a writer, which keep the buffered input and output.
    pub fn split(self) -> (Framed<ReadHalf<S>>, Framed<WriteHalf<S>>) {
        let Self { max_frame_bytes, input, output, needs_flush, sent_bytes, received_bytes, .. } = self;
        let (reader, writer) = tokio::io::split(self.stream);
        (
            Framed { input, received_bytes, ..Framed::new(reader, max_frame_bytes) },
            Framed { output, needs_flush, sent_bytes, ..Framed::new(writer, max_frame_bytes) },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn frames_round_trip_and_idle_buffers_are_released() {
        for pipe_bytes in [3, 5_000, 1 << 20] {
            let (left, right) = tokio::io::duplex(pipe_bytes);
            let (mut sender, mut receiver) = (Framed::new(left, 1 << 20), Framed::new(right, 1 << 20));
            let messages = [0, 1, 4_092, 100_000, 7].map(|length| Bytes::from(vec![length as u8; length]));
            messages.iter().for_each(|message| sender.queue(message).unwrap());
            let receive_all = async {
                for expected in &messages {
                    assert_eq!(&receiver.receive::<Bytes>().await.unwrap(), expected);
                }
            };
            tokio::join!(sender.flush(), receive_all).0.unwrap();
            assert_eq!((sender.output.get_capacity(), receiver.input.get_capacity()), (0, 0));
            assert_eq!(sender.sent_bytes(), receiver.received_bytes());
        }
    }

    #[test]
    fn elements_of_the_largest_action_decode_and_a_frame_of_tiny_ones_does_not() {
        use homestate_core::{item::PreparedWrite, limits, request::Request, wire::Message};

        let build_message = |write_count: usize| {
            let write = PreparedWrite { key: "k".into(), value: None, basis: Default::default() };
            Message::Request { id: 1, request: Request::Write(vec![write; write_count]) }
        };
        let decode = |message: &Message| decode_frame::<Message>(&postcard::to_stdvec(message).unwrap().into());
        let largest = build_message(limits::MAX_ACTION_BYTES / (limits::WRITE_OVERHEAD_BYTES + 1));
        assert!(decode(&largest).unwrap() == largest);
        drop(largest);
        let error = decode(&build_message(2_000_000)).map(drop).unwrap_err();
        assert!(error.to_string().contains("bytes of memory"), "{error}");

        // Each list is small, and each `None` is one byte of the frame.
        type Nested = Vec<std::collections::BTreeMap<u8, Vec<Option<[u64; 32]>>>>;
        let nested = vec![std::collections::BTreeMap::from([(0u8, vec![None::<u8>; 1000])]); 1000];
        assert!(decode_frame::<Nested>(&postcard::to_stdvec(&nested).unwrap().into()).is_err());
    }

    #[tokio::test]
    async fn invalid_frames_are_errors() {
        let receive = async |bytes: &[u8]| Framed::new(bytes, 16).receive::<bool>().await.unwrap_err();
        assert!(matches!(receive(&[17, 0, 0, 0]).await, Error::FrameTooLarge { byte_count: 17, limit: 16 }));
        assert!(matches!(receive(&[2, 0, 0, 0, 1]).await, Error::Closed));
        assert!(matches!(receive(&[2, 0, 0, 0, 1, 1]).await, Error::MalformedFrame(_)));
        assert!(matches!(receive(&[1, 0, 0, 0, 9]).await, Error::MalformedFrame(_)));
    }
}
