//! Records the reads of a command that cannot write to the store's directory, as in a container that has it mounted read-only.

use std::{io, path::Path};

use axum::Json;
use bytes::Bytes;
use homestate::Caller;
use homestate_api::{Error, ErrorCode, Result};
use homestate_core::token::ReadToken;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use super::{DaemonClient, Endpoint, http::CallerBackend};

pub(super) const COMMAND_READS_PATH: &str = "command-reads";
/// So that a request fits the limit of a body.
const MAX_TOKENS_PER_REQUEST: usize = 256;

/// The reads that the output of a command shows.
#[derive(Clone, Serialize, Deserialize)]
pub struct ShownReads {
    pub tokens: Vec<ReadToken>,
    /// They show no item.
    pub is_empty: bool,
    /// The last byte is printed. Otherwise the first is not printed yet.
    pub is_printed: bool,
}

impl ShownReads {
    fn record_for(&self, caller: &Caller) -> io::Result<()> {
        match self.is_printed {
            true => caller.record_shown_reads(&self.tokens, self.is_empty),
            false => caller.begin_reads(&self.tokens, self.is_empty),
        }
    }

    /// Records them in `directory`, or else through its daemon. It blocks.
    pub fn record(&self, directory: &Path) -> io::Result<()> {
        self.record_for(&Caller::for_commands(directory)).or_else(|error| {
            // The calling thread may be one of a runtime.
            let result = std::thread::scope(|scope| scope.spawn(|| self.send_to_daemon(directory)).join());
            result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)).map_err(|cause| {
                tracing::debug!("the daemon has not recorded the read: {cause:#}");
                error
            })
        })
    }

    fn send_to_daemon(&self, directory: &Path) -> anyhow::Result<()> {
        let Some(endpoint) = Endpoint::find(directory)? else { anyhow::bail!("no daemon is running") };
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let client = DaemonClient::new(&endpoint);
            for tokens in self.tokens.chunks(MAX_TOKENS_PER_REQUEST) {
                client.post_json::<()>(COMMAND_READS_PATH, &Self { tokens: tokens.to_vec(), ..*self }).await?;
            }
            Ok(())
        })
    }
}

pub(super) async fn record_command_reads(CallerBackend(backend): CallerBackend, body: Bytes) -> Result<Json<()>> {
    let caller = backend.get_caller();
    if !caller.is_command() {
        return Err(Error::new(ErrorCode::NotFound, "there is no such path; see /openapi.json"));
    }
    let reads: ShownReads = serde_json::from_slice(&body).map_err(Error::invalid_input)?;
    block_in_place(|| reads.record_for(&caller)).map(Json).map_err(|error| Error::new(ErrorCode::Internal, error))
}
