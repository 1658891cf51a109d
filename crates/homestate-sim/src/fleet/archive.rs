//! Runs a workload with the cluster's archive on, in a directory or on a mock S3 server on loopback.
//!
//! The mock has what a backup and the archive need. It discards the bodies of segments, so it cannot be restored from.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use axum::{
    Router,
    extract::{DefaultBodyLimit, Query, State},
    http::{HeaderMap, Method, StatusCode, Uri, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use homestate_server::admin::{AdminClient, BackupPlan, BackupProgress, CompleteBackup, StartBackup};
use parking_lot::Mutex;

const BUCKET: &str = "archive";
const S3_LATENCY: Duration = Duration::from_millis(100);

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveKind {
    /// DIR/cluster/archive.
    Directory,
    /// A mock that answers after 100 ms in the measured phase.
    S3,
    /// A mock that answers with status 503 in the measured phase.
    S3Down,
}

#[derive(Default)]
struct Bucket {
    /// Each object's size and body.
    objects: Mutex<BTreeMap<String, (usize, Bytes)>>,
    is_down_when_measured: bool,
    is_measured: AtomicBool,
    /// The counts are of the measured phase.
    request_count: AtomicU64,
    received_bytes: AtomicU64,
}

pub struct Archive {
    location: String,
    /// The servers' variables. They name the mock and its credentials, so that no client looks for others.
    pub environment: Vec<(&'static str, String)>,
    bucket: Option<Arc<Bucket>>,
}

impl Archive {
    pub fn create(kind: ArchiveKind, cluster_path: &Path) -> Result<Self> {
        if kind == ArchiveKind::Directory {
            let path = std::path::absolute(cluster_path.join("archive"))?;
            std::fs::create_dir(&path)?;
            return Ok(Self { location: path.display().to_string(), environment: Vec::new(), bucket: None });
        }
        let bucket = Arc::new(Bucket { is_down_when_measured: kind == ArchiveKind::S3Down, ..Bucket::default() });
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        listener.set_nonblocking(true)?;
        let environment = [
            ("AWS_ENDPOINT", format!("http://{}", listener.local_addr()?).as_str()),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_ACCESS_KEY_ID", "mock"),
            ("AWS_SECRET_ACCESS_KEY", "mock"),
            ("NO_PROXY", "127.0.0.1"),
            ("no_proxy", "127.0.0.1"),
        ]
        .map(|(name, value)| (name, value.to_owned()));
        let router =
            Router::new().fallback(handle_request).layer(DefaultBodyLimit::disable()).with_state(bucket.clone());
        // A thread of its own keeps the mock's work away from the measurements on the main thread.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::spawn(move || {
            runtime.block_on(async { axum::serve(tokio::net::TcpListener::from_std(listener)?, router).await })
        });
        Ok(Self { location: format!("s3://{BUCKET}"), environment: environment.into(), bucket: Some(bucket) })
    }

    /// Backs up the empty cluster, which starts its archive.
    pub async fn start(&self, admin: &AdminClient) -> Result<()> {
        let request = StartBackup { location: self.location.clone(), ..StartBackup::default() };
        let plan: BackupPlan = admin.call(Method::POST, "/v1/admin/backups/start", &request).await?;
        for shard in 0..plan.shard_count {
            let path = format!("/v1/admin/shards/{shard}/backup");
            while !admin.call::<BackupProgress>(Method::POST, &path, &plan).await?.done {}
        }
        let completion = CompleteBackup { plan, keep_count: None };
        while !admin.call::<BackupProgress>(Method::POST, "/v1/admin/backups/complete", &completion).await?.done {}
        Ok(())
    }

    pub fn begin_measurement(&self) {
        self.bucket.iter().for_each(|bucket| bucket.is_measured.store(true, Relaxed));
    }

    /// Returns a note for the report.
    pub fn end_measurement(&self) -> String {
        let Some(bucket) = &self.bucket else { return "the archive was in a directory".to_owned() };
        bucket.is_measured.store(false, Relaxed);
        let (request_count, received_bytes) = (bucket.request_count.load(Relaxed), bucket.received_bytes.load(Relaxed));
        let state = if bucket.is_down_when_measured { "was down".to_owned() } else { format!("took {S3_LATENCY:?}") };
        format!("the archive's store {state} for each of {request_count} requests, which had {received_bytes} bytes")
    }
}

async fn handle_request(
    State(bucket): State<Arc<Bucket>>,
    Query(query): Query<HashMap<String, String>>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    body: Bytes,
) -> Response {
    if bucket.is_measured.load(Relaxed) {
        bucket.request_count.fetch_add(1, Relaxed);
        bucket.received_bytes.fetch_add(body.len() as u64, Relaxed);
        if bucket.is_down_when_measured {
            return StatusCode::SERVICE_UNAVAILABLE.into_response();
        }
        tokio::time::sleep(S3_LATENCY).await;
    }
    let name = uri.path().trim_start_matches('/').strip_prefix(BUCKET).unwrap_or_default().trim_start_matches('/');
    let object_headers = [(header::ETAG, "\"0\""), (header::LAST_MODIFIED, "Thu, 01 Jan 1970 00:00:00 GMT")];
    let mut objects = bucket.objects.lock();
    match method {
        Method::GET if name.is_empty() => format_listing(&objects, &query).into_response(),
        Method::GET | Method::HEAD => match objects.get(name) {
            Some((_, body)) => (object_headers, body.clone()).into_response(),
            None => StatusCode::NOT_FOUND.into_response(),
        },
        Method::PUT if headers.contains_key(header::IF_NONE_MATCH) && objects.contains_key(name) => {
            StatusCode::PRECONDITION_FAILED.into_response()
        }
        Method::PUT => {
            let kept_body = if name.contains("/streams/") { Bytes::new() } else { Bytes::copy_from_slice(&body) };
            objects.insert(name.to_owned(), (body.len(), kept_body));
            object_headers.into_response()
        }
        Method::POST if query.contains_key("delete") => delete_objects(&mut objects, &body).into_response(),
        _ => StatusCode::NOT_IMPLEMENTED.into_response(),
    }
}

/// Answers `DeleteObjects`.
fn delete_objects(objects: &mut BTreeMap<String, (usize, Bytes)>, body: &[u8]) -> String {
    let mut entries = String::new();
    for (name, _) in String::from_utf8_lossy(body).split("<Key>").skip(1).filter_map(|rest| rest.split_once("</Key>")) {
        objects.remove(name);
        entries += &format!("<Deleted><Key>{name}</Key></Deleted>");
    }
    format!("<DeleteResult>{entries}</DeleteResult>")
}

/// Answers `ListObjectsV2` in one page.
fn format_listing(objects: &BTreeMap<String, (usize, Bytes)>, query: &HashMap<String, String>) -> String {
    let prefix = query.get("prefix").cloned().unwrap_or_default();
    let (mut entries, mut directories) = (String::new(), BTreeSet::new());
    let listed = objects.range(prefix.clone()..).take_while(|(name, _)| name.starts_with(&prefix));
    for (name, (size, _)) in listed.filter(|(name, _)| Some(*name) > query.get("start-after")) {
        match query.get("delimiter").and_then(|delimiter| name[prefix.len()..].find(delimiter)) {
            Some(index) => _ = directories.insert(&name[..=prefix.len() + index]),
            None => {
                let metadata = "<ETag>\"0\"</ETag><LastModified>1970-01-01T00:00:00Z</LastModified>";
                entries += &format!("<Contents><Key>{name}</Key><Size>{size}</Size>{metadata}</Contents>");
            }
        }
    }
    entries.extend(directories.iter().map(|name| format!("<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>")));
    format!("<ListBucketResult>{entries}</ListBucketResult>")
}
