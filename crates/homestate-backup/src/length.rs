//! Writes a stream's length, the one object whose content changes.
//!
//! A request to S3 that has failed may still be applied later. So each write names the version that it replaces, and a
//! late one cannot lower the length.

use bytes::Bytes;
use object_store::{Error, PutMode, PutResult, UpdateVersion};

use crate::{Repository, Result, repository::encode_object};

#[derive(Debug, Default)]
pub(crate) struct LengthWriter {
    /// That of the object when it was last written or read.
    entity_tag: Option<String>,
    /// Whether the store supports `If-Match`, once a write has shown that.
    has_if_match: Option<bool>,
}

impl LengthWriter {
    pub async fn write_length(&mut self, repository: &Repository, name: String, length: u64) -> Result<()> {
        if repository.is_directory() || self.has_if_match == Some(false) {
            return repository.write_object(name, &length).await.map(drop);
        }
        let bytes = encode_object(&length);
        let mut result = self.replace_object(repository, &name, bytes.clone()).await;
        // A write whose reply was lost, or a rollback of the location, has changed the object.
        if let Err(Error::Precondition { .. } | Error::AlreadyExists { .. } | Error::NotFound { .. }) = result {
            self.entity_tag = repository.read_metadata(&name).await?.and_then(|metadata| metadata.e_tag);
            result = self.replace_object(repository, &name, bytes).await;
        }
        match result {
            Err(error) if self.has_if_match.is_none() && is_refusal(&error) => {
                repository.write_object(name, &length).await?;
                tracing::warn!(%error, "the backup store does not support If-Match; continuing without it");
                self.has_if_match = Some(false);
                Ok(())
            }
            result => Ok(result?),
        }
    }

    async fn replace_object(&mut self, repository: &Repository, name: &str, bytes: Bytes) -> object_store::Result<()> {
        let version = self.entity_tag.clone().map(|tag| UpdateVersion { e_tag: Some(tag), version: None });
        let PutResult { e_tag, .. } =
            repository.put_bytes(name, bytes, version.map_or(PutMode::Create, PutMode::Update)).await?;
        if std::mem::replace(&mut self.entity_tag, e_tag).is_some() {
            self.has_if_match = Some(true);
        }
        Ok(())
    }
}

/// Reports whether a store without `If-Match` may answer `error`. `object_store` has the status only in its message.
fn is_refusal(error: &Error) -> bool {
    let message = error.to_string();
    !matches!(error, Error::Generic { .. })
        || ["400 Bad Request", "501 Not Implemented"].iter().any(|status| message.contains(status))
}
