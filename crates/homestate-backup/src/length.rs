//! Writes a stream's length, the one object whose content changes.
//!
//! A request to S3 that has failed may still be applied later. So each write names the version that it replaces, and a
//! late one cannot lower the length. One probe shows whether the store supports that.

use object_store::{Error, PutMode, UpdateVersion};

use crate::{Repository, Result, error::ignore_damage, repository::encode_object, store_failure::StoreFailure};

#[derive(Debug, Default)]
pub(crate) struct LengthWriter {
    /// That of the object when it was last written or read.
    entity_tag: Option<String>,
    /// The result of the probe.
    has_if_match: Option<bool>,
    /// The last length that was written.
    written_length: Option<u64>,
    /// A write has found less than `written_length`, so the location has returned to an earlier state.
    pub has_found_rollback: bool,
}

impl LengthWriter {
    pub async fn write_length(&mut self, repository: &Repository, name: String, length: u64) -> Result<()> {
        if repository.is_directory() || self.has_if_match == Some(false) {
            self.detect_rollback(repository, &name).await?;
            repository.write_object(name, &length).await?;
        } else if self.has_if_match.is_none() {
            self.entity_tag = read_entity_tag(repository, &name).await?;
            // S3 also answers 400 to a stalled upload, and to every request with an expired token. So a refusal counts only
            // if it repeats, and the write succeeds without the header.
            let has_if_match = self.probe_if_match(repository, &name, length).await?
                || self.probe_if_match(repository, &name, length).await?;
            if !has_if_match {
                repository.write_object(name, &length).await?;
                tracing::warn!("the backup store does not support If-Match; continuing without it");
            }
            self.has_if_match = Some(has_if_match);
        } else if let Err(error) = self.replace_object(repository, &name, length).await {
            if StoreFailure::classify(&error) != StoreFailure::Conflict {
                return Err(error.into());
            }
            // A write whose reply was lost, or a rollback of the location, has changed the object.
            self.entity_tag = read_entity_tag(repository, &name).await?;
            self.detect_rollback(repository, &name).await?;
            self.replace_object(repository, &name, length).await?;
        }
        self.written_length = Some(length);
        Ok(())
    }

    async fn detect_rollback(&mut self, repository: &Repository, name: &str) -> Result<()> {
        if self.written_length.is_some() {
            repository.check_mounted().await?;
            self.has_found_rollback |= ignore_damage(repository.read_object(name).await)? < self.written_length;
        }
        Ok(())
    }

    /// Writes `length` with the object's current entity tag, and reports whether the store accepts that.
    async fn probe_if_match(&mut self, repository: &Repository, name: &str, length: u64) -> Result<bool> {
        if self.entity_tag.is_none() {
            match self.replace_object(repository, name, length).await {
                Err(error) if StoreFailure::classify(&error) == StoreFailure::Conflict => {
                    self.entity_tag = read_entity_tag(repository, name).await?
                }
                result => result?,
            }
        }
        match self.replace_object(repository, name, length).await {
            Ok(()) => Ok(true),
            Err(error) if StoreFailure::classify(&error) == StoreFailure::Unsupported => Ok(false),
            // Only a store without `If-Match` refuses the tag that the object still has.
            Err(Error::Precondition { .. }) if read_entity_tag(repository, name).await? == self.entity_tag => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    async fn replace_object(&mut self, repository: &Repository, name: &str, length: u64) -> object_store::Result<()> {
        let version = self.entity_tag.clone().map(|tag| UpdateVersion { e_tag: Some(tag), version: None });
        let mode = version.map_or(PutMode::Create, PutMode::Update);
        self.entity_tag = repository.put_bytes(name, encode_object(&length), mode).await?.e_tag;
        Ok(())
    }
}

async fn read_entity_tag(repository: &Repository, name: &str) -> Result<Option<String>> {
    Ok(repository.read_metadata(name).await?.and_then(|metadata| metadata.e_tag))
}
