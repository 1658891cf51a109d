//! `put`, `delete`, `get`, `list`, `search` and `conflicts`.

use std::{fmt::Write as _, path::PathBuf};

use anyhow::Result;
use clap::{Args, Subcommand};
use homestate_api::{
    Delete, Get, Item, ItemPage, ItemVersion, List, ListConflicts, Put, Search, encode_value, parse_page_token,
};
use homestate_core::token::{Coverage, ReadToken};

use super::{
    device::InStore,
    pages::{Page, print_pages},
    scope::ScopeArgs,
};
use crate::{
    input,
    output::{Output, escape_controls},
    target::{DirectoryArgs, Target},
};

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
        scope: ScopeArgs,
        #[command(flatten)]
        directory: DirectoryArgs,
    },
    /// Read the items under a prefix, in key order
    List {
        #[arg(default_value = "")]
        prefix: String,
        #[command(flatten)]
        scope: ScopeArgs,
        #[command(flatten)]
        directory: DirectoryArgs,
    },
    /// Find the items whose key and values have every word of a query, best first
    Search {
        #[arg(allow_hyphen_values = true)]
        query: String,
        /// Search only the keys that start with this text
        #[arg(long, default_value = "", hide_default_value = true)]
        prefix: String,
        /// The most items to print; by default 20
        #[arg(long, value_name = "N")]
        limit: Option<usize>,
        #[command(flatten)]
        scope: ScopeArgs,
        #[command(flatten)]
        directory: DirectoryArgs,
    },
    /// List the items that have concurrent versions
    #[command(after_help = "Resolve one with: homestate put KEY VALUE --replaces TOKEN")]
    Conflicts(InStore<ScopeArgs>),
}

#[derive(Args)]
pub struct WriteArgs {
    /// Supersede exactly what the read with this token saw; this also resolves a conflict
    #[arg(long, value_name = "TOKEN")]
    replaces: Option<String>,
    #[command(flatten)]
    scope: ScopeArgs,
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
            let request = Put {
                key,
                value,
                value_base64,
                replaces,
                overwrite: false,
                request_id: None,
                scope: write.scope.scope,
            };
            let written = Target::open(&write.directory)?.call(request).await?;
            Ok(Output::new(&written, format!("Saved version {}.", written.version)))
        }
        ItemCommand::Delete { key, write } => {
            let replaces = write.replaces.as_deref().map(str::parse).transpose()?;
            let request = Delete { key, replaces, overwrite: false, request_id: None, scope: write.scope.scope };
            let written = Target::open(&write.directory)?.call(request).await?;
            Ok(Output::new(&written, format!("Deleted with version {}.", written.version)))
        }
        ItemCommand::Get { key, scope: ScopeArgs { scope }, directory } => {
            let item = Target::open(&directory)?.call(Get { key, scope }).await?;
            Ok(Output::new(&item, format_item(&item)).with_reads(directory.get_path(), vec![item.token]))
        }
        ItemCommand::List { prefix, scope: ScopeArgs { scope }, directory } => {
            let build_request = |page| List { prefix: prefix.clone(), limit: None, page, scope: scope.clone() };
            print_pages(&directory, build_request, is_json, "No items.").await
        }
        ItemCommand::Search { query, prefix, limit, scope: ScopeArgs { scope }, directory } => {
            let hits = Target::open(&directory)?.call(Search { query, prefix, limit, scope }).await?;
            let ending = match (hits.items.is_empty(), hits.has_more) {
                (_, true) => "More items match; add words, or raise --limit.",
                (true, false) => "No items match.",
                (false, false) => "",
            };
            let output = Output::new(&hits, hits.items.iter().map(format_item).collect::<String>() + ending);
            Ok(output.with_reads(directory.get_path(), hits.items.into_iter().map(|item| item.token).collect()))
        }
        ItemCommand::Conflicts(InStore { arguments: ScopeArgs { scope }, directory }) => {
            let build_request = |page| ListConflicts { limit: None, page, scope: scope.clone() };
            print_pages(&directory, build_request, is_json, "No conflicts.").await
        }
    }
}

impl Page for ItemPage {
    type Entry = Item;
    const ENTRIES_FIELD: &str = "items";

    fn take_entries(&mut self) -> Vec<Item> {
        std::mem::take(&mut self.items)
    }

    fn take_next_page(&mut self) -> Option<String> {
        self.next_page.take()
    }

    fn format_entry(entry: &Item) -> String {
        format_item(entry)
    }

    /// A list counts for its prefix, because a read of each item would be as large as the store's index.
    fn list_reads(&self) -> Vec<ReadToken> {
        let token = self.token.clone().or_else(|| parse_page_token(self.next_page.as_deref()?));
        let is_list = |token: &ReadToken| match self.next_page {
            None => token.read.coverage == Coverage::AllItems,
            Some(_) => token.read.coverage == Coverage::NoItems,
        };
        token
            .filter(is_list)
            .map_or_else(|| self.items.iter().map(|item| item.token.clone()).collect(), |token| vec![token])
    }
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
        (None, None) if version.unreadable => "(unreadable: the value fails authentication)".to_owned(),
        (None, None) => "(deleted)".to_owned(),
    }
}
