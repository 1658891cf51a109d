//! Reads the files that commands take. `-` is standard input.

use std::{
    any::TypeId,
    fs,
    io::{self, BufReader, Read, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use clap::{
    Arg, Command,
    builder::{PathBufValueParser, TypedValueParser},
};
use homestate_api::input;
use serde::de::DeserializeOwned;
use tempfile::SpooledTempFile;

pub const CHUNK_BYTES: usize = 64 << 10;
const MAX_SPOOL_MEMORY_BYTES: usize = 4 << 20;

/// Returns a buffer that becomes an unnamed file in `directory` once it is large.
pub fn create_spool(directory: &Path) -> SpooledTempFile {
    tempfile::spooled_tempfile_in(MAX_SPOOL_MEMORY_BYTES, directory)
}

pub fn describe_path(path: &Path) -> String {
    if path == "-" { "standard input".to_owned() } else { path.display().to_string() }
}

fn open_input(path: &Path) -> io::Result<BufReader<Box<dyn Read>>> {
    let input: Box<dyn Read> = if path == "-" { Box::new(io::stdin()) } else { Box::new(fs::File::open(path)?) };
    Ok(BufReader::with_capacity(CHUNK_BYTES, input))
}

fn describe_read_failure(path: &Path) -> String {
    format!("cannot read {}", describe_path(path))
}

pub fn read_bytes(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    open_input(path)
        .and_then(|mut input| input.read_to_end(&mut bytes))
        .with_context(|| describe_read_failure(path))?;
    Ok(bytes)
}

/// Writes the text at `path` to `output` as UTF-8.
pub fn copy_text(path: &Path, output: &mut impl Write) -> Result<()> {
    open_input(path).and_then(|input| input::copy_text(input, output)).with_context(|| describe_read_failure(path))
}

pub fn read_text(path: &Path) -> Result<String> {
    open_input(path).and_then(input::decode_text).with_context(|| describe_read_failure(path))
}

/// Makes each path argument of `command` and of its subcommands go through [`input::expand_path`].
pub fn expand_path_arguments(command: Command) -> Command {
    let expand = |argument: Arg| match argument.get_value_parser().type_id() == TypeId::of::<PathBuf>() {
        true => {
            argument.value_parser(PathBufValueParser::new().try_map(|path| input::expand_path(&path, Path::new("."))))
        }
        false => argument,
    };
    command.mut_args(expand).mut_subcommands(expand_path_arguments)
}

pub fn read_json<T: DeserializeOwned>(path: &Path, description: &str) -> Result<T> {
    homestate_api::parse_json(read_text(path)?.as_bytes())
        .with_context(|| format!("{} is not a valid {description}", describe_path(path)))
}

/// The value parser of `--timeout`.
pub fn parse_seconds(text: &str) -> Result<Duration> {
    Ok(homestate_api::convert_timeout(text.parse()?)?)
}
