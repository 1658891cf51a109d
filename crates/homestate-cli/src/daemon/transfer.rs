//! The daemon's `import` and `export`, in bounded memory. A slow client of either holds no lock that others need.

use std::{
    io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use axum::{
    Extension, Json,
    body::Body,
    http::{Uri, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use homestate_api::{Error, ErrorCode, Imported, Result, input::copy_text};
use homestate_core::token::ReadToken;
use tempfile::SpooledTempFile;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::block_in_place,
    time::timeout,
};
use tokio_stream::wrappers::ReceiverStream;

use super::{http::CallerBackend, threads::ThreadLimits};
use crate::input::CHUNK_BYTES;

/// Has `scope=NAME`, as in a query, for each scope of the member that an export of the default scope omits.
pub(super) const OMITTED_SCOPES_HEADER: &str = "homestate-omitted-scopes";
/// Has an export's tokens, separated by spaces, for a command. Only that knows whether it has printed the lines.
pub(super) const COMMAND_READS_HEADER: &str = "homestate-command-reads";
/// An omitted token stays a begun read. The client's limit on headers is above 400 KiB.
const MAX_COMMAND_READS_BYTES: usize = 256 << 10;
const MAX_IMPORT_BYTES: usize = 1 << 30;
const IMPORT_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_QUEUED_CHUNKS: usize = 4;
/// In total. Compaction, verification and repair wait for an export's snapshot.
const MAX_EXPORT_WAIT: Duration = Duration::from_secs(1);
/// The spool of an export leaves this much of the disk for the store.
const MIN_FREE_BYTES: u64 = 64 << 20;
const EXPORT_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Each holds a thread, a descriptor and a few chunks for as long as its client takes.
const MAX_TRANSFER_COUNT: usize = 128;
/// Each holds a snapshot and megabytes of read-ahead, until it has sent or spooled its lines.
const MAX_READING_EXPORT_COUNT: usize = 4;
const PERMIT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct TransferLimits {
    transfers: Arc<Semaphore>,
    reading_exports: Arc<Semaphore>,
}

impl Default for TransferLimits {
    fn default() -> Self {
        let [transfers, reading_exports] =
            [MAX_TRANSFER_COUNT, MAX_READING_EXPORT_COUNT].map(Semaphore::new).map(Arc::new);
        Self { transfers, reading_exports }
    }
}

async fn acquire_permit(semaphore: Arc<Semaphore>) -> Result<OwnedSemaphorePermit> {
    let permit = timeout(PERMIT_TIMEOUT, semaphore.acquire_owned()).await.ok().and_then(|result| result.ok());
    permit.ok_or_else(|| {
        Error::new(ErrorCode::Unavailable, "too many imports and exports are running; this one did not run")
    })
}

/// Returns a buffer that becomes an unnamed file in `directory` once it exceeds one chunk.
fn create_spool(directory: &Path) -> SpooledTempFile {
    tempfile::spooled_tempfile_in(CHUNK_BYTES, directory)
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct ExportParameters {
    scope: Option<String>,
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct ImportParameters {
    scope: Option<String>,
    #[serde(default)]
    overwrite: bool,
}

fn parse_query<T: serde::de::DeserializeOwned>(uri: &Uri, parameter_names: &str) -> Result<T> {
    let query = uri.query().unwrap_or_default();
    let build_error = |_| {
        Error::invalid_input(format!(
            "{} takes no parameters but {parameter_names}; the query is {query:?}",
            uri.path()
        ))
    };
    serde_urlencoded::from_str(query).map_err(build_error)
}

/// The whole body is spooled first, because an import is one transaction.
pub async fn import_lines(
    CallerBackend(backend): CallerBackend,
    Extension(limits): Extension<TransferLimits>,
    Extension(threads): Extension<ThreadLimits>,
    uri: Uri,
    body: Body,
) -> Result<Json<Imported>> {
    let ImportParameters { scope, overwrite } = parse_query(&uri, "scope and overwrite=true")?;
    let _transfer_permit = acquire_permit(limits.transfers).await?;
    let directory = backend.get_device().get_directory().unwrap_or(Path::new("."));
    let mut spool = create_spool(directory);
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
    let mut lines = BufReader::with_capacity(CHUNK_BYTES, spool);
    if let [0xfe, 0xff, ..] | [0xff, 0xfe, ..] = lines.fill_buf().map_err(build_spool_error)? {
        let mut decoded = create_spool(directory);
        block_in_place(|| copy_text(lines, &mut decoded)).map_err(|error| match error.kind() {
            io::ErrorKind::InvalidData => Error::invalid_input(error),
            _ => build_spool_error(error),
        })?;
        decoded.rewind().map_err(build_spool_error)?;
        lines = BufReader::with_capacity(CHUNK_BYTES, decoded);
    }
    let _permit = threads.acquire_long_permit().await;
    backend.import_lines(scope.as_deref(), overwrite, lines).map(Json)
}

/// Passes the lines to the client. Once that is slow, it spools the rest, so that the export releases its snapshot.
struct ChunkSender {
    sender: mpsc::Sender<Result<Bytes>>,
    /// `None` once the disk has lacked room for it. The export then waits for the client.
    spool: Option<SpooledTempFile>,
    spooled_bytes: u64,
    directory: PathBuf,
    /// How much longer the export may wait for the client.
    remaining_wait: Duration,
}

impl ChunkSender {
    fn send_chunk(&self, chunk: Bytes) -> io::Result<()> {
        self.sender.blocking_send(Ok(chunk)).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    /// Returns false if the client has not taken `bytes` within `remaining_wait`.
    fn try_send(&mut self, bytes: &[u8]) -> bool {
        // This thread may outlive the runtime, so it uses none of its timers.
        while self.sender.capacity() == 0 && !self.remaining_wait.is_zero() {
            std::thread::sleep(EXPORT_POLL_INTERVAL);
            self.remaining_wait = self.remaining_wait.saturating_sub(EXPORT_POLL_INTERVAL);
        }
        self.sender.try_reserve().map(|permit| permit.send(Ok(Bytes::copy_from_slice(bytes)))).is_ok()
    }

    /// Blocks until the client has taken the spooled lines, and spools no further ones.
    fn send_spool(&mut self) -> io::Result<()> {
        let Some(mut spool) = self.spool.take() else { return Ok(()) };
        spool.rewind()?;
        while self.spooled_bytes > 0 {
            let mut chunk = vec![0; self.spooled_bytes.min(CHUNK_BYTES as u64) as usize];
            spool.read_exact(&mut chunk)?;
            self.spooled_bytes -= chunk.len() as u64;
            self.send_chunk(chunk.into())?;
        }
        Ok(())
    }
}

impl Write for ChunkSender {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.sender.is_closed() {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        if self.spooled_bytes == 0 && self.try_send(bytes) {
            return Ok(bytes.len());
        }
        let has_room = rustix::fs::statvfs(&self.directory)
            .is_ok_and(|status| status.f_bavail.saturating_mul(status.f_frsize) >= MIN_FREE_BYTES);
        if has_room && self.spool.as_mut().is_some_and(|spool| spool.write_all(bytes).is_ok()) {
            self.spooled_bytes += bytes.len() as u64;
        } else {
            self.send_spool()?;
            self.send_chunk(Bytes::copy_from_slice(bytes))?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A failure after the first chunk ends the response without its last chunk, which a client reports as an error.
pub async fn export_lines(
    CallerBackend(backend): CallerBackend,
    Extension(limits): Extension<TransferLimits>,
    uri: Uri,
) -> Result<Response> {
    let ExportParameters { scope } = parse_query(&uri, "scope")?;
    let transfer_permit = Arc::new(acquire_permit(limits.transfers).await?);
    let (reading_permit, thread_permit) = (acquire_permit(limits.reading_exports).await?, transfer_permit.clone());
    let omitted_scopes =
        if scope.is_none() { block_in_place(|| backend.get_device().list_own_scopes())? } else { Vec::new() };
    let omitted_scopes = serde_urlencoded::to_string(Vec::from_iter(omitted_scopes.iter().map(|name| ("scope", name))))
        .map_err(|error| Error::new(ErrorCode::Internal, error))?;
    let ((sender, mut receiver), caller) = (mpsc::channel(MAX_QUEUED_CHUNKS), backend.get_caller());
    let (reads_sender, command_reads) = std::sync::mpsc::channel();
    let export = tokio::task::spawn_blocking(move || {
        let _permit = thread_permit;
        let directory = backend.get_device().get_directory().unwrap_or(Path::new(".")).to_owned();
        let spool = Some(create_spool(&directory));
        let mut output = ChunkSender { sender, spool, spooled_bytes: 0, directory, remaining_wait: MAX_EXPORT_WAIT };
        let build_spool_error = |error| Error::new(ErrorCode::Internal, format!("cannot send the export: {error}"));
        let begin_reads = |tokens: &[ReadToken]| {
            let caller = backend.get_caller();
            caller.begin_reads(tokens, false)?;
            let _ = reads_sender.send(caller.is_command().then(|| format_command_reads(tokens)));
            Ok(())
        };
        let writer = BufWriter::with_capacity(CHUNK_BYTES, &mut output);
        let result = backend.get_device().export_scope(scope.as_deref(), writer, begin_reads);
        drop(reading_permit);
        let result = result
            .map_err(Error::from)
            .and_then(|tokens| output.send_spool().map(|()| tokens).map_err(build_spool_error));
        // The client may have disconnected.
        result.map_err(|error| output.sender.blocking_send(Err(error))).ok()
    });
    let first_chunk = receiver.recv().await.transpose()?;
    let end = async move {
        let _permit = transfer_permit;
        let tokens = export.await.map_err(|error| Error::new(ErrorCode::Internal, error))?;
        caller.record_reads(&tokens.filter(|_| caller.remembers_responses()).unwrap_or_default());
        Ok(Bytes::new())
    };
    let chunks = stream::iter(first_chunk.map(Ok)).chain(ReceiverStream::new(receiver)).chain(stream::once(end));
    let omitted_header = (!omitted_scopes.is_empty()).then_some([(OMITTED_SCOPES_HEADER, omitted_scopes)]);
    let reads_header = command_reads.try_recv().ok().flatten().map(|text| [(COMMAND_READS_HEADER, text)]);
    let content_type = [(header::CONTENT_TYPE, "application/jsonl")];
    Ok((content_type, omitted_header, reads_header, Body::from_stream(chunks)).into_response())
}

fn format_command_reads(tokens: &[ReadToken]) -> String {
    let mut byte_count = 0;
    let has_room = |text: &String| {
        byte_count += text.len();
        byte_count <= MAX_COMMAND_READS_BYTES
    };
    tokens.iter().map(|token| format!("{token} ")).take_while(has_room).collect()
}
