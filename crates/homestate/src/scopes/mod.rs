//! Scopes on the device: their creation, their keys, and the conversion of items and actions to their stored form.

mod actions;
mod damage;
mod handler;
mod items;
pub(crate) mod keys;
pub(crate) mod request_ids;

use homestate_core::{
    self as core,
    request::{Request, Response},
    scope::{self, ScopeRecord},
};

pub(crate) use self::handler::DecodingHandler;
pub use self::items::{ScopedItem, ScopedPage, ScopedStore};
use crate::{Device, Result, Store};

impl Store {
    /// Returns the household's scopes as this replica knows them, by name, also those that it cannot read.
    pub fn list_scopes(&self) -> Result<Vec<ScopeRecord>> {
        self.read(damage::list_scopes)
    }

    /// Returns the names of the scopes whose audience has this device's member. [`Self::export`] omits them.
    pub fn list_own_scopes(&self) -> Result<Vec<String>> {
        let records = self.list_scopes()?.into_iter();
        Ok(records.filter(|record| record.includes_principal(self.get_principal())).map(|record| record.name).collect())
    }
}

impl Device {
    /// Creates a scope, or returns the one that has this name and audience. Online.
    ///
    /// Naming `members` makes the scope private: it is encrypted, and its audience is fixed. Otherwise the audience is every
    /// member. The member `"cloud"` adds the cloud service and the webhooks to the audience, and does not make it private.
    pub async fn create_scope(&self, name: &str, members: &[String]) -> Result<ScopeRecord> {
        let record = ScopeRecord::new(self.get_random().generate_u64(), name, members)?;
        let create = async {
            loop {
                match self.send_request(Request::Scope(scope::Request::Create(record.clone()))).await? {
                    Response::Scope(scope::Response::KeyStored) => {}
                    Response::Scope(scope::Response::Created(record)) => return Ok(record),
                    _ => {
                        return Err(core::Error::Protocol("the authority's answer is not of a scope".to_owned()).into());
                    }
                }
            }
        };
        // The request starts the connection, which clears the error of an earlier one.
        let (result, _connection): (Result<_>, _) = tokio::join!(biased; create, async { self.hold_connection() });
        let record = result?;
        // It delivers the scope's key.
        self.sync_without_effects(self.context.options.request_timeout).await.map(|_| record)
    }
}
