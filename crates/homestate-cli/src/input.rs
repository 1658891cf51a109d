//! Reads the files that commands take. `-` is standard input.

use std::{
    fs,
    io::{self, Read},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use serde::de::DeserializeOwned;

pub fn describe_path(path: &Path) -> String {
    if path == "-" { "standard input".to_owned() } else { path.display().to_string() }
}

pub fn read_bytes(path: &Path) -> Result<Vec<u8>> {
    let read = || {
        if path != "-" {
            return fs::read(path);
        }
        let mut bytes = Vec::new();
        io::stdin().read_to_end(&mut bytes).map(|_| bytes)
    };
    read().with_context(|| format!("cannot read {}", describe_path(path)))
}

/// Reads UTF-8, or UTF-16 that starts with a byte-order mark.
pub fn read_text(path: &Path) -> Result<String> {
    let bytes = read_bytes(path)?;
    let (text, encoding, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    if has_errors {
        let line_number = text.split('\u{fffd}').next().unwrap_or("").split('\n').count();
        bail!("{}: line {line_number} is not valid {}; save the file as UTF-8", describe_path(path), encoding.name());
    }
    Ok(text.into_owned())
}

pub fn read_json<T: DeserializeOwned>(path: &Path, description: &str) -> Result<T> {
    homestate_api::parse_json(read_text(path)?.as_bytes())
        .with_context(|| format!("{} is not a valid {description}", describe_path(path)))
}

/// The value parser of `--timeout`.
pub fn parse_seconds(text: &str) -> Result<Duration> {
    Ok(homestate_api::convert_timeout(text.parse()?)?)
}
