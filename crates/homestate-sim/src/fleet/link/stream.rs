//! An emulated connection without a task or an idle buffer, for light devices.
//!
//! Its owner's reads move the bytes of both directions, so the owner must wait for input whenever it waits.

use std::{
    collections::VecDeque,
    io,
    mem::MaybeUninit,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Instant,
};

use bytes::{Buf, Bytes};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use super::{Direction, Link, PACKET_BYTES, STREAM_BUFFER_BYTES, ServerPath, forward::SEGMENT_DURATION_S};
use crate::fleet::timer::{Sleep, sleep_until};

/// The largest TLS record, of which a receiver can use no byte before the last.
const READ_BYTES: usize = 16 << 10;
/// Beyond this many segments on their way to the device, the socket is not read.
const MAX_DOWNLOAD_SEGMENT_COUNT: usize = 16;

pub struct LinkStream {
    link: Arc<Link>,
    path: ServerPath,
    socket: TcpStream,
    /// Each with its arrival time. The sync session's window bounds it.
    upload: VecDeque<(Instant, Bytes)>,
    /// An empty segment is the end of the stream, and is never removed.
    download: VecDeque<(Instant, Bytes)>,
    /// For the earliest arrival.
    timer: Option<(Instant, Sleep)>,
}

impl LinkStream {
    pub(super) fn new(link: Arc<Link>, path: ServerPath, socket: TcpStream) -> Self {
        Self { link, path, socket, upload: VecDeque::new(), download: VecDeque::new(), timer: None }
    }

    fn schedule_segment(&self, direction: Direction, segment: Bytes, now: Instant) -> (Instant, Bytes) {
        let arrival = self.link.schedule_segment(direction, segment.len(), now);
        (self.path.delay_arrival(direction, segment.len(), arrival, &mut self.link.channel.lock().rng), segment)
    }

    fn write_socket(&mut self, context: &mut Context<'_>, now: Instant) {
        while let Some((_, segment)) = self.upload.front_mut().filter(|(arrival, _)| *arrival <= now) {
            match Pin::new(&mut self.socket).poll_write(context, segment) {
                Poll::Pending => return,
                Poll::Ready(Ok(byte_count)) if byte_count < segment.len() => segment.advance(byte_count),
                // After an error the download ends too, behind the bytes that precede the reset.
                Poll::Ready(_) => drop(self.upload.pop_front()),
            }
        }
        if self.upload.is_empty() {
            self.upload = VecDeque::new();
        }
    }

    fn read_socket(&mut self, context: &mut Context<'_>, now: Instant) {
        let mut storage = [MaybeUninit::uninit(); READ_BYTES];
        while self.download.len() < MAX_DOWNLOAD_SEGMENT_COUNT
            && self.download.back().is_none_or(|(_, segment)| !segment.is_empty())
        {
            let mut buffer = ReadBuf::uninit(&mut storage);
            if Pin::new(&mut self.socket).poll_read(context, &mut buffer).is_pending() {
                return;
            }
            let segment = self.schedule_segment(Direction::Download, Bytes::copy_from_slice(buffer.filled()), now);
            self.download.push_back(segment);
        }
    }

    fn wait_for_next_arrival(&mut self, context: &mut Context<'_>, now: Instant) {
        let arrivals = [&self.upload, &self.download].map(|segments| segments.front().map(|(arrival, _)| *arrival));
        let Some(deadline) = arrivals.into_iter().flatten().filter(|arrival| *arrival > now).min() else {
            return self.timer = None;
        };
        self.timer.take_if(|(armed, _)| *armed != deadline);
        let (_, sleep) = self.timer.get_or_insert_with(|| (deadline, sleep_until(deadline)));
        if Pin::new(sleep).poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }
}

impl AsyncRead for LinkStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let (this, now) = (self.get_mut(), Instant::now());
        this.write_socket(context, now);
        this.read_socket(context, now);
        let Some((_, segment)) = this.download.front_mut().filter(|(arrival, _)| *arrival <= now) else {
            this.wait_for_next_arrival(context, now);
            return Poll::Pending;
        };
        let byte_count = segment.len().min(buffer.remaining());
        buffer.put_slice(&segment.split_to(byte_count));
        this.link.count_bytes(Direction::Download, byte_count);
        this.download.pop_front_if(|(_, segment)| segment.is_empty() && byte_count > 0);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for LinkStream {
    fn poll_write(mut self: Pin<&mut Self>, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let (profile, now) = (self.link.channel.lock().profile, Instant::now());
        let segment_bytes =
            profile.count_bytes_in(Direction::Upload, SEGMENT_DURATION_S, [PACKET_BYTES, STREAM_BUFFER_BYTES]);
        self.link.count_bytes(Direction::Upload, bytes.len());
        let mut rest = Bytes::copy_from_slice(bytes);
        while !rest.is_empty() {
            let segment = self.schedule_segment(Direction::Upload, rest.split_to(segment_bytes.min(rest.len())), now);
            self.upload.push_back(segment);
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// The connection ends when the stream is dropped.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
