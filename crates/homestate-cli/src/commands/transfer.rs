//! `import` and `export`, in the JSON Lines format of the device library.

use std::{
    io::{self, BufReader, BufWriter, Read, Write},
    path::PathBuf,
};

use anyhow::{Context, Result};
use clap::Args;

use crate::{
    input,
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
}

struct ProgressReader<'a> {
    remaining: &'a [u8],
    total_bytes: usize,
    progress: ProgressLine,
}

impl Read for ProgressReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.progress.update(&format!("Importing: {}%", 100 - 100 * self.remaining.len() / self.total_bytes.max(1)));
        self.remaining.read(buffer)
    }
}

pub async fn run_import(arguments: ImportArgs, directory: &DirectoryArgs) -> Result<Output> {
    let text = input::read_text(&arguments.file)?;
    let result = match &Target::open(directory)? {
        Target::Daemon(client) => client.import_lines(text).await,
        Target::Local(backend) => {
            let reader =
                ProgressReader { remaining: text.as_bytes(), total_bytes: text.len(), progress: ProgressLine::start() };
            backend.import_lines(BufReader::with_capacity(1 << 16, reader))
        }
    };
    let imported = result.with_context(|| format!("cannot import {}", input::describe_path(&arguments.file)))?;
    Ok(Output::new(&imported, format!("Imported {} writes.", imported.imported_writes)))
}

pub async fn run_export(target: &Target) -> Result<Output> {
    let mut output = BufWriter::with_capacity(1 << 16, io::stdout());
    match target {
        Target::Daemon(client) => output.write_all(&client.export_lines().await?)?,
        Target::Local(backend) => drop(backend.get_device().export(&mut output).map_err(|error| match error {
            homestate::Error::Io(error) => anyhow::Error::from(error),
            other => other.into(),
        })?),
    }
    output.flush()?;
    Ok(Output::default())
}
