//! Opens a backup location, and reads, writes, lists and deletes its objects.

use std::{collections::BTreeMap, io::ErrorKind, ops::Range, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use homestate_storage::{StorageError, decode_document, decode_versioned_document, encode_versioned_document};
use object_store::{
    BackoffConfig, ClientConfigKey, ClientOptions, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode,
    PutResult, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    BackupError, Result,
    directory::{self, build_store_error},
    layout::{DataObject, Directory, ROOT, locate_owners, locate_summaries},
    store_failure::StoreFailure,
};

const FORMAT_VERSION: u32 = 2;
/// Callers repeat a failed step themselves, so the client gives up soon and an outage is reported promptly.
const RETRY_CONFIG: RetryConfig = RetryConfig {
    backoff: BackoffConfig { init_backoff: Duration::from_millis(50), max_backoff: Duration::from_secs(1), base: 2.0 },
    max_retries: 5,
    retry_timeout: Duration::from_secs(60),
};
/// A write that the store throttles is repeated for this long, after random delays.
const THROTTLING_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_THROTTLING_DELAY: Duration = Duration::from_millis(500);
/// A request to S3 fails once the store has sent nothing for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The client counts an upload as idle time, and shows no progress of it. So an upload of more than this has a timeout
/// that follows its size instead.
const SMALL_UPLOAD_BYTES: usize = 16 << 10;
/// Each attempt at such an upload has the time that it takes at one of these rates, in bytes per second.
const UPLOAD_RATES: [usize; 3] = [128 << 10, 16 << 10, 2 << 10];

/// A backup location.
#[derive(Clone, Debug)]
pub struct Repository {
    store: Arc<dyn ObjectStore>,
    /// For S3: a client without [`IDLE_TIMEOUT`].
    upload_store: Option<Arc<dyn ObjectStore>>,
    directory: Option<PathBuf>,
    /// For S3: the result of [`Self::resolve_home`].
    name: Arc<str>,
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
            return Ok(Self {
                store: Arc::new(store.with_fsync(true)),
                upload_store: None,
                directory: Some(location.into()),
                name: location.into(),
            });
        };
        let (bucket, prefix) = bucket_and_prefix.split_once('/').unwrap_or((bucket_and_prefix, ""));
        let mut builder = AmazonS3Builder::new()
            .with_retry(RETRY_CONFIG)
            .with_client_options(ClientOptions::new().with_timeout_disabled());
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
        let build_store = |builder: AmazonS3Builder| -> Result<Arc<dyn ObjectStore>> {
            let store = builder.with_bucket_name(bucket).build().map_err(|error| build_error(error.to_string()))?;
            Ok(Arc::new(PrefixStore::new(store, prefix)))
        };
        // A replica of a bucket at another store may have the same name.
        let endpoint = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
            .iter()
            .find_map(|key| builder.get_config_value(key));
        let suffix = endpoint.map(|endpoint| format!(" at {}", endpoint.trim_end_matches('/'))).unwrap_or_default();
        let name = format!("s3://{bucket}/{}{suffix}", Path::from(prefix)).into();
        let timeout_key = AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout);
        let store = build_store(builder.clone().with_config(timeout_key, format!("{}s", IDLE_TIMEOUT.as_secs())))?;
        Ok(Self { store, upload_store: Some(build_store(builder)?), directory: None, name })
    }

    pub(crate) fn is_directory(&self) -> bool {
        self.directory.is_some()
    }

    /// Lets a directory that has no repository take writes.
    pub(crate) async fn create_root(&self) -> Result<()> {
        let Some(root) = self.directory.as_ref().map(|directory| directory.join(ROOT)) else { return Ok(()) };
        Ok(run_file_operation(root, directory::create_directory).await?)
    }

    /// See [`directory::delete_staging_files`].
    pub(crate) async fn delete_staging_files(&self, reference: Option<String>) -> Result<()> {
        let Some(location) = self.directory.clone() else { return Ok(()) };
        run_blocking(move || {
            directory::delete_staging_files(&location, reference.as_deref());
            Ok(())
        })
        .await
    }

    pub(crate) async fn put_bytes(&self, name: &str, bytes: Bytes, mode: PutMode) -> object_store::Result<PutResult> {
        if let Some(location) = self.directory.clone() {
            let (file_path, name) = (location.join(name), name.to_owned());
            let write = move |_: &_| directory::write_file(&location, &name, &bytes, mode == PutMode::Overwrite);
            run_file_operation(file_path, write).await?;
            return Ok(PutResult { e_tag: None, version: None, extensions: Default::default() });
        }
        let deadline = tokio::time::Instant::now() + THROTTLING_TIMEOUT;
        loop {
            let error = match self.upload_bytes(name, bytes.clone(), mode.clone()).await {
                Err(error) => error,
                result => return result,
            };
            match StoreFailure::classify(&error) {
                StoreFailure::Throttled if tokio::time::Instant::now() < deadline => {
                    tokio::time::sleep(MAX_THROTTLING_DELAY.mul_f64(rand::random())).await;
                }
                StoreFailure::Full => {
                    let source = format!("{}: {error}", directory::FULL_LOCATION_CAUSE).into();
                    return Err(object_store::Error::Generic { store: "S3", source });
                }
                _ => return Err(error),
            }
        }
    }

    async fn upload_bytes(&self, name: &str, bytes: Bytes, mode: PutMode) -> object_store::Result<PutResult> {
        let path = Path::from(name);
        let Some(store) = self.upload_store.as_ref().filter(|_| bytes.len() > SMALL_UPLOAD_BYTES) else {
            return self.store.put_opts(&path, bytes.into(), mode.into()).await;
        };
        for rate in UPLOAD_RATES {
            let timeout = IDLE_TIMEOUT + Duration::from_secs((bytes.len() / rate) as u64);
            let upload = store.put_opts(&path, bytes.clone().into(), mode.clone().into());
            if let Ok(result) = tokio::time::timeout(timeout, upload).await {
                return result;
            }
            // A store that is silent, and not only slow, gets no further attempt.
            match self.store.head(&path).await {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Err(object_store::Error::Generic { store: "S3", source: format!("the upload of {name} timed out").into() })
    }

    /// Fails if the directory has no repository. A write would otherwise fill an empty mount point.
    pub async fn check_mounted(&self) -> Result<()> {
        let Some(directory) = &self.directory else { return Ok(()) };
        // The root alone may be left from an interrupted start.
        let result = match tokio::fs::metadata(directory.join(locate_owners().0)).await {
            Err(_) => tokio::fs::metadata(directory.join(locate_summaries().0)).await,
            found => found,
        };
        result.map(drop).map_err(|error| BackupError::InvalidLocation {
            location: directory.display().to_string(),
            cause: format!("cannot find {ROOT} in it: {error}; every node must mount the same directory"),
        })
    }

    /// Returns the location's canonical name: its path without symbolic links, or its URL with the store's endpoint.
    pub async fn resolve_home(&self) -> Result<String> {
        let Some(directory) = &self.directory else { return Ok(self.name.to_string()) };
        let path = tokio::fs::canonicalize(directory).await;
        Ok(path.map_err(|error| build_store_error("resolve", directory, error))?.display().to_string())
    }

    /// Returns the names directly under `prefix`, or `None` unless the location is a directory. A listing by
    /// [`LocalFileSystem`] omits every entry whose `stat` fails, with any error.
    async fn read_directory(&self, prefix: &str) -> Result<Option<Vec<String>>> {
        let Some(path) = self.directory.as_ref().map(|directory| directory.join(prefix)) else { return Ok(None) };
        run_blocking(move || {
            let names = std::fs::read_dir(&path)
                .and_then(|entries| entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect());
            match names {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(Some(Vec::new())),
                Err(error) => Err(build_store_error("list", &path, error).into()),
                Ok(names) => Ok(Some(names)),
            }
        })
        .await
    }

    pub(crate) async fn read_bytes(&self, name: &str) -> Result<Bytes> {
        if let Some(location) = self.directory.clone() {
            let name = name.to_owned();
            return run_blocking(move || directory::read_file(&location, &name, None)).await;
        }
        match self.store.get(&name.into()).await {
            Err(object_store::Error::NotFound { .. }) => Err(BackupError::build_damaged(name, "it does not exist")),
            result => Ok(result?.bytes().await?),
        }
    }

    /// Returns the bytes of `range` that `object` still has, or all of it if `range` is its recorded size.
    pub(crate) async fn read_range(&self, object: &DataObject, range: Range<u64>) -> Result<Bytes> {
        let name = object.name.clone();
        if range == (0..object.byte_count) {
            return self.read_bytes(&name).await;
        }
        if let Some(location) = self.directory.clone() {
            return run_blocking(move || directory::read_file(&location, &name, Some(range))).await;
        }
        match self.store.get_range(&name.as_str().into(), range.clone()).await {
            Ok(bytes) => Ok(bytes),
            // The error of a range beyond the object's end has no variant.
            Err(error) => match self.read_metadata(&name).await? {
                None => Err(BackupError::build_damaged(&name, "it does not exist")),
                Some(metadata) if metadata.size <= range.start => Ok(Bytes::new()),
                Some(_) => Err(error.into()),
            },
        }
    }

    pub(crate) async fn has_object(&self, name: &str) -> Result<bool> {
        Ok(self.read_metadata(name).await?.is_some())
    }

    pub(crate) async fn read_metadata(&self, name: &str) -> Result<Option<ObjectMeta>> {
        match self.store.head(&name.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    pub(crate) async fn read_object<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        decode_object(name, &self.read_bytes(name).await?)
    }

    pub(crate) async fn write_object(&self, name: String, value: &(impl Serialize + Sync)) -> Result<DataObject> {
        self.write_bytes(name, encode_object(value)).await
    }

    pub(crate) async fn write_bytes(&self, name: String, bytes: Bytes) -> Result<DataObject> {
        let byte_count = bytes.len() as u64;
        self.check_mounted().await?;
        let mut entity_tag = self.put_bytes(&name, bytes, PutMode::Overwrite).await?.e_tag;
        if self.is_directory() {
            entity_tag = self.read_metadata(&name).await?.and_then(|metadata| metadata.e_tag);
        }
        self.check_mounted().await?;
        Ok(DataObject::new(name, byte_count, entity_tag))
    }

    /// Writes the object only if it does not exist, and reports whether it did so.
    pub(crate) async fn create_object(&self, name: &str, bytes: Bytes) -> Result<bool> {
        match self.put_bytes(name, bytes, PutMode::Create).await {
            // S3 also reports a conflict with a concurrent write, which may then fail.
            Err(object_store::Error::AlreadyExists { .. }) if self.has_object(name).await? => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    /// Fails if the store still serves the unused object `name` after its deletion. Some stores without versioning also return
    /// a version id, so that alone proves nothing.
    pub(crate) async fn probe_versioning(&self, name: &str) -> Result<()> {
        if self.is_directory() {
            return Ok(());
        }
        let version = self.put_bytes(name, encode_object(&()), PutMode::Overwrite).await?.version;
        self.delete_objects(vec![name.to_owned()]).await?;
        let options = GetOptions { head: true, version, ..GetOptions::default() };
        if options.version.is_none() || self.store.get_opts(&Path::from(name), options).await.is_err() {
            return Ok(());
        }
        let cause = "the bucket has versioning, which would keep pruned backups and erased values".to_owned();
        Err(BackupError::InvalidLocation { location: self.name.to_string(), cause })
    }

    /// As [`Self::create_object`], but also true if an earlier attempt, whose reply was lost, wrote the same bytes.
    pub(crate) async fn claim_object(&self, name: &str, bytes: Bytes) -> Result<bool> {
        Ok(self.create_object(name, bytes.clone()).await? || self.read_bytes(name).await? == bytes)
    }

    /// Returns the objects of `directory` that follow `after`. Objects with other names are not listed.
    pub(crate) async fn list_objects<const N: usize>(
        &self,
        directory: &Directory<N>,
        after: Option<[u64; N]>,
    ) -> Result<BTreeMap<[u64; N], DataObject>> {
        let (prefix, file_names) = (Path::from(directory.0.as_str()), self.read_directory(&directory.0).await?);
        let listing = match after {
            Some(after) => self.store.list_with_offset(Some(&prefix), &directory.build_name(after).into()),
            None => self.store.list(Some(&prefix)),
        };
        let objects = listing.try_filter_map(|object| {
            let numbers = directory.parse_name(object.location.as_ref());
            let object = DataObject::new(object.location.into(), object.size, object.e_tag);
            std::future::ready(Ok(numbers.map(|numbers| (numbers, object))))
        });
        let mut objects: BTreeMap<_, _> = objects.try_collect().await?;
        for file_name in file_names.unwrap_or_default() {
            let name = format!("{}/{file_name}", directory.0);
            let is_omitted = |numbers: &[u64; N]| Some(*numbers) > after && !objects.contains_key(numbers);
            let Some(numbers) = directory.parse_name(&name).filter(is_omitted) else { continue };
            match self.store.head(&name.as_str().into()).await {
                Ok(object) => _ = objects.insert(numbers, DataObject::new(name, object.size, object.e_tag)),
                Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(objects)
    }

    pub(crate) async fn list_numbers<const N: usize>(&self, directory: &Directory<N>) -> Result<Vec<[u64; N]>> {
        Ok(self.list_objects(directory, None).await?.into_keys().collect())
    }

    /// Returns the last parts of the names of the objects and the directories that are directly under `prefix`.
    pub(crate) async fn list_children(&self, prefix: &str) -> Result<Vec<String>> {
        if let Some(names) = self.read_directory(prefix).await? {
            return Ok(names);
        }
        let listing = self.store.list_with_delimiter(Some(&prefix.into())).await?;
        let paths = listing.objects.into_iter().map(|object| object.location).chain(listing.common_prefixes);
        Ok(paths.filter_map(|path| path.filename().map(str::to_owned)).collect())
    }

    /// Returns the number of `names`. One that does not exist is no error.
    pub(crate) async fn delete_objects(&self, names: Vec<String>) -> Result<u64> {
        let object_count = names.len() as u64;
        let mut results = self.store.delete_stream(futures::stream::iter(names).map(|name| Ok(name.into())).boxed());
        while let Some(result) = results.next().await {
            if !matches!(result, Err(object_store::Error::NotFound { .. })) {
                result?;
            }
        }
        Ok(object_count)
    }
}

pub(crate) fn encode_object(value: &impl Serialize) -> Bytes {
    encode_versioned_document(FORMAT_VERSION, value).into()
}

/// Objects of version 1 are read too. Only data objects, whose types are unchanged, are named by both versions.
pub(crate) fn decode_object<T: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<T> {
    let result = match decode_versioned_document(FORMAT_VERSION, name.as_ref(), bytes) {
        Err(StorageError::UnsupportedVersion { version: 1, .. }) => decode_document(name.as_ref(), bytes),
        result => result,
    };
    result.map_err(|error| match error {
        StorageError::Corrupt { cause, .. } => BackupError::build_damaged(name, cause),
        // The checksum does not cover the version, and the root's name fixes it.
        other @ StorageError::UnsupportedVersion { .. } if name.starts_with(ROOT) => {
            BackupError::build_damaged(name, other)
        }
        other => other.into(),
    })
}

pub(crate) async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(operation).await.map_err(|error| match error.is_cancelled() {
        true => BackupError::from(object_store::Error::from(error)),
        false => homestate_core::Error::Storage(error.to_string()).into(),
    })?
}

async fn run_file_operation(
    path: PathBuf,
    operation: impl FnOnce(&std::path::Path) -> std::io::Result<()> + Send + 'static,
) -> object_store::Result<()> {
    tokio::task::spawn_blocking(move || operation(&path).map_err(|error| build_store_error("write", &path, error)))
        .await?
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
        net::{TcpListener, TcpStream},
        time::sleep,
    };

    use super::*;

    const CHUNK_BYTES: usize = 256 << 10;
    /// At one a second, a transfer outlasts the library's default timeout.
    const CHUNK_COUNT: usize = 32;

    async fn serve_slow_request(socket: TcpStream) -> std::io::Result<()> {
        let (mut socket, mut head, mut chunk) = (BufReader::new(socket), String::new(), vec![0; CHUNK_BYTES]);
        while socket.read_line(&mut head).await? > 2 {}
        let (upload_count, download_count) = if head.starts_with("PUT") { (CHUNK_COUNT, 0) } else { (0, CHUNK_COUNT) };
        for _ in 0..upload_count {
            sleep(Duration::from_secs(1)).await;
            socket.read_exact(&mut chunk).await?;
        }
        let length = download_count * CHUNK_BYTES;
        socket
            .write_all(format!("HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: {length}\r\n\r\n").as_bytes())
            .await?;
        for _ in 0..download_count {
            sleep(Duration::from_secs(1)).await;
            socket.write_all(&chunk).await?;
        }
        Ok(())
    }

    #[tokio::test]
    async fn slow_transfers_are_not_aborted() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serve_slow_request(socket));
            }
        });
        let environment = [
            ("ENDPOINT", &*endpoint),
            ("ALLOW_HTTP", "true"),
            ("ACCESS_KEY_ID", "test"),
            ("SECRET_ACCESS_KEY", "test"),
        ];
        let environment = environment.map(|(name, value)| (format!("AWS_{name}"), value.to_owned()));
        let repository = Repository::open("s3://bucket/prefix", environment).unwrap();
        let bytes = Bytes::from(vec![0; CHUNK_COUNT * CHUNK_BYTES]);
        let (upload, download) = tokio::join!(repository.create_object("a", bytes.clone()), repository.read_bytes("b"));
        let results = [upload, download.map(|downloaded| downloaded == bytes)];
        assert!(matches!(results, [Ok(true), Ok(true)]), "{results:?}");
    }
}
