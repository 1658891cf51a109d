//! Conflicts and late requests, against an S3 store in memory.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    Router,
    extract::State,
    http::{HeaderMap, Method, StatusCode, Uri},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use homestate_backup::*;

type Request = (Method, Uri, HeaderMap, Bytes);

#[derive(Default)]
struct Store {
    objects: BTreeMap<String, Bytes>,
    /// The answer to the next `fault_count` writes, which are not applied but kept in `delayed_requests`.
    fault_status: StatusCode,
    fault_count: usize,
    delayed_requests: Vec<Request>,
    /// The answer to every request with `If-Match`.
    if_match_status: Option<StatusCode>,
    /// Only the next such request gets that answer.
    is_if_match_status_transient: bool,
    ignores_if_none_match: bool,
    /// With any value a `PUT` returns a version id. With `true` that version stays readable.
    keeps_versions: Option<bool>,
    /// The time that each `PUT` takes.
    write_delay: Duration,
}

fn compute_tag(bytes: &Bytes) -> String {
    format!("\"{:08x}\"", crc32fast::hash(&bytes[..bytes.len().saturating_sub(4)]))
}

impl Store {
    fn apply_request(&mut self, (method, uri, headers, body): Request) -> Response {
        if method == Method::POST {
            let body = String::from_utf8_lossy(&body);
            let key = body.split_once("<Key>").unwrap().1.split_once("</Key>").unwrap().0;
            self.objects.remove(&format!("/bucket/{key}"));
            return format!("<DeleteResult><Deleted><Key>{key}</Key></Deleted></DeleteResult>").into_response();
        }
        if uri.query().is_some_and(|query| query.contains("versionId")) {
            let status = if self.keeps_versions == Some(true) { StatusCode::OK } else { StatusCode::NOT_FOUND };
            return (status, [("etag", "\"0\"")], "kept").into_response();
        }
        if uri.query().is_some() {
            return "<ListBucketResult></ListBucketResult>".into_response();
        }
        let current = self.objects.get(uri.path());
        if method != Method::PUT {
            let Some(bytes) = current else { return StatusCode::NOT_FOUND.into_response() };
            return ([("etag", compute_tag(bytes))], bytes.clone()).into_response();
        }
        let expected_tag = headers.get("if-match").map(|tag| tag.to_str().unwrap().to_owned());
        if let Some(status) = self.if_match_status.filter(|_| expected_tag.is_some()) {
            self.if_match_status.take_if(|_| self.is_if_match_status_transient);
            return status.into_response();
        }
        if headers.contains_key("if-none-match") && current.is_some() && !self.ignores_if_none_match
            || expected_tag.is_some() && expected_tag != current.map(compute_tag)
        {
            return StatusCode::PRECONDITION_FAILED.into_response();
        }
        self.objects.insert(uri.path().to_owned(), body.clone());
        match self.keeps_versions {
            Some(_) => [("etag", compute_tag(&body)), ("x-amz-version-id", "1".to_owned())].into_response(),
            None => [("etag", compute_tag(&body))].into_response(),
        }
    }

    fn get_length_object(&self) -> Bytes {
        self.objects.iter().find(|(name, _)| name.contains("stream-lengths")).unwrap().1.clone()
    }
}

async fn start_store(store: Store) -> (Arc<Mutex<Store>>, Repository) {
    let handle_request = async |State(store): State<Arc<Mutex<Store>>>, method, uri, headers, body| {
        let (write_delay, request): (_, Request) = (store.lock().unwrap().write_delay, (method, uri, headers, body));
        if request.0 == Method::PUT && !write_delay.is_zero() {
            tokio::time::sleep(write_delay).await;
        }
        let mut store = store.lock().unwrap();
        if request.0 != Method::PUT || store.fault_count == 0 {
            return store.apply_request(request);
        }
        store.fault_count -= 1;
        store.delayed_requests.push(request);
        store.fault_status.into_response()
    };
    let (store, listener) = (Arc::new(Mutex::new(store)), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(handle_request).with_state(store.clone())).into_future());
    let environment =
        [("ENDPOINT", &*endpoint), ("ALLOW_HTTP", "true"), ("ACCESS_KEY_ID", "test"), ("SECRET_ACCESS_KEY", "test")];
    let environment = environment.map(|(name, value)| (format!("AWS_{name}"), value.to_owned()));
    (store, Repository::open("s3://bucket/prefix", environment).unwrap())
}

async fn write_segment(writer: &mut StreamWriter) -> Result<WriteOutcome> {
    writer.write_segment(&mut Flush { bytes: Bytes::from_static(b"segment"), ..Flush::default() }).await
}

#[tokio::test]
async fn a_conflict_without_an_object_is_an_error_and_no_fence() {
    let conflicts = Store { fault_status: StatusCode::CONFLICT, fault_count: usize::MAX, ..Store::default() };
    let (store, repository) = start_store(conflicts).await;
    let mut writer = StreamWriter::new(repository);
    // `Damaged` would mean that the object was taken to exist.
    let result = write_segment(&mut writer).await;
    assert!(matches!(result, Err(BackupError::ObjectStore(_))), "{result:?}");

    let name = store.lock().unwrap().delayed_requests[0].1.path().to_owned();
    store.lock().unwrap().objects.insert(name, Bytes::from_static(b"fence"));
    assert_eq!(write_segment(&mut writer).await.unwrap(), WriteOutcome::Fenced);
    store.lock().unwrap().fault_count = 1;
    assert_eq!(write_segment(&mut writer).await.unwrap(), WriteOutcome::Written);
}

#[tokio::test]
async fn a_late_write_does_not_lower_the_length_of_a_stream() {
    let (store, repository) =
        start_store(Store { fault_status: StatusCode::GATEWAY_TIMEOUT, ..Store::default() }).await;
    let mut writer = StreamWriter::new(repository);
    for is_delayed in [true, true, true, false] {
        store.lock().unwrap().fault_count = is_delayed.into();
        writer.record_length().await.unwrap();
        write_segment(&mut writer).await.unwrap();
    }
    let mut store = store.lock().unwrap();
    let (expected, requests) = (store.get_length_object(), std::mem::take(&mut store.delayed_requests));
    assert_eq!(requests.len(), 3);
    for request in requests {
        store.apply_request(request);
        assert_eq!(store.get_length_object(), expected);
    }
}

#[tokio::test]
async fn a_length_is_written_after_its_loss_and_to_a_store_without_if_match() {
    for if_match_status in [None, Some(StatusCode::NOT_IMPLEMENTED), Some(StatusCode::PRECONDITION_FAILED)] {
        let (store, repository) = start_store(Store { if_match_status, ..Store::default() }).await;
        let (mut writer, mut lengths) = (StreamWriter::new(repository), Vec::new());
        for index in 0..6 {
            let mut objects = std::mem::take(&mut store.lock().unwrap().objects);
            objects.retain(|_, _| index != 2);
            objects.values_mut().filter(|_| index == 4).for_each(|bytes| *bytes = Bytes::from_static(b"damaged"));
            store.lock().unwrap().objects = objects;
            writer.record_length().await.unwrap();
            let length = store.lock().unwrap().get_length_object();
            assert!(length != "damaged" && !lengths.contains(&length), "{if_match_status:?} at {index}");
            lengths.push(length);
            write_segment(&mut writer).await.unwrap();
        }
    }
}

#[tokio::test]
async fn conflicts_are_not_taken_for_a_store_without_if_match() {
    for conflict_index in 0..3 {
        let (store, repository) =
            start_store(Store { fault_status: StatusCode::GATEWAY_TIMEOUT, ..Store::default() }).await;
        let mut writer = StreamWriter::new(repository);
        writer.record_length().await.unwrap();
        for index in 0..3 {
            write_segment(&mut writer).await.unwrap();
            if index == conflict_index {
                store.lock().unwrap().if_match_status = Some(StatusCode::PRECONDITION_FAILED);
                writer.record_length().await.unwrap_err();
                store.lock().unwrap().if_match_status = None;
            }
            store.lock().unwrap().fault_count = 1;
            writer.record_length().await.unwrap();
        }
        let requests = std::mem::take(&mut store.lock().unwrap().delayed_requests);
        assert!(requests.iter().all(|(_, _, headers, _)| headers.contains_key("if-match")));
    }
}

#[tokio::test]
async fn a_request_timeout_is_not_taken_for_a_store_without_if_match() {
    let (store, repository) = start_store(Store {
        fault_status: StatusCode::GATEWAY_TIMEOUT,
        if_match_status: Some(StatusCode::BAD_REQUEST),
        is_if_match_status_transient: true,
        ..Store::default()
    })
    .await;
    let mut writer = StreamWriter::new(repository);
    writer.record_length().await.unwrap();
    write_segment(&mut writer).await.unwrap();
    store.lock().unwrap().fault_count = 1;
    writer.record_length().await.unwrap();
    let (_, _, headers, _) = store.lock().unwrap().delayed_requests.remove(0);
    assert!(headers.contains_key("if-match"));
}

#[tokio::test]
async fn a_ping_waits_longer_at_a_slow_store() {
    let write_delay = Duration::from_secs(2);
    let (store, repository) = start_store(Store { write_delay, ..Store::default() }).await;
    let answer = async {
        while store.lock().unwrap().objects.is_empty() {
            tokio::time::sleep(write_delay / 100).await;
        }
        tokio::time::sleep(write_delay).await;
        repository.answer_ping(7).await.unwrap();
        std::future::pending::<()>().await
    };
    tokio::select! {
        is_answered = repository.ping_cluster(7, Duration::ZERO) => assert!(is_answered.unwrap()),
        () = answer => unreachable!(),
    }
}

#[tokio::test]
async fn a_throttled_write_is_repeated_and_a_full_bucket_is_reported_as_full() {
    let throttling = Store { fault_status: StatusCode::TOO_MANY_REQUESTS, fault_count: 8, ..Store::default() };
    let (store, repository) = start_store(throttling).await;
    let mut writer = StreamWriter::new(repository);
    assert_eq!(write_segment(&mut writer).await.unwrap(), WriteOutcome::Written);

    *store.lock().unwrap() =
        Store { fault_status: StatusCode::INSUFFICIENT_STORAGE, fault_count: usize::MAX, ..Store::default() };
    let error = write_segment(&mut writer).await.unwrap_err();
    assert!(error.to_string().contains(FULL_LOCATION_CAUSE), "{error}");
}

#[tokio::test]
async fn a_store_without_conditional_writes_never_has_an_owner_record() {
    let write_delay = Duration::from_millis(50);
    let (store, repository) = start_store(Store { ignores_if_none_match: true, write_delay, ..Store::default() }).await;
    let check_objects = async {
        loop {
            assert!(store.lock().unwrap().objects.keys().all(|name| !name.contains("/owners/")));
            tokio::time::sleep(write_delay / 10).await;
        }
    };
    tokio::select! {
        result = repository.acquire_ownership(7) => assert!(matches!(result, Err(BackupError::InvalidLocation { .. }))),
        () = check_objects => unreachable!(),
    }
}

#[tokio::test]
async fn a_new_location_is_refused_only_if_it_keeps_deleted_objects() {
    for keeps_versions in [None, Some(false), Some(true)] {
        let (store, repository) = start_store(Store { keeps_versions, ..Store::default() }).await;
        match repository.acquire_ownership(7).await {
            Ok(()) => assert_ne!(keeps_versions, Some(true)),
            Err(error) => {
                assert!(keeps_versions == Some(true) && error.to_string().contains("versioning"), "{error}");
                assert!(store.lock().unwrap().objects.is_empty());
                repository.take_ownership(7, (0, None)).await.unwrap();
            }
        }
    }
}
