//! Scopes, and the items of one.

use homestate::{PageRequest, ReadToken, ScopedItem, ScopedPage, ScopedStore};
use homestate_api::{Backend, CreateScope, ListScopes, LocalBackend};
use homestate_core::scope::ScopeId;

use crate::{
    Device, Item, ItemList, Write,
    error::{HomestateError, Result},
};

#[derive(uniffi::Record)]
pub struct ScopeInfo {
    pub name: String,
    /// As the scope was created. Unless it is private, every member is in the audience too.
    pub members: Vec<String>,
    /// The scope is encrypted, and only `members` may read it.
    pub is_private: bool,
    /// This replica stores the scope.
    pub subscribed: bool,
    /// This device can read the scope now.
    pub readable: bool,
}

impl From<homestate_api::ScopeInfo> for ScopeInfo {
    fn from(
        homestate_api::ScopeInfo { name, members, private, subscribed, readable }: homestate_api::ScopeInfo,
    ) -> Self {
        Self { name, members, is_private: private, subscribed, readable }
    }
}

impl From<ScopedItem> for Item {
    fn from(ScopedItem { item, unreadable_versions, token }: ScopedItem) -> Self {
        let flags = Vec::from_iter(item.versions.iter().map(|live| unreadable_versions.contains(&live.version)));
        let mut item = Self::new(token, item);
        item.versions.iter_mut().zip(flags).for_each(|(version, is_unreadable)| version.unreadable = is_unreadable);
        item
    }
}

impl From<ScopedPage> for ItemList {
    fn from(page: ScopedPage) -> Self {
        Self { items: page.items.into_iter().map(Into::into).collect(), token: page.token.to_string() }
    }
}

/// Fails unless `token` is of the scope of `stored_prefix`. Its changed keys would be read in the wrong one.
pub(crate) fn check_token_scope(token: &ReadToken, stored_prefix: &str) -> Result<()> {
    match ScopeId::from_key(token.read.get_name()) == ScopeId::from_key(stored_prefix) {
        true => Ok(()),
        false => Err(HomestateError::InvalidInput("the token is of another scope; watch it in that scope".to_owned())),
    }
}

/// The items of one scope. Each method is as that of `Device` with the same name.
#[derive(uniffi::Object)]
pub struct Scope {
    device: std::sync::Arc<Device>,
    name: String,
}

impl Scope {
    fn run_locally<T>(&self, call: impl FnOnce(ScopedStore<'_>) -> homestate::Result<T>) -> Result<T> {
        Ok(call(self.device.get_handle()?.open_scope(self.name.as_str())?)?)
    }
}

#[uniffi::export]
impl Scope {
    pub fn get_item(&self, key: String) -> Result<Item> {
        self.run_locally(|scope| scope.get(&key)).map(Into::into)
    }

    /// The `prefix` of a private scope is empty or ends in a slash.
    pub fn list_items(&self, prefix: String) -> Result<ItemList> {
        self.run_locally(|scope| scope.list(&prefix)).map(Into::into)
    }

    pub fn list_conflicts(&self) -> Result<ItemList> {
        self.run_locally(|scope| scope.list_conflicts("", &PageRequest::default())).map(Into::into)
    }

    pub fn list_item_page(&self, prefix: String, after_key: Option<String>, limit: u32) -> Result<ItemList> {
        let page = PageRequest { after_key, limit: Some(limit as usize) };
        self.run_locally(|scope| scope.list_page(&prefix, &page)).map(Into::into)
    }

    pub fn save_write(&self, write: Write) -> Result<String> {
        Ok(self.save_transaction(vec![write])?.remove(0))
    }

    pub fn save_transaction(&self, writes: Vec<Write>) -> Result<Vec<String>> {
        let writes = writes.into_iter().map(Write::convert).collect::<Result<Vec<_>>>()?;
        Ok(self.run_locally(|scope| scope.save_transaction(&writes))?.iter().map(ToString::to_string).collect())
    }

    /// Returns the token from which the device's `wait_for_changes` reports future changes under `prefix`.
    pub fn get_change_token(&self, prefix: String) -> Result<String> {
        if let Ok(token) = prefix.parse::<ReadToken>() {
            let stored_prefix = self.run_locally(|scope| Ok(scope.get_scope().encode_prefix("")?))?;
            return check_token_scope(&token, &stored_prefix).map(|()| prefix);
        }
        Ok(self.run_locally(|scope| scope.get_change_token(&prefix))?.to_string())
    }
}

#[uniffi::export]
impl Device {
    /// Online. Naming `members` makes the scope private, with a fixed audience. The member `cloud` admits the cloud service
    /// and the webhooks, and does not make it private.
    #[uniffi::method(default(members = []))]
    pub fn create_scope(&self, name: String, members: Vec<String>) -> Result<ScopeInfo> {
        let backend = LocalBackend::new(self.get_handle()?.clone());
        Ok(self.process.runtime.block_on(backend.call(CreateScope { name, members }))?.into())
    }

    pub fn list_scopes(&self) -> Result<Vec<ScopeInfo>> {
        let backend = LocalBackend::new(self.get_handle()?.clone());
        Ok(self.process.runtime.block_on(backend.call(ListScopes {}))?.scopes.into_iter().map(Into::into).collect())
    }

    /// Fails unless this device can read the scope.
    pub fn open_scope(self: std::sync::Arc<Self>, name: String) -> Result<Scope> {
        let scope = Scope { device: self, name };
        scope.run_locally(|_| Ok(())).map(|()| scope)
    }
}
