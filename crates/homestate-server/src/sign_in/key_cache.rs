//! A node's copy of the JWKS. A new key is fetched by the first token that names it, and a withdrawn one expires.

use std::{sync::Arc, time::Duration};

use jsonwebtoken::Header;
use parking_lot::Mutex;
use tokio::{
    sync::OwnedMutexGuard,
    time::{Instant, sleep_until},
};

use super::{KeySource, RemoteKeys, keys::KeySet};
use crate::{NodeError, NodeResult};

/// An older copy is fetched again before it is used, unless a fetch has just failed.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// While the JWKS is unreachable, a copy is used up to this age.
const MAX_AGE: Duration = Duration::from_secs(3600);
/// Tokens with unknown keys cause at most one fetch in this time, and wait for it.
const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// Tokens with known keys repeat a failed fetch after this time, and those with withdrawn keys a successful one.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// A failed fetch shows for this long that the JWKS is unreachable. That covers the next attempt, so that no token waits for it.
const FAILURE_LIFETIME: Duration = Duration::from_secs(15);
const MAX_WITHDRAWN_IDS: usize = 64;

struct CachedKeys {
    keys: Arc<KeySet>,
    /// When their fetch started.
    fetched_at: Instant,
    /// The ids that only earlier copies had, newest first.
    withdrawn_ids: Vec<String>,
}

#[derive(Default)]
struct FetchState {
    cached: Option<CachedKeys>,
    /// The start of the last finished fetch.
    attempted_at: Option<Instant>,
    /// The end of that fetch, if it has failed.
    failed_at: Option<Instant>,
}

impl FetchState {
    /// Returns the keys that decide a token with `header`, which has arrived at `requested_at`.
    fn find_keys(&self, header: &Header, needs_id: bool, requested_at: Instant) -> Option<Arc<KeySet>> {
        let CachedKeys { keys, fetched_at, withdrawn_ids } = self.cached.as_ref()?;
        let is_named = || header.kid.as_ref().is_some_and(|id| keys.list_ids().contains(id));
        let max_age = if keys.iter_candidates(header).next().is_some() && (!needs_id || is_named()) {
            let is_unreachable = self.failed_at.is_some_and(|time| time.elapsed() < FAILURE_LIFETIME);
            if is_unreachable { MAX_AGE } else { REFRESH_INTERVAL }
        } else if header.kid.as_ref().is_some_and(|id| withdrawn_ids.contains(id)) {
            RETRY_INTERVAL
        } else {
            Duration::ZERO
        };
        (*fetched_at >= requested_at || fetched_at.elapsed() < max_age).then(|| keys.clone())
    }

    fn store_keys(&mut self, keys: KeySet, fetched_at: Instant) -> Arc<KeySet> {
        let earlier = self.cached.take().into_iter();
        let earlier_ids = earlier.flat_map(|cached| [cached.keys.list_ids(), cached.withdrawn_ids].concat());
        let (ids, keys) = (keys.list_ids(), Arc::new(keys));
        let withdrawn_ids = earlier_ids.filter(|id| !ids.contains(id)).take(MAX_WITHDRAWN_IDS).collect();
        (self.cached, self.failed_at) = (Some(CachedKeys { keys: keys.clone(), fetched_at, withdrawn_ids }), None);
        keys
    }
}

/// The keys of one source.
#[derive(Default)]
struct SourceCache {
    state: Mutex<FetchState>,
    /// Is locked during a fetch.
    fetch_lock: Arc<tokio::sync::Mutex<()>>,
}

impl SourceCache {
    /// Fetches in a task of its own, so that a cancelled request does not cancel the fetch.
    fn spawn_fetch(self: Arc<Self>, remote: RemoteKeys, fetch_guard: OwnedMutexGuard<()>) {
        tokio::spawn(async move {
            let attempted_at = self.state.lock().attempted_at;
            sleep_until(attempted_at.map_or_else(Instant::now, |time| time + MIN_FETCH_INTERVAL)).await;
            let started_at = Instant::now();
            let result = KeySet::fetch(&remote).await;
            let mut state = self.state.lock();
            state.attempted_at = Some(started_at);
            match result {
                Ok(keys) => _ = state.store_keys(keys, started_at),
                Err(error) => {
                    tracing::warn!(url = remote.url, "cannot fetch the JWKS: {error:#}");
                    state.failed_at = Some(Instant::now());
                }
            }
            drop(fetch_guard);
        });
    }

    async fn get_remote_keys(
        self: Arc<Self>,
        remote: &RemoteKeys,
        header: &Header,
        needs_id: bool,
    ) -> NodeResult<Arc<KeySet>> {
        let requested_at = Instant::now();
        let (keys, failed_at) = {
            let state = self.state.lock();
            (state.find_keys(header, needs_id, requested_at), state.failed_at)
        };
        if let Some(keys) = keys {
            if failed_at.is_some_and(|time| time.elapsed() >= RETRY_INTERVAL)
                && let Ok(fetch_guard) = self.fetch_lock.clone().try_lock_owned()
            {
                self.spawn_fetch(remote.clone(), fetch_guard);
            }
            return Ok(keys);
        }
        loop {
            let fetch_guard = self.fetch_lock.clone().lock_owned().await;
            let state = self.state.lock();
            if let Some(keys) = state.find_keys(header, needs_id, requested_at) {
                return Ok(keys);
            }
            if state.attempted_at >= Some(requested_at) {
                return Err(NodeError::from_unavailable("cannot fetch the token's key from the JWKS"));
            }
            self.clone().spawn_fetch(remote.clone(), fetch_guard);
        }
    }
}

#[derive(Default)]
pub(crate) struct KeyCache(Mutex<Option<(KeySource, Arc<SourceCache>)>>);

impl KeyCache {
    /// Returns keys that decide a token with `header`: they have its key, show its withdrawal, or were fetched after this
    /// call began. With `needs_id`, a key or a header without an id does not count as a match.
    pub(super) async fn get_keys(
        &self,
        source: &KeySource,
        header: &Header,
        needs_id: bool,
    ) -> NodeResult<Arc<KeySet>> {
        let cache = {
            let mut current = self.0.lock();
            current.take_if(|(cached_source, _)| cached_source != source);
            current.get_or_insert_with(|| (source.clone(), Arc::default())).1.clone()
        };
        let text = match source {
            KeySource::Remote(remote) => return cache.get_remote_keys(remote, header, needs_id).await,
            KeySource::Document(text) => text,
        };
        let mut state = cache.state.lock();
        match &state.cached {
            Some(cached) => Ok(cached.keys.clone()),
            None => {
                Ok(state.store_keys(KeySet::parse(text.as_bytes()).map_err(NodeError::from_storage)?, Instant::now()))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use axum::{Json, Router, http::StatusCode, routing::get};
    use jsonwebtoken::Algorithm;
    use serde_json::json;

    use super::*;

    /// A JWKS server with one key, and a cache of it.
    struct Fixture {
        /// The server fails while this is `None`. It answers once this is not locked.
        key_id: Arc<tokio::sync::Mutex<Option<&'static str>>>,
        fetch_count: Arc<AtomicUsize>,
        cache: KeyCache,
        source: KeySource,
    }

    impl Fixture {
        async fn start() -> Self {
            let (key_id, fetch_count) =
                (Arc::new(tokio::sync::Mutex::new(Some("first"))), Arc::new(AtomicUsize::new(0)));
            let (served_id, served_count) = (key_id.clone(), fetch_count.clone());
            let serve_keys = move || async move {
                served_count.fetch_add(1, Relaxed);
                let key = |id| json!({ "keys": [{ "kty": "OKP", "crv": "Ed25519", "x": "A".repeat(43), "kid": id }] });
                served_id.lock().await.map(|id| Json(key(id))).ok_or(StatusCode::BAD_GATEWAY)
            };
            let router = Router::new().route("/", get(serve_keys));
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}/", listener.local_addr().unwrap());
            tokio::spawn(async move {
                while let Ok((stream, _)) = listener.accept().await {
                    tokio::spawn(homestate_api::http::serve_connection(router.clone(), stream));
                }
            });
            Self {
                key_id,
                fetch_count,
                cache: KeyCache::default(),
                source: KeySource::Remote(RemoteKeys { url, ca_pem: None }),
            }
        }

        async fn has_key(&self, id: &str) -> Option<bool> {
            let header = Header { kid: Some(id.to_owned()), ..Header::new(Algorithm::EdDSA) };
            self.cache
                .get_keys(&self.source, &header, false)
                .await
                .ok()
                .map(|keys| keys.iter_candidates(&header).count() == 1)
        }

        async fn publish_key(&self, id: Option<&'static str>) {
            *self.key_id.lock().await = id;
        }
    }

    async fn advance_time(duration: Duration) {
        tokio::time::pause();
        tokio::time::advance(duration).await;
        tokio::time::resume();
    }

    #[tokio::test]
    async fn keys_follow_a_rotation_and_survive_an_outage_with_few_fetches() {
        let fixture = Fixture::start().await;
        let has_key = |id| fixture.has_key(id);
        assert_eq!((has_key("first").await, has_key("first").await), (Some(true), Some(true)));
        assert_eq!(futures::future::join_all([0; 20].map(|_| has_key("unknown"))).await, [Some(false); 20]);
        assert!(fixture.fetch_count.load(Relaxed) <= 3);

        fixture.publish_key(Some("second")).await;
        assert_eq!((has_key("second").await, has_key("first").await), (Some(true), Some(false)));
        fixture.publish_key(Some("third")).await;
        advance_time(REFRESH_INTERVAL).await;
        assert_eq!(has_key("second").await, Some(false));

        fixture.publish_key(None).await;
        advance_time(REFRESH_INTERVAL).await;
        let fetch_count = fixture.fetch_count.load(Relaxed);
        assert_eq!((has_key("third").await, has_key("third").await), (Some(true), Some(true)));
        assert_eq!((fixture.fetch_count.load(Relaxed), has_key("unknown").await), (fetch_count + 1, None));
        advance_time(MAX_AGE).await;
        assert_eq!(has_key("third").await, None);
    }

    #[tokio::test]
    async fn concurrent_requests_wait_for_the_refresh_also_long_after_an_outage() {
        for has_outage in [false, true] {
            let fixture = Fixture::start().await;
            assert_eq!(fixture.has_key("first").await, Some(true));
            if has_outage {
                fixture.publish_key(None).await;
                advance_time(REFRESH_INTERVAL).await;
                assert_eq!(fixture.has_key("first").await, Some(true));
            }
            fixture.publish_key(Some("second")).await;
            advance_time(REFRESH_INTERVAL).await;
            assert_eq!(futures::future::join_all([0; 8].map(|_| fixture.has_key("first"))).await, [Some(false); 8]);
        }
    }

    #[tokio::test]
    async fn a_cancelled_request_does_not_cancel_the_refresh() {
        let fixture = Fixture::start().await;
        assert_eq!(fixture.has_key("first").await, Some(true));
        advance_time(REFRESH_INTERVAL).await;
        let mut key_id = fixture.key_id.lock().await;
        *key_id = Some("second");
        let wait_for_fetch = async {
            while fixture.fetch_count.load(Relaxed) < 2 {
                tokio::task::yield_now().await;
            }
        };
        tokio::select! {
            result = fixture.has_key("first") => panic!("the request has not waited for the fetch: {result:?}"),
            () = wait_for_fetch => drop(key_id),
        }
        assert_eq!((fixture.has_key("first").await, fixture.fetch_count.load(Relaxed)), (Some(false), 2));
    }
}
