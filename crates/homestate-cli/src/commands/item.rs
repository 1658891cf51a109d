//! `put`, `delete`, `get`, `list` and `conflicts`.

use std::{
    fmt::Write as _,
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use anyhow::Result;
use clap::{Args, Subcommand};
use homestate_api::{Delete, Get, Item, ItemPage, ItemVersion, List, ListConflicts, Operation, Put, encode_value};

use crate::{
    input,
    output::{Output, escape_controls},
    target::{DirectoryArgs, Target},
};

const SLOW_OUTPUT_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Subcommand)]
pub enum ItemCommand {
    /// Save a value on this device
    #[command(after_help = "Examples:\n  homestate put rule/travel/no-red-eye 'No red-eye flights'\n  \
        homestate put seat aisle --replaces \"$(homestate get seat --json | jq -r .token)\"")]
    Put {
        key: String,
        #[arg(allow_hyphen_values = true, required_unless_present = "file")]
        value: Option<String>,
        /// Read the value from a file, or from standard input if FILE is -
        #[arg(long, conflicts_with = "value")]
        file: Option<PathBuf>,
        #[command(flatten)]
        write: WriteArgs,
    },
    /// Delete a key on this device
    Delete {
        key: String,
        #[command(flatten)]
        write: WriteArgs,
    },
    /// Read every live version of a key
    Get {
        key: String,
        #[command(flatten)]
        directory: DirectoryArgs,
    },
    /// Read the items under a prefix, in key order
    List {
        #[arg(default_value = "")]
        prefix: String,
        #[command(flatten)]
        directory: DirectoryArgs,
    },
    /// List the items that have concurrent versions
    #[command(after_help = "Resolve one with: homestate put KEY VALUE --replaces TOKEN")]
    Conflicts(DirectoryArgs),
}

#[derive(Args)]
pub struct WriteArgs {
    /// Supersede exactly what the read with this token saw; this also resolves a conflict
    #[arg(long, value_name = "TOKEN")]
    replaces: Option<String>,
    #[command(flatten)]
    directory: DirectoryArgs,
}

pub async fn run_command(command: ItemCommand, is_json: bool) -> Result<Output> {
    match command {
        ItemCommand::Put { key, value, file, write } => {
            let (value, value_base64) = match file {
                Some(path) => encode_value(&input::read_bytes(&path)?),
                None => (value, None),
            };
            let replaces = write.replaces.as_deref().map(str::parse).transpose()?;
            let request = Put { key, value, value_base64, replaces, request_id: None };
            let written = Target::open(&write.directory)?.call(request).await?;
            Ok(Output::new(&written, format!("Saved version {}.", written.version)))
        }
        ItemCommand::Delete { key, write } => {
            let replaces = write.replaces.as_deref().map(str::parse).transpose()?;
            let request = Delete { key, replaces, request_id: None };
            let written = Target::open(&write.directory)?.call(request).await?;
            Ok(Output::new(&written, format!("Deleted with version {}.", written.version)))
        }
        ItemCommand::Get { key, directory } => {
            let item = Target::open(&directory)?.call(Get { key }).await?;
            Ok(Output::new(&item, format_item(&item)))
        }
        ItemCommand::List { prefix, directory } => {
            let build_request = |page| List { prefix: prefix.clone(), limit: None, page };
            print_pages(&directory, build_request, is_json, "No items.").await
        }
        ItemCommand::Conflicts(directory) => {
            let build_request = |page| ListConflicts { limit: None, page };
            print_pages(&directory, build_request, is_json, "No conflicts.").await
        }
    }
}

/// Prints several pages as one, with one in memory at a time.
async fn print_pages<O: Operation<Response = ItemPage>>(
    directory: &DirectoryArgs,
    build_request: impl Fn(Option<String>) -> O,
    is_json: bool,
    empty_text: &str,
) -> Result<Output> {
    let read_page = async |target: &mut Option<Target>, cursor| {
        let opened = target.take().map_or_else(|| Target::open(directory), Ok)?;
        anyhow::Ok(target.insert(opened).call(build_request(cursor)).await?)
    };
    let (mut target, mut separator) = (None, "{\"items\":[");
    let mut page = read_page(&mut target, None).await?;
    if page.next_page.is_none() {
        return Ok(format_page(&page, empty_text));
    }
    let result = loop {
        let mut bytes = Vec::new();
        for item in page.items {
            if is_json {
                bytes.extend(std::mem::replace(&mut separator, ",").as_bytes());
                serde_json::to_writer(&mut bytes, &item)?;
            } else {
                bytes.extend(format_item(&item).as_bytes());
            }
        }
        write_output(bytes, &mut target).await?;
        let Some(cursor) = page.next_page else { break Ok(page.token) };
        match read_page(&mut target, Some(cursor)).await {
            Ok(next) => page = next,
            Err(error) => break Err(format!("{error:#}")),
        }
    };
    drop(target);
    match &result {
        Ok(token) if is_json => writeln!(io::stdout(), "],\"token\":{}}}", serde_json::json!(token))?,
        Err(error) if is_json => writeln!(io::stdout(), "],\"error\":{}}}", serde_json::json!(error))?,
        _ => {}
    }
    let mut summary = Output::default();
    if let Err(error) = result {
        eprintln!("error: {error}");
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

fn format_page(page: &ItemPage, empty_text: &str) -> Output {
    let text: String = page.items.iter().map(format_item).collect();
    Output::new(page, if text.is_empty() { empty_text } else { &text })
}

fn format_item(item: &Item) -> String {
    match item.versions.as_slice() {
        [] => format!("{} is absent\n", item.key),
        [version] => format!("{} = {}\n", item.key, format_value(version)),
        versions => {
            let mut text = format!("{} is in conflict:\n", item.key);
            for version in versions {
                let _ = writeln!(text, "  from device {}: {}", version.device, format_value(version));
            }
            text + &format!("  resolve it with --replaces {}\n", item.token)
        }
    }
}

fn format_value(version: &ItemVersion) -> String {
    match (&version.value, &version.value_base64) {
        (Some(text), _) => escape_controls(text),
        (None, Some(encoded)) => format!("(base64) {encoded}"),
        (None, None) => "(deleted)".to_owned(),
    }
}
