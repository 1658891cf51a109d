//! Prints the pages of a listing as one result, with one page in memory at a time.

use std::{
    io::{self, Write},
    time::Duration,
};

use anyhow::Result;
use homestate_api::Operation;
use homestate_core::token::ReadToken;
use serde::Serialize;

use crate::{
    logging::print_line,
    output::{Output, PendingReads},
    target::{DirectoryArgs, Target},
};

const SLOW_OUTPUT_TIMEOUT: Duration = Duration::from_millis(200);

/// A response whose JSON is an array of entries, then possibly other fields.
pub trait Page: Serialize {
    type Entry: Serialize;
    /// The name of the array.
    const ENTRIES_FIELD: &str;

    fn take_entries(&mut self) -> Vec<Self::Entry>;
    fn take_next_page(&mut self) -> Option<String>;
    fn format_entry(entry: &Self::Entry) -> String;

    /// Returns the reads that this page shows. Call it before the other methods.
    fn list_reads(&self) -> Vec<ReadToken> {
        Vec::new()
    }
}

pub async fn print_pages<P: Page, O: Operation<Response = P>>(
    directory: &DirectoryArgs,
    build_request: impl Fn(Option<String>) -> O,
    is_json: bool,
    empty_text: &str,
) -> Result<Output> {
    let read_page = async |target: &mut Option<Target>, cursor| {
        let opened = target.take().map_or_else(|| Target::open(directory), Ok)?;
        anyhow::Ok(target.insert(opened).call(build_request(cursor)).await?)
    };
    let (mut target, opening) = (None, format!("{{\"{}\":[", P::ENTRIES_FIELD));
    let mut page = read_page(&mut target, None).await?;
    let (mut reads, mut next_page) = (page.list_reads(), page.take_next_page());
    if next_page.is_none() {
        let json = serde_json::value::to_raw_value(&page)?;
        let text: String = page.take_entries().iter().map(P::format_entry).collect();
        let mut output = Output::new(&json, if text.is_empty() { empty_text } else { &text });
        output.is_empty_listing = text.is_empty();
        return Ok(output.with_reads(directory.get_path(), reads));
    }
    let mut separator = opening.as_str();
    let result = loop {
        let mut bytes = Vec::new();
        for entry in page.take_entries() {
            if is_json {
                bytes.extend(std::mem::replace(&mut separator, ",").as_bytes());
                serde_json::to_writer(&mut bytes, &entry)?;
            } else {
                bytes.extend(P::format_entry(&entry).as_bytes());
            }
        }
        let pending_reads = PendingReads::begin(directory.get_path(), &reads, false)?;
        write_output(bytes, &mut target).await?;
        pending_reads.record();
        let Some(cursor) = next_page else { break Ok(serde_json::to_string(&page)?) };
        match read_page(&mut target, Some(cursor)).await {
            Ok(next) => page = next,
            Err(error) => break Err(format!("{error:#}")),
        }
        (reads, next_page) = (page.list_reads(), page.take_next_page());
    };
    drop(target);
    match &result {
        // The last page without its entries.
        Ok(json) if is_json => writeln!(io::stdout(), "{}", &json[opening.len()..])?,
        Err(error) if is_json => writeln!(io::stdout(), "],\"error\":{}}}", serde_json::json!(error))?,
        _ => {}
    }
    let mut summary = Output::default();
    if let Err(error) = result {
        print_line(format_args!("error: {error}"));
        summary.exit_code = 1;
    }
    Ok(summary)
}

/// Closes `target` if the output's reader is slow, because that may be waiting to run a command on the store.
async fn write_output(bytes: Vec<u8>, target: &mut Option<Target>) -> Result<()> {
    let mut write = tokio::task::spawn_blocking(move || io::stdout().write_all(&bytes));
    let result = match tokio::time::timeout(SLOW_OUTPUT_TIMEOUT, &mut write).await {
        Ok(result) => result,
        Err(_) => {
            *target = None;
            write.await
        }
    };
    Ok(result??)
}
