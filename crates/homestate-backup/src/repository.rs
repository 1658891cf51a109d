//! The objects of a backup location: their names, their contents, and pruning.

use std::{collections::HashSet, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use homestate_core::{
    Cursor, HouseholdId, Position, knowledge::EpochHistory, log::ActorEntry, membership::directory::is_directory,
};
use homestate_storage::{decode_document, encode_document};
use object_store::{
    ObjectStore, ObjectStoreExt,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{BackupError, Result};

/// The Unix time in milliseconds at which a backup started. Later backups have greater ids.
pub type BackupId = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupSummary {
    pub id: BackupId,
    pub shard_count: u32,
    pub household_count: u64,
    /// The cluster's own state that a restore must bring back. It is opaque here.
    pub cluster_state: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HouseholdBackup {
    pub id: HouseholdId,
    pub head: Cursor,
    /// In position order. Together they hold every write that is live at `head`.
    pub chunks: Vec<Chunk>,
    /// Names a [`HouseholdState`].
    pub state_object: String,
}

/// Names a list of records, of which the writes after `after` count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub after: Position,
    pub object: String,
    pub byte_count: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HouseholdState {
    pub epochs: EpochHistory,
    pub actors: Vec<ActorEntry>,
    pub live_positions: Bytes,
}

/// A backup location. One backup or prune at a time may use it.
#[derive(Clone, Debug)]
pub struct Repository {
    store: Arc<dyn ObjectStore>,
}

impl Repository {
    /// Opens `s3://BUCKET/PREFIX` or an absolute directory, which must exist.
    ///
    /// S3 is configured by the `AWS_*` entries of `environment`. An access key is required: no
    /// instance metadata service is ever queried.
    pub fn open(location: &str, environment: impl IntoIterator<Item = (String, String)>) -> Result<Self> {
        let build_error = |cause: String| BackupError::InvalidLocation { location: location.to_owned(), cause };
        let Some(bucket_and_prefix) = location.strip_prefix("s3://") else {
            if !location.starts_with('/') {
                return Err(build_error("expected an absolute directory or s3://BUCKET/PREFIX".to_owned()));
            }
            let store = LocalFileSystem::new_with_prefix(location).map_err(|error| build_error(error.to_string()))?;
            return Ok(Self { store: Arc::new(store.with_fsync(true).with_automatic_cleanup(true)) });
        };
        let (bucket, prefix) = bucket_and_prefix.split_once('/').unwrap_or((bucket_and_prefix, ""));
        let mut builder = AmazonS3Builder::new();
        for (name, value) in environment.into_iter().filter(|(name, _)| name.starts_with("AWS_")) {
            if let Ok(key) = name.to_ascii_lowercase().parse() {
                builder = builder.with_config(key, value);
            }
        }
        let required_keys = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey];
        if required_keys.iter().any(|key| builder.get_config_value(key).is_none()) {
            return Err(build_error(
                "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set on every node".to_owned(),
            ));
        }
        // An error means that the process has already chosen a provider.
        #[allow(deprecated, reason = "ring builds with only a C compiler")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let store = builder.with_bucket_name(bucket).build().map_err(|error| build_error(error.to_string()))?;
        Ok(Self { store: Arc::new(PrefixStore::new(store, prefix)) })
    }

    /// Returns the id for a backup that starts at `now_ms`, even if the clock has moved backward.
    pub async fn allocate_backup_id(&self, now_ms: u64) -> Result<BackupId> {
        Ok(self.list_backup_ids().await?.last().map_or(now_ms, |last| now_ms.max(last + 1)))
    }

    /// Completes a backup, once every shard has been backed up. Fails if one has not.
    pub async fn complete_backup(&self, id: BackupId, shard_count: u32, cluster_state: Bytes) -> Result<BackupSummary> {
        self.check_newest(id, |newest_id| newest_id <= id).await?;
        let mut household_count = 0;
        for shard in 0..shard_count {
            let households = self.read_shard(id, shard).await?.into_iter();
            household_count += households.filter(|household| !is_directory(household.id)).count() as u64;
        }
        let summary = BackupSummary { id, shard_count, household_count, cluster_state };
        self.write_object(&format!("backups/{id}"), &summary).await?;
        Ok(summary)
    }

    /// Returns the ids of the complete backups, oldest first.
    pub async fn list_backup_ids(&self) -> Result<Vec<BackupId>> {
        let objects: Vec<_> = self.store.list(Some(&"backups".into())).try_collect().await?;
        let mut ids: Vec<_> = objects.iter().filter_map(|object| parse_backup_id(&object.location)).collect();
        ids.sort_unstable();
        Ok(ids)
    }

    /// Returns the complete backup `id`, or the newest one.
    pub async fn read_summary(&self, id: Option<BackupId>) -> Result<BackupSummary> {
        let found = self.list_backup_ids().await?.into_iter().rfind(|other| id.is_none_or(|id| id == *other));
        self.read_object(&format!("backups/{}", found.ok_or(BackupError::NotFound(id))?)).await
    }

    /// Keeps the newest `keep_count` complete backups, at least one, and deletes every object that
    /// only older or abandoned backups use. Returns the number of deleted objects.
    pub async fn prune_backups(&self, keep_count: usize) -> Result<u64> {
        let ids = self.list_backup_ids().await?;
        let Some(&newest_id) = ids.last() else { return Ok(0) };
        let mut used_objects = HashSet::new();
        for &id in ids.iter().rev().take(keep_count.max(1)) {
            used_objects.insert(format!("backups/{id}"));
            for shard in 0..self.read_summary(Some(id)).await?.shard_count {
                used_objects.insert(build_shard_name(id, shard));
                for household in self.read_shard(id, shard).await? {
                    used_objects.extend(household.chunks.into_iter().map(|chunk| chunk.object));
                    used_objects.insert(household.state_object);
                }
            }
        }
        let mut deleted_count = 0;
        // Summaries go first, so that an interrupted prune leaves no complete backup damaged.
        for prefix in ["backups", "shards", "data"] {
            let unused_paths =
                self.store.list(Some(&prefix.into())).map_ok(|object| object.location).try_filter(|path| {
                    let is_old = parse_backup_id(path).is_some_and(|id| id <= newest_id);
                    std::future::ready(is_old && !used_objects.contains(path.as_ref()))
                });
            let unused_paths: Vec<_> = unused_paths.try_collect().await?;
            deleted_count += unused_paths.len() as u64;
            let deletions = self.store.delete_stream(futures::stream::iter(unused_paths).map(Ok).boxed());
            deletions.try_for_each(|_| std::future::ready(Ok(()))).await?;
        }
        Ok(deleted_count)
    }

    /// Fails unless the newest complete backup, if any, permits a change to the backup `id`.
    pub(crate) async fn check_newest(&self, id: BackupId, is_allowed: impl FnOnce(BackupId) -> bool) -> Result<()> {
        match self.list_backup_ids().await?.pop() {
            Some(newest_id) if !is_allowed(newest_id) => Err(BackupError::Superseded { id, newest_id }),
            _ => Ok(()),
        }
    }

    pub(crate) async fn read_shard(&self, id: BackupId, shard: u32) -> Result<Vec<HouseholdBackup>> {
        self.read_object(&build_shard_name(id, shard)).await
    }

    pub(crate) async fn read_object<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let bytes = self.store.get(&name.into()).await?.bytes().await?;
        Ok(decode_document(name.as_ref(), &bytes)?)
    }

    /// Returns the size of the object.
    pub(crate) async fn write_object(&self, name: &str, value: &(impl Serialize + Sync)) -> Result<u64> {
        let bytes = encode_document(value);
        let byte_count = bytes.len() as u64;
        self.store.put(&name.into(), bytes.into()).await?;
        Ok(byte_count)
    }
}

pub(crate) fn build_shard_name(id: BackupId, shard: u32) -> String {
    format!("shards/{id}/{shard}")
}

fn parse_backup_id(path: &Path) -> Option<BackupId> {
    path.parts().nth(1)?.as_ref().parse().ok()
}
