//! Reads the files that commands take. `-` is standard input.

use std::{
    fs,
    io::{self, BufRead, BufReader, Read, Write},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use encoding_rs::DecoderResult;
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

fn open_input(path: &Path) -> io::Result<Box<dyn Read>> {
    Ok(if path == "-" { Box::new(io::stdin()) } else { Box::new(fs::File::open(path)?) })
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

/// Reads UTF-8, or UTF-16 that starts with a byte-order mark, and writes it to `output` as UTF-8.
pub fn copy_text(path: &Path, output: &mut impl Write) -> Result<()> {
    let mut input =
        BufReader::with_capacity(CHUNK_BYTES, open_input(path).with_context(|| describe_read_failure(path))?);
    let (mut decoder, mut text, mut line_number) = (encoding_rs::UTF_8.new_decoder(), vec![0; CHUNK_BYTES], 1);
    loop {
        let bytes = input.fill_buf().with_context(|| describe_read_failure(path))?;
        let is_last = bytes.is_empty();
        let (result, read_bytes, text_bytes) = decoder.decode_to_utf8_without_replacement(bytes, &mut text, is_last);
        input.consume(read_bytes);
        line_number += text[..text_bytes].iter().filter(|byte| **byte == b'\n').count();
        if let DecoderResult::Malformed(..) = result {
            let encoding = decoder.encoding().name();
            bail!("{}: line {line_number} is not valid {encoding}; save the file as UTF-8", describe_path(path));
        }
        output.write_all(&text[..text_bytes]).with_context(|| format!("cannot spool {}", describe_path(path)))?;
        if is_last {
            return Ok(());
        }
    }
}

pub fn read_text(path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    copy_text(path, &mut bytes)?;
    Ok(String::from_utf8(bytes)?)
}

pub fn read_json<T: DeserializeOwned>(path: &Path, description: &str) -> Result<T> {
    homestate_api::parse_json(read_text(path)?.as_bytes())
        .with_context(|| format!("{} is not a valid {description}", describe_path(path)))
}

/// The value parser of `--timeout`.
pub fn parse_seconds(text: &str) -> Result<Duration> {
    Ok(homestate_api::convert_timeout(text.parse()?)?)
}
