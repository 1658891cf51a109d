//! The daemon's `import` and `export`, in bounded memory. A slow client of either holds no lock that others need.

use std::{
    io::{self, BufReader, BufWriter, Seek, Write},
    path::Path,
    time::Duration,
};

use axum::{
    Json,
    body::Body,
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use homestate_api::{Error, ErrorCode, Imported, Result};
use tokio::{sync::mpsc, task::block_in_place, time::timeout};
use tokio_stream::wrappers::ReceiverStream;

use super::http::CallerBackend;
use crate::input::{CHUNK_BYTES, create_spool};

const MAX_IMPORT_BYTES: usize = 1 << 30;
const IMPORT_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_QUEUED_CHUNKS: usize = 4;

/// The whole body is spooled first, because an import is one transaction.
pub async fn import_lines(CallerBackend(backend): CallerBackend, body: Body) -> Result<Json<Imported>> {
    let mut spool = create_spool(backend.get_device().get_directory().unwrap_or(Path::new(".")));
    let build_spool_error = |error| Error::new(ErrorCode::Internal, format!("cannot spool the import: {error}"));
    let build_timeout_error = |_| Error::invalid_input(format!("the body was idle for {IMPORT_IDLE_TIMEOUT:?}"));
    let (mut chunks, mut total_bytes) = (body.into_data_stream(), 0);
    while let Some(chunk) = timeout(IMPORT_IDLE_TIMEOUT, chunks.next()).await.map_err(build_timeout_error)? {
        let chunk = chunk.map_err(Error::invalid_input)?;
        total_bytes += chunk.len();
        if total_bytes > MAX_IMPORT_BYTES {
            return Err(Error::invalid_input(format!("the body exceeds the limit of {MAX_IMPORT_BYTES} bytes")));
        }
        block_in_place(|| spool.write_all(&chunk)).map_err(build_spool_error)?;
    }
    spool.rewind().map_err(build_spool_error)?;
    backend.import_lines(BufReader::with_capacity(CHUNK_BYTES, spool)).map(Json)
}

struct ChunkSender(mpsc::Sender<Result<Bytes>>);

impl Write for ChunkSender {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.blocking_send(Ok(Bytes::copy_from_slice(bytes))).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A failure after the first chunk ends the response without its last chunk, which a client reports as an error.
pub async fn export_lines(CallerBackend(backend): CallerBackend) -> Result<Response> {
    let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_CHUNKS);
    let export = tokio::task::spawn_blocking(move || {
        let mut output = BufWriter::with_capacity(CHUNK_BYTES, ChunkSender(sender));
        if let Err(error) = backend.export_lines(&mut output) {
            // The client may have disconnected.
            let _ = output.into_parts().0.0.blocking_send(Err(error));
        }
    });
    let first_chunk = receiver.recv().await.transpose()?;
    let end = async { export.await.map(|()| Bytes::new()).map_err(|error| Error::new(ErrorCode::Internal, error)) };
    let chunks = stream::iter(first_chunk.map(Ok)).chain(ReceiverStream::new(receiver)).chain(stream::once(end));
    Ok(([(header::CONTENT_TYPE, "application/jsonl")], Body::from_stream(chunks)).into_response())
}
