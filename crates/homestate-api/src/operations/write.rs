//! Puts, deletes and transactions.

use std::{collections::HashSet, sync::Arc};

use base64::{Engine, engine::general_purpose::STANDARD};
use bytes::Bytes;
use homestate::{Caller, StoreTransaction};
use homestate_core::{
    Version,
    contract::{JsonText, WriteId},
    delegation::Delegation,
    limits,
    scope::Scope,
    token::ReadToken,
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::{Error, LocalBackend, Result, deserialize_value, item::is_false, local::ExecuteOnDevice};

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Put {
    pub key: String,
    /// A string is stored as its content, and any other JSON as its text.
    #[serde(default, deserialize_with = "deserialize_value")]
    #[schemars(with = "Option<JsonText>")]
    pub value: Option<String>,
    /// Replaces `value` for binary data.
    pub value_base64: Option<String>,
    /// The token of a read of this key. The write supersedes exactly what that read saw.
    pub replaces: Option<ReadToken>,
    /// Without `replaces`, allows superseding another writer's version. Otherwise that is refused with the current item.
    #[serde(default, skip_serializing_if = "is_false")]
    pub overwrite: bool,
    /// A retry with the same id stores nothing and returns the same result.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
    /// By default the default scope.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Delete {
    pub key: String,
    /// The token of a read of this key. The delete supersedes exactly what that read saw.
    pub replaces: Option<ReadToken>,
    /// Without `replaces`, allows superseding another writer's version. Otherwise that is refused with the current item.
    #[serde(default, skip_serializing_if = "is_false")]
    pub overwrite: bool,
    /// A retry with the same id stores nothing and returns the same result.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
    /// By default the default scope.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<String>,
}

/// One write of a transaction. It has exactly one of `value`, `value_base64` and `deleted`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ItemWrite {
    pub key: String,
    /// A string is stored as its content, and any other JSON as its text.
    #[serde(default, deserialize_with = "deserialize_value", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<JsonText>")]
    pub value: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value_base64: Option<String>,
    #[serde(default, skip_serializing_if = "is_false")]
    pub deleted: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replaces: Option<ReadToken>,
    /// Without `replaces`, allows superseding another writer's version. Otherwise that is refused with the current item.
    #[serde(default, skip_serializing_if = "is_false")]
    pub overwrite: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Write {
    #[serde(deserialize_with = "limits::deserialize_list::<_, _, { limits::MAX_WRITES_PER_TRANSACTION }>")]
    pub writes: Vec<ItemWrite>,
    /// Sets `overwrite` in each write.
    #[serde(default, skip_serializing_if = "is_false")]
    pub overwrite: bool,
    /// A retry with the same id stores nothing and returns the same result.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
    /// By default the default scope.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Written {
    pub version: Version,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct WrittenTransaction {
    /// In the order of the writes.
    pub versions: Vec<Version>,
}

/// An [`ItemWrite`] that is within the limits, in its stored form.
#[derive(Clone, Debug, Serialize)]
pub struct DecodedWrite {
    pub key: String,
    /// `None` for a delete.
    pub value: Option<Bytes>,
    pub replaces: Option<ReadToken>,
    /// It is no part of the content that a `request_id` identifies.
    #[serde(skip)]
    pub overwrite: bool,
}

impl ItemWrite {
    fn decode(self) -> Result<DecodedWrite> {
        let Self { key, value, value_base64, deleted, replaces, overwrite } = self;
        let build_error = |cause: &str| Error::invalid_input(format!("the write of key {key:?} {cause}"));
        let value: Option<Bytes> = match (value, value_base64, deleted) {
            (Some(text), None, false) => Some(text.into()),
            (None, Some(encoded), false) => {
                let decoded = STANDARD.decode(encoded);
                Some(decoded.map_err(|error| build_error(&format!("has an invalid value_base64: {error}")))?.into())
            }
            (None, None, true) => None,
            (None, None, false) => return Err(build_error("has no value")),
            _ => return Err(build_error("has more than one of value, value_base64 and deleted")),
        };
        Ok(DecodedWrite { key, value, replaces, overwrite })
    }
}

impl Write {
    /// Returns the stored form of the writes in `scope`, which is the opened [`Self::scope`]. A private one needs a `random_seed`.
    pub fn decode(self, scope: Scope, random_seed: &[u8]) -> Result<(Option<WriteId>, Vec<DecodedWrite>)> {
        // A retry must have the same content, and the receipt's hash must not cover plaintext.
        let nonce_seed = self.request_id.as_ref().map_or(random_seed, String::as_bytes);
        let decode = |write: ItemWrite| {
            let write = ItemWrite { overwrite: write.overwrite || self.overwrite, ..write }.decode()?;
            let (key, value) = scope.encode_write(&write.key, write.value, nonce_seed)?;
            Ok(DecodedWrite { key, value, ..write })
        };
        let writes = self.writes.into_iter().map(decode).collect::<Result<Vec<_>>>()?;
        limits::validate_transaction(writes.iter().map(|write| (write.key.as_str(), write.value.as_deref())))?;
        let mut keys = HashSet::new();
        if let Some(write) = writes.iter().find(|write| !keys.insert(&write.key)) {
            return Err(Error::invalid_input(format!("the transaction writes key {:?} twice", write.key)));
        }
        Ok((self.request_id.map(|request_id| WriteId::new(request_id, &writes)).transpose()?, writes))
    }
}

impl From<Put> for Write {
    fn from(Put { key, value, value_base64, replaces, overwrite, request_id, scope }: Put) -> Self {
        Self {
            writes: vec![ItemWrite { key, value, value_base64, replaces, ..ItemWrite::default() }],
            overwrite,
            request_id,
            scope,
        }
    }
}

impl From<Delete> for Write {
    fn from(Delete { key, replaces, overwrite, request_id, scope }: Delete) -> Self {
        Self {
            writes: vec![ItemWrite { key, deleted: true, replaces, ..ItemWrite::default() }],
            overwrite,
            request_id,
            scope,
        }
    }
}

impl ExecuteOnDevice for Put {
    async fn execute(self, backend: &LocalBackend) -> Result<Written> {
        Ok(Written { version: save_writes(backend, backend.get_caller(), self.into(), None)?[0] })
    }
}

impl ExecuteOnDevice for Delete {
    async fn execute(self, backend: &LocalBackend) -> Result<Written> {
        Ok(Written { version: save_writes(backend, backend.get_caller(), self.into(), None)?[0] })
    }
}

impl ExecuteOnDevice for Write {
    async fn execute(self, backend: &LocalBackend) -> Result<WrittenTransaction> {
        Ok(WrittenTransaction { versions: save_writes(backend, backend.get_caller(), self, None)? })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DelegatedWrite {
    /// Its `replaces` is as a token in an action's `session_reads`, so it also supersedes the caller's own writes.
    pub write: ItemWrite,
    /// Under these prefixes the write has the device's rights.
    #[serde(default)]
    pub allowed_prefixes: Vec<String>,
    /// By default the default scope.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<String>,
}

impl ExecuteOnDevice for DelegatedWrite {
    async fn execute(self, backend: &LocalBackend) -> Result<Written> {
        let caller = backend.get_caller().with_session_reads(self.write.replaces.as_slice());
        let writes = vec![ItemWrite { replaces: None, ..self.write }];
        let write = Write { writes, overwrite: false, request_id: None, scope: self.scope };
        let delegation = Delegation::new(self.allowed_prefixes);
        Ok(Written { version: save_writes(backend, caller.into(), write, Some(delegation))?[0] })
    }
}

fn save_writes(
    backend: &LocalBackend,
    caller: Arc<Caller>,
    write: Write,
    delegation: Option<Delegation>,
) -> Result<Vec<Version>> {
    let device = backend.get_device();
    let scoped = device.open_scope(write.scope.as_deref())?;
    let (id, decoded) = write.decode(scoped.get_scope(), &scoped.generate_nonce_seed())?;
    let convert = |DecodedWrite { key, value, replaces, .. }| homestate::Write { key, value, replaces };
    let save = |transaction: &mut StoreTransaction<'_>| -> homestate::Result<Vec<Version>> {
        if let Some(delegation) = &delegation {
            let writes = decoded.iter().map(|write| (write.key.as_str(), write.value.as_deref()));
            delegation.declare_for_writes(transaction, writes)?;
        }
        // The receipt must replicate, and be lost, together with the writes.
        let mut versions = Vec::with_capacity(decoded.len());
        for writes in decoded.chunk_by(|write, next| write.overwrite == next.overwrite) {
            transaction.set_caller(if writes[0].overwrite { caller.with_overwrite().into() } else { caller.clone() });
            versions.extend(transaction.add_stored_writes(&Vec::from_iter(writes.iter().cloned().map(convert)))?);
        }
        Ok(versions)
    };
    Ok(block_in_place(|| {
        device.write(|transaction| {
            transaction.begin_item_access()?;
            match id {
                Some(id) => {
                    transaction.save_once(&id, decoded.iter().map(|write| (&*write.key, write.value.is_some())), save)
                }
                None => save(transaction),
            }
        })
    })?)
}
