//! Key reads and paged lists, on any [`ItemView`]: a device's or a leader's.
//!
//! Pages are read from successive snapshots. The token of a list holds the knowledge of its first
//! page, so a write that lands between two pages makes it stale and is never missed. The token is also stale
//! if a page comes from a replica that lacks a write of the previous page's snapshot.

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use homestate::{Device, PageRequest};
pub use homestate_core::limits::MAX_PAGE_VALUE_BYTES;
use homestate_core::{
    item,
    scope::Scope,
    token::{Coverage, ReadPoint, ReadSet, ReadToken, Selector},
    view::ItemView,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::{Error, Item, LocalBackend, Result, local::ExecuteOnDevice};

const DEFAULT_PAGE_ITEMS: usize = 1_000;
pub const MAX_PAGE_ITEMS: usize = 10_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Get {
    pub key: String,
    /// By default the default scope.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct List {
    #[serde(default)]
    pub prefix: String,
    /// The most items in the page: 1 to 10,000, by default 1,000.
    pub limit: Option<usize>,
    /// `next_page` of the previous page.
    pub page: Option<String>,
    /// By default the default scope.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListConflicts {
    /// The most items in the page: 1 to 10,000, by default 1,000.
    pub limit: Option<usize>,
    /// `next_page` of the previous page.
    pub page: Option<String>,
    /// By default the default scope.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ItemPage {
    /// In key order.
    pub items: Vec<Item>,
    /// On the last page only: the read of the whole prefix, including the keys that are absent.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<ReadToken>,
    /// On every page but the last.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_page: Option<String>,
}

impl ExecuteOnDevice for Get {
    async fn execute(self, backend: &LocalBackend) -> Result<Item> {
        // One index lookup is cheaper than `block_in_place`.
        backend.get_device().read(|view| view.begin_item_access().map(|()| get_item(view, &self)))?
    }
}

impl ExecuteOnDevice for List {
    async fn execute(self, backend: &LocalBackend) -> Result<ItemPage> {
        let device = backend.get_device();
        block_in_place(|| {
            let prefix = device.open_scope(self.scope.as_deref())?.get_scope().encode_prefix(&self.prefix)?;
            device.read_prefix(&prefix, |view| Ok(list_items(view, &self)))
        })?
    }
}

impl ExecuteOnDevice for ListConflicts {
    async fn execute(self, backend: &LocalBackend) -> Result<ItemPage> {
        block_in_place(|| list_conflicts(backend.get_device(), &self))
    }
}

fn list_conflicts(device: &Device, request: &ListConflicts) -> Result<ItemPage> {
    let scope = device.open_scope(request.scope.as_deref())?.get_scope();
    let prefix = &scope.encode_prefix("")?;
    let has_seen = |point: &ReadPoint| Ok(device.read(|view| Ok(point.is_covered_by(view)?))?);
    let (first_token, after_key) = request.page.as_deref().map(|text| resume_page(text, has_seen)).transpose()?.unzip();
    let page = PageRequest { after_key, limit: Some(resolve_limit(request.limit)?) };
    let holds_scope = device.read(|view| view.holds_prefix(prefix))?;
    let (items, token, last_key) = if scope.get_id().is_none() {
        let page = device.prefetch_page(prefix, &page, true)?;
        (page.items, page.token, page.next_after_key)
    } else {
        let (items, token, is_exhausted) = device.fetch_stored_page(scope, prefix, &page, true)?;
        let last_key = items.last().filter(|_| !is_exhausted).map(|item| item.key.clone());
        (items, token, last_key)
    };
    if first_token.as_ref().is_some_and(|first| {
        (first.read.coverage, first.point.origin, &first.read.selector)
            != (Coverage::Conflicts, token.point.origin, &token.read.selector)
    }) {
        return Err(build_page_error());
    }
    let items = items.into_iter().filter_map(|item| Item::decode(scope, item, token.point.clone())).collect();
    let (point, mut token) = (token.point.clone(), first_token.unwrap_or(token).with_coverage(Coverage::Conflicts));
    // A leaf lists only the conflicts of its subscription, so its token must not stand for the others.
    match (holds_scope, &last_key) {
        (false, None) => token.read.coverage = Coverage::NoItems,
        (false, Some(_)) => token.point.invalidate(),
        (true, _) => {}
    }
    let next_page = last_key.map(|key| encode_page(&token, &key, point));
    Ok(ItemPage { items, token: next_page.is_none().then_some(token), next_page })
}

pub fn get_item(view: &mut dyn ItemView, request: &Get) -> Result<Item> {
    let scope = Scope::open(view, request.scope.as_deref())?;
    let key = scope.encode_key(&request.key)?;
    view.check_subscribed(&key)?;
    Ok(Item::decode(scope, view.get_item(&key)?, view.get_read_point()?).expect("the key is encoded here"))
}

pub fn list_items(view: &mut dyn ItemView, request: &List) -> Result<ItemPage> {
    let scope = Scope::open(view, request.scope.as_deref())?;
    let prefix = &scope.encode_prefix(&request.prefix)?;
    view.check_subscribed(prefix)?;
    let mut page = PageBuilder::new(request.limit)?;
    let point = view.get_read_point()?;
    let (mut token, mut after_key) = match &request.page {
        None => (ReadToken::for_prefix(prefix, false, point.clone()).with_coverage(Coverage::NoItems), None),
        Some(text) => {
            resume_page(text, |point| Ok(point.is_covered_by(view)?)).map(|(token, key)| (token, Some(key)))?
        }
    };
    validate_token_prefix(&token, prefix)?;
    if token.read.coverage == Coverage::Conflicts {
        return Err(build_page_error());
    }
    token.point.check_origin(view)?;
    loop {
        // One item more than fits shows whether another page follows.
        let fetch_count = if page.get_last_key_if_full().is_some() { 1 } else { page.limit - page.items.len() + 1 };
        let (items, is_exhausted) =
            scope.fetch_page(after_key.as_deref(), fetch_count, MAX_PAGE_VALUE_BYTES, |after_key, limit| {
                view.fetch_items(prefix, after_key, limit)
            })?;
        for item in items {
            if let Some(last_key) = page.get_last_key_if_full() {
                let next_page = Some(encode_page(&token, last_key, point));
                return Ok(ItemPage { items: page.items, token: None, next_page });
            }
            token.read.is_flagged |= item.is_conflict();
            page.push(view, scope, item, &point);
        }
        if is_exhausted {
            if token.point != point && token.point.origin.is_some() && has_changed(view, &token)? {
                token.last_page_point = Some(Box::new(point));
            }
            return Ok(ItemPage {
                items: page.items,
                token: Some(token.with_coverage(Coverage::AllItems)),
                next_page: None,
            });
        }
        after_key = page.items.last().map(|item| item.token.read.get_name().to_owned());
    }
}

fn has_changed(view: &mut dyn ItemView, token: &ReadToken) -> Result<bool> {
    Ok(!ReadSet::from_tokens(view, std::slice::from_ref(token))?.find_stale_keys(view)?.is_empty())
}

struct PageBuilder {
    items: Vec<Item>,
    limit: usize,
    value_bytes: usize,
}

impl PageBuilder {
    fn new(limit: Option<usize>) -> Result<Self> {
        Ok(Self { items: Vec::new(), limit: resolve_limit(limit)?, value_bytes: 0 })
    }

    fn push(&mut self, view: &dyn ItemView, scope: Scope, item: item::Item, point: &ReadPoint) {
        self.value_bytes += view.count_value_bytes(&item);
        self.items.extend(Item::decode(scope, item, point.clone()));
    }

    /// Returns a stored key.
    fn get_last_key_if_full(&self) -> Option<&str> {
        let is_full = self.items.len() >= self.limit || self.value_bytes >= MAX_PAGE_VALUE_BYTES;
        self.items.last().filter(|_| is_full).map(|item| item.token.read.get_name())
    }
}

pub fn resolve_limit(limit: Option<usize>) -> Result<usize> {
    match limit.unwrap_or(DEFAULT_PAGE_ITEMS) {
        limit @ 1..=MAX_PAGE_ITEMS => Ok(limit),
        limit => Err(Error::invalid_input(format!("limit is {limit}; it must be 1 to {MAX_PAGE_ITEMS}"))),
    }
}

pub(crate) fn build_page_error() -> Error {
    Error::invalid_input("the page cursor is malformed; pass it unchanged")
}

/// Returns the text form of the point at which a page was read.
pub(crate) fn format_point(point: ReadPoint) -> String {
    ReadToken::for_prefix("", false, point).with_coverage(Coverage::NoItems).to_string()
}

fn encode_page(token: &ReadToken, last_key: &str, point: ReadPoint) -> String {
    let cursor = format!("{token}.{}", URL_SAFE_NO_PAD.encode(last_key));
    if point == token.point { cursor } else { format!("{cursor}.{}", format_point(point)) }
}

/// Returns the token of the first page from the cursor of a later one.
pub fn parse_page_token(cursor: &str) -> Option<ReadToken> {
    cursor.split('.').next()?.parse().ok()
}

/// Returns the token of the first page, and the last key of the previous one.
fn resume_page(text: &str, has_seen: impl FnOnce(&ReadPoint) -> Result<bool>) -> Result<(ReadToken, String)> {
    let decode = || {
        let mut parts = text.splitn(3, '.');
        let token: ReadToken = parts.next()?.parse().ok()?;
        let key = String::from_utf8(URL_SAFE_NO_PAD.decode(parts.next()?).ok()?).ok()?;
        let previous_page = parts.next().map_or_else(|| Ok(token.clone()), str::parse::<ReadToken>).ok()?;
        Some((token, key, previous_page.point))
    };
    let (mut token, key, previous_point) = decode().ok_or_else(build_page_error)?;
    if !has_seen(&previous_point)? {
        token.point.invalidate();
    }
    Ok((token, key))
}

pub(crate) fn validate_token_prefix(token: &ReadToken, prefix: &str) -> Result<()> {
    match &token.read.selector {
        Selector::Prefix(name) if name == prefix => Ok(()),
        _ => Err(Error::invalid_input(format!(
            "the cursor belongs to a read of {:?}, not to prefix {prefix:?}",
            token.read.get_name()
        ))),
    }
}
