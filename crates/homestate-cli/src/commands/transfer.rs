//! `import` and `export`, in the JSON Lines format of the device library.

use std::{
    io::{self, BufReader, BufWriter, Read, Seek, Write},
    path::PathBuf,
};

use anyhow::{Context, Result};
use clap::Args;
use futures::TryStreamExt;
use homestate::Caller;
use tempfile::SpooledTempFile;

use crate::{
    input::{self, CHUNK_BYTES},
    output::Output,
    progress::ProgressLine,
    target::{DirectoryArgs, Target},
};

#[derive(Args)]
#[command(
    after_help = "Each line is {\"key\": \"...\", \"value\": \"...\"}. A value that is not a string is stored as \
    its JSON text.\nIf one line is invalid, nothing is saved."
)]
pub struct ImportArgs {
    /// A JSON Lines file, or - for standard input
    file: PathBuf,
    #[command(flatten)]
    scope: super::scope::ScopeArgs,
}

struct ProgressReader {
    spool: SpooledTempFile,
    total_bytes: u64,
    progress: ProgressLine,
}

impl Read for ProgressReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.progress.update(&format!("Importing: {}%", 100 * self.spool.stream_position()? / self.total_bytes.max(1)));
        self.spool.read(buffer)
    }
}

pub async fn run_import(arguments: ImportArgs, directory: &DirectoryArgs) -> Result<Output> {
    // The store is opened only afterwards, because the input may come from a command that has it open.
    let mut spool = input::create_spool(directory.get_path());
    input::copy_text(&arguments.file, &mut spool)?;
    let total_bytes = spool.stream_position()?;
    spool.rewind()?;
    let scope = arguments.scope.scope.as_deref();
    let result = match &Target::open(directory)? {
        Target::Daemon(client) => client.import_lines(scope, spool).await,
        Target::Local(backend) => {
            let reader = ProgressReader { spool, total_bytes, progress: ProgressLine::start() };
            backend.import_lines(scope, false, BufReader::with_capacity(CHUNK_BYTES, reader))
        }
    };
    let imported = result.with_context(|| format!("cannot import {}", input::describe_path(&arguments.file)))?;
    let text = match (imported.imported_writes, imported.transaction_count) {
        (write_count, 0 | 1) => format!("Imported {write_count} writes."),
        (write_count, count) => {
            format!(
                "Imported {write_count} writes as {count} transactions. Other replicas show them one after another."
            )
        }
    };
    Ok(Output::new(&imported, text))
}

pub(super) fn report_omitted_scopes(names: &[String]) {
    if !names.is_empty() {
        crate::logging::print_line(format!(
            "warning: this export has only the default scope. Export each of these with --scope: {names:?}"
        ));
    }
}

pub async fn run_export(scope: Option<String>, directory: &DirectoryArgs) -> Result<Output> {
    let (target, caller) = (Target::open(directory)?, Caller::for_commands(directory.get_path()));
    let mut output = BufWriter::with_capacity(CHUNK_BYTES, io::stdout());
    let tokens = match &target {
        Target::Daemon(client) => {
            // The daemon has begun the reads.
            let (omitted_scopes, tokens, mut chunks) = client.export_lines(scope.as_deref()).await?;
            report_omitted_scopes(&omitted_scopes);
            while let Some(chunk) = chunks.try_next().await? {
                output.write_all(&chunk)?;
            }
            tokens
        }
        Target::Local(backend) => {
            let device = backend.get_device();
            if scope.is_none() {
                report_omitted_scopes(&device.list_own_scopes()?);
            }
            let begin_reads = |tokens: &[_]| caller.begin_reads(tokens, false);
            device.export_scope(scope.as_deref(), &mut output, begin_reads).map_err(|error| match error {
                homestate::Error::Io(error) => anyhow::Error::from(error),
                other => other.into(),
            })?
        }
    };
    output.flush()?;
    crate::output::record_printed_reads(directory.get_path(), tokens, false);
    Ok(Output::default())
}
