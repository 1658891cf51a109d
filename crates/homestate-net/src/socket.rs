//! The socket under TLS.
//!
//! rustls reads 4 KiB at a time, which is 32 system calls for one batch. After a read that filled
//! its buffer, this adapter reads ahead into a large one, and frees it when the socket runs dry.

use std::{
    io::{self, IoSlice},
    pin::{Pin, pin},
    task::{Context, Poll, ready},
};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};

const READ_AHEAD_BYTES: usize = 64 << 10;

#[derive(Debug)]
pub struct Socket<S> {
    stream: S,
    /// Has no capacity unless bulk data is arriving.
    buffer: Vec<u8>,
    consumed_bytes: usize,
    received_bytes: u64,
    /// The first byte of the next write has been sent already.
    has_written_ahead: bool,
}

impl<S> Socket<S> {
    pub(crate) fn new(stream: S) -> Self {
        Self { stream, buffer: Vec::new(), consumed_bytes: 0, received_bytes: 0, has_written_ahead: false }
    }

    pub(crate) fn get_received_bytes(&self) -> u64 {
        self.received_bytes
    }

    pub(crate) fn get_ref(&self) -> &S {
        &self.stream
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Socket<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, output: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Self { stream, buffer, consumed_bytes, received_bytes, .. } = self.get_mut();
        if buffer.capacity() == 0 {
            let initial_bytes = output.filled().len();
            ready!(Pin::new(stream).poll_read(context, output))?;
            *received_bytes += (output.filled().len() - initial_bytes) as u64;
            if output.remaining() == 0 {
                buffer.reserve_exact(READ_AHEAD_BYTES);
            }
            return Poll::Ready(Ok(()));
        }
        if *consumed_bytes == buffer.len() {
            buffer.clear();
            *consumed_bytes = 0;
            if pin!(stream.read_buf(buffer)).poll(context)?.is_pending() {
                *buffer = Vec::new();
                return Poll::Pending;
            }
        }
        let byte_count = output.remaining().min(buffer.len() - *consumed_bytes);
        output.put_slice(&buffer[*consumed_bytes..][..byte_count]);
        *consumed_bytes += byte_count;
        *received_bytes += byte_count as u64;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> Socket<S> {
    /// Sends `byte` in place of the first byte of the next write.
    pub(crate) async fn write_ahead(&mut self, byte: u8) -> io::Result<()> {
        self.stream.write_u8(byte).await?;
        self.has_written_ahead = true;
        Ok(())
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Socket<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, input: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(input)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        inputs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.has_written_ahead && inputs.iter().any(|input| !input.is_empty()) {
            self.has_written_ahead = false;
            return Poll::Ready(Ok(1));
        }
        Pin::new(&mut self.stream).poll_write_vectored(context, inputs)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn bytes_arrive_in_order_and_the_buffer_is_freed_when_idle() {
        let (mut writer, reader) = tokio::io::duplex(1 << 20);
        let (mut reader, mut chunk) = (Socket::new(reader), [0; 4096]);
        for byte_count in [10, 4096, 200_000] {
            let expected: Vec<u8> = (0..byte_count).map(|index| (index % 251) as u8).collect();
            writer.write_all(&expected).await.unwrap();
            let mut received = Vec::new();
            while received.len() < byte_count {
                let length = reader.read(&mut chunk).await.unwrap();
                received.extend_from_slice(&chunk[..length]);
            }
            assert_eq!(received, expected);
            assert!(reader.read(&mut chunk).now_or_never().is_none());
            assert_eq!(reader.buffer.capacity(), 0);
        }
        drop(writer);
        assert_eq!(reader.read(&mut chunk).await.unwrap(), 0);
    }
}
