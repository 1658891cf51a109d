//! The reads of one response. They count for its caller only once the response is delivered.

use std::sync::Arc;

use homestate::Caller;
use homestate_core::token::ReadToken;

use crate::{Item, Response};

#[must_use]
#[derive(Default)]
pub struct PendingReads {
    /// `None` if there is nothing to record.
    caller: Option<Arc<Caller>>,
    item_tokens: Vec<ReadToken>,
    list_page: Option<ListPage>,
}

struct ListPage {
    page: Option<String>,
    next_page: Option<String>,
    token: Option<ReadToken>,
}

impl PendingReads {
    /// `page` is the cursor that a `list` request has passed.
    pub(super) fn new(caller: Arc<Caller>, page: Option<String>, response: &Response) -> Self {
        if !caller.remembers_responses() {
            return Self::default();
        }
        let mut list_page = None;
        let items: &[Item] = match response {
            Response::Get(item) => std::slice::from_ref(item),
            Response::List(list) => {
                list_page = Some(ListPage { page, next_page: list.next_page.clone(), token: list.token.clone() });
                &list.items
            }
            Response::ListConflicts(page) => &page.items,
            Response::Changes(page) => &page.items,
            Response::Search(hits) => &hits.items,
            Response::ListUnsynced(unsynced) => &unsynced.items,
            _ => return Self::default(),
        };
        Self { caller: Some(caller), item_tokens: items.iter().map(|item| item.token.clone()).collect(), list_page }
    }

    /// Call it once the client has the response.
    pub fn record(self) {
        match (self.caller, self.list_page) {
            (Some(caller), Some(ListPage { page, next_page, token })) => {
                caller.record_list_page([page.as_deref(), next_page.as_deref()], token.as_ref(), &self.item_tokens)
            }
            (Some(caller), None) => caller.record_reads(&self.item_tokens),
            (None, _) => {}
        }
    }
}
