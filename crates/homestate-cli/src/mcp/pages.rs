//! Splits a read into pages that fit a model's context.
//!
//! The position stays in the server and each page is returned once, so a model that has the last
//! page has had them all. Until then the read can make an action stale, but covers no required read
//! and replaces no earlier one.

use std::collections::{HashMap, VecDeque};

use anyhow::Result;
use homestate_api::{Changes, Get, Item, ItemVersion, List, ListConflicts, Search};
use homestate_core::token::{Coverage, ReadToken};
use serde_json::{Value, json};

use super::{
    reads::{ReadId, ReadLog, build_read_id},
    scopes::ScopedName,
};
use crate::target::Target;

/// About 20,000 tokens of JSON.
const MAX_PAGE_BYTES: usize = 48_000;
/// Fits a page even if JSON escapes every byte in six.
const PART_BYTES: usize = 7_000;

/// An item, or a part of one that exceeds a page.
struct Entry {
    document: Value,
    byte_count: usize,
    /// The item's token, on its last part.
    token: Option<ReadToken>,
    /// On the first part of a search's hit, its token.
    hit_token: Option<ReadToken>,
}

#[derive(Clone)]
enum PageRequest {
    Prefix(List),
    Conflicts(ListConflicts),
}

#[derive(Default)]
pub struct PagedRead {
    /// `None` for a listing of conflicts, which is not declared, and for a search, whose hits are.
    pub id: Option<ReadId>,
    /// [`ReadLog::get_recent_write_count`] at the start. Any page may lack the later writes.
    pub write_count: usize,
    /// Is declared with the first page.
    initial_token: Option<ReadToken>,
    entries: VecDeque<Entry>,
    /// The request for the items after `entries`.
    next_request: Option<PageRequest>,
    /// Is declared with the last page.
    token: Option<ReadToken>,
    is_single_key: bool,
    /// For a search, whether further items match.
    has_more_hits: Option<bool>,
    /// The item tokens under the prefix from before this read, except those of the keys that it has shown.
    absent_tokens: HashMap<String, ReadToken>,
}

/// What a page shows to a model that has it.
#[derive(Default)]
pub struct PageRecord {
    write_count: usize,
    initial_tokens: Vec<ReadToken>,
    item_tokens: Vec<ReadToken>,
    /// Each item is a read of its own.
    is_search: bool,
    /// For a last page, the read's token, and if it is of a prefix, [`PagedRead::absent_tokens`].
    end: Option<(ReadToken, Option<HashMap<String, ReadToken>>)>,
}

impl PageRecord {
    /// A page that the client may have discarded can make an action stale, but renews no read.
    pub fn add_to_log(self, reads: &mut ReadLog, is_delivered: bool) {
        let tokens = self.initial_tokens.iter().chain(&self.item_tokens).chain(self.end.iter().map(|(token, _)| token));
        reads.replay_writes(self.write_count, &tokens.map(build_read_id).collect::<Vec<_>>());
        self.initial_tokens.into_iter().for_each(|token| reads.begin_read(token));
        if !is_delivered {
            return;
        }
        self.item_tokens.iter().filter(|_| self.is_search).for_each(|token| reads.declare_read(token.clone()));
        self.item_tokens.into_iter().for_each(|token| reads.record_item_token(token));
        if let Some((token, absent_tokens)) = self.end {
            absent_tokens.iter().for_each(|tokens| reads.drop_covered_reads(token.read.get_name(), tokens));
            reads.declare_read(token);
        }
    }
}

impl PagedRead {
    pub async fn start_key(target: &Target, reads: &mut ReadLog, name: ScopedName) -> Result<Self> {
        let item = target.call(Get { key: name.text.clone(), scope: name.scope.clone() }).await?;
        reads.names.insert(name, item.token.read.get_name());
        let initial_token = Some(item.token.clone().with_coverage(Coverage::NoItems));
        let token = Some(item.token.clone());
        Ok(Self { initial_token, entries: split_item(item).into(), token, is_single_key: true, ..Self::default() })
    }

    pub async fn start_prefix(target: &Target, reads: &mut ReadLog, name: ScopedName) -> Result<Self> {
        let ScopedName { scope, text: prefix } = name.clone();
        // A change cursor is a read of the prefix that returned no items.
        let changes =
            target.call(Changes { prefix: prefix.clone(), scope: scope.clone(), ..Changes::default() }).await?;
        let token: ReadToken = changes.cursor.parse()?;
        reads.names.insert(name, token.read.get_name());
        let (absent_tokens, initial_token) = (reads.list_item_tokens(token.read.get_name()), Some(token));
        let next_request = Some(PageRequest::Prefix(List { prefix, scope, ..List::default() }));
        Ok(Self { initial_token, next_request, absent_tokens, ..Self::default() })
    }

    pub async fn start_conflicts(target: &Target, scope: Option<String>) -> Result<Self> {
        let mut read = Self::default();
        read.fetch_entries(target, PageRequest::Conflicts(ListConflicts { scope, ..ListConflicts::default() })).await?;
        Ok(read)
    }

    pub async fn start_search(target: &Target, reads: &mut ReadLog, request: Search) -> Result<Self> {
        let (scope, hits) = (request.scope.clone(), target.call(request).await?);
        let mut read = Self { has_more_hits: Some(hits.has_more), ..Self::default() };
        for item in hits.items {
            reads.names.insert(ScopedName { scope: scope.clone(), text: item.key.clone() }, item.token.read.get_name());
            let (hit_token, mut entries) = (item.token.clone().with_coverage(Coverage::NoItems), split_item(item));
            entries[0].hit_token = Some(hit_token);
            read.entries.extend(entries);
        }
        Ok(read)
    }

    async fn fetch_entries(&mut self, target: &Target, request: PageRequest) -> Result<()> {
        let items = match request {
            PageRequest::Prefix(request) => {
                let page = target.call(request.clone()).await?;
                self.token = page.token;
                self.next_request =
                    page.next_page.map(|page| PageRequest::Prefix(List { page: Some(page), ..request }));
                page.items
            }
            PageRequest::Conflicts(request) => {
                let page = target.call(request.clone()).await?;
                self.next_request =
                    page.next_page.map(|page| PageRequest::Conflicts(ListConflicts { page: Some(page), ..request }));
                page.items
            }
        };
        self.entries.extend(items.into_iter().flat_map(split_item));
        Ok(())
    }

    pub fn is_finished(&self) -> bool {
        self.entries.is_empty() && self.next_request.is_none()
    }

    pub async fn fetch_page(&mut self, target: &Target) -> Result<()> {
        if let Some(request) = self.next_request.clone().filter(|_| self.entries.is_empty()) {
            self.fetch_entries(target, request).await?;
        }
        Ok(())
    }

    /// Returns the fetched page.
    pub fn take_page(&mut self) -> (Value, PageRecord) {
        let mut record = PageRecord {
            write_count: self.write_count,
            initial_tokens: Vec::from_iter(self.initial_token.take()),
            is_search: self.has_more_hits.is_some(),
            ..PageRecord::default()
        };
        if let Some(token) = record.initial_tokens.first() {
            self.id = Some(build_read_id(token));
        }
        let (mut documents, mut byte_count) = (Vec::new(), 0);
        while let Some(entry) =
            self.entries.pop_front_if(|entry| byte_count == 0 || byte_count + entry.byte_count <= MAX_PAGE_BYTES)
        {
            byte_count += entry.byte_count;
            record.initial_tokens.extend(entry.hit_token);
            if let Some(token) = entry.token {
                self.absent_tokens.remove(token.read.get_name());
                record.item_tokens.push(token);
            }
            documents.push(entry.document);
        }
        if self.is_finished()
            && let Some(token) = self.token.take()
        {
            record.end = Some((token, (!self.is_single_key).then(|| std::mem::take(&mut self.absent_tokens))));
        }
        let is_whole_item = self.is_single_key && documents[0].get("part").is_none();
        let mut document = if is_whole_item { documents.remove(0) } else { json!({ "items": documents }) };
        self.has_more_hits.iter().for_each(|&has_more| document["has_more"] = has_more.into());
        (document, record)
    }
}

/// Returns `item` as `recall` shows it, or only its first part if it exceeds a page.
pub fn summarize_item(item: &Item) -> Value {
    split_item(item.clone()).swap_remove(0).document
}

fn split_item(Item { key, conflict, versions, token }: Item) -> Vec<Entry> {
    let build_entry =
        |document: Value| Entry { byte_count: document.to_string().len() + 1, document, token: None, hit_token: None };
    let mut entries = vec![build_entry(json!({ "key": key, "conflict": conflict, "versions": versions }))];
    if entries[0].byte_count > MAX_PAGE_BYTES {
        let parts: Vec<ItemVersion> = versions.into_iter().flat_map(split_version).collect();
        let build_part = |(part, version)| json!({ "key": key, "conflict": conflict, "versions": [version], "part": part, "part_count": parts.len() });
        entries = (1..).zip(&parts).map(build_part).map(build_entry).collect();
    }
    entries.last_mut().expect("an item has a part").token = Some(token);
    entries
}

/// Returns copies of `version` whose values, concatenated, are its value.
fn split_version(mut version: ItemVersion) -> Vec<ItemVersion> {
    let is_binary = version.value_base64.is_some();
    let Some(text) = version.value.take().or(version.value_base64.take()) else { return vec![version] };
    let (mut parts, mut remainder) = (Vec::new(), text.as_str());
    while parts.is_empty() || !remainder.is_empty() {
        let (part, tail) = remainder.split_at(remainder.floor_char_boundary(PART_BYTES));
        let (value, value_base64) = if is_binary { (None, Some(part.into())) } else { (Some(part.into()), None) };
        parts.push(ItemVersion { value, value_base64, ..version.clone() });
        remainder = tail;
    }
    parts
}
