//! A node's copy of the JWKS. A new key is fetched by the first token that names it, and a withdrawn one expires.

use std::{sync::Arc, time::Duration};

use jsonwebtoken::Header;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::{KeySource, keys::KeySet};
use crate::{NodeError, NodeResult};

/// An older copy is fetched again before it is used.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// While the JWKS is unreachable, a copy is used up to this age.
const MAX_AGE: Duration = Duration::from_secs(3600);
/// Tokens with unknown keys cause at most one fetch in this time, and wait for it.
const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// Tokens with known keys repeat a failed fetch after this time.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone)]
struct CachedKeys {
    keys: Arc<KeySet>,
    /// When their fetch started.
    fetched_at: Instant,
}

#[derive(Default)]
pub(crate) struct KeyCache {
    cached: Mutex<Option<(KeySource, CachedKeys)>>,
    /// The start of the last fetch. It is locked during a fetch.
    last_attempt: tokio::sync::Mutex<Option<(KeySource, Instant)>>,
}

impl KeyCache {
    fn find_cached(&self, source: &KeySource) -> Option<CachedKeys> {
        self.cached.lock().as_ref().filter(|(cached_source, _)| cached_source == source).map(|(_, keys)| keys.clone())
    }

    fn store_keys(&self, source: &KeySource, keys: KeySet, fetched_at: Instant) -> Arc<KeySet> {
        let keys = Arc::new(keys);
        *self.cached.lock() = Some((source.clone(), CachedKeys { keys: keys.clone(), fetched_at }));
        keys
    }

    /// Returns keys that decide a token with `header`: they have its key, or were fetched after this call began.
    pub(super) async fn get_keys(&self, source: &KeySource, header: &Header) -> NodeResult<Arc<KeySet>> {
        let requested_at = Instant::now();
        let remote = match (source, self.find_cached(source)) {
            (KeySource::Remote(remote), _) => remote,
            (KeySource::Document(_), Some(cached)) => return Ok(cached.keys),
            (KeySource::Document(text), None) => {
                let keys = KeySet::parse(text.as_bytes()).map_err(NodeError::from_storage)?;
                return Ok(self.store_keys(source, keys, requested_at));
            }
        };
        let find_keys = |max_age: Duration| {
            let CachedKeys { keys, fetched_at } = self.find_cached(source)?;
            let has_key = fetched_at.elapsed() < max_age && keys.iter_candidates(header).next().is_some();
            (has_key || fetched_at >= requested_at).then_some(keys)
        };
        if let Some(keys) = find_keys(REFRESH_INTERVAL) {
            return Ok(keys);
        }
        let (mut last_attempt, fallback) = match (self.last_attempt.try_lock(), find_keys(MAX_AGE)) {
            (Ok(guard), fallback) => (guard, fallback),
            (Err(_), Some(keys)) => return Ok(keys),
            (Err(_), None) => (self.last_attempt.lock().await, None),
        };
        let attempted_at = last_attempt.as_ref().filter(|(attempted, _)| attempted == source).map(|(_, time)| *time);
        let is_attempted = attempted_at
            .is_some_and(|time| time >= requested_at || fallback.is_some() && time.elapsed() < RETRY_INTERVAL);
        if !is_attempted && find_keys(REFRESH_INTERVAL).is_none() {
            sleep_until(attempted_at.map_or(requested_at, |time| time + MIN_FETCH_INTERVAL)).await;
            let started_at = Instant::now();
            *last_attempt = Some((source.clone(), started_at));
            match KeySet::fetch(remote).await {
                Ok(keys) => return Ok(self.store_keys(source, keys, started_at)),
                Err(error) => tracing::warn!(url = remote.url, "cannot fetch the JWKS: {error:#}"),
            }
        }
        find_keys(MAX_AGE).ok_or_else(|| NodeError::from_unavailable("cannot fetch the token's key from the JWKS"))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use axum::{Json, Router, http::StatusCode, routing::get};
    use jsonwebtoken::Algorithm;
    use serde_json::json;

    use super::{super::RemoteKeys, *};

    /// The server has one key, with this id. It fails while that is `None`.
    static KEY_ID: Mutex<Option<&str>> = Mutex::new(Some("first"));
    static FETCH_COUNT: AtomicUsize = AtomicUsize::new(0);

    async fn advance_time(duration: Duration) {
        tokio::time::pause();
        tokio::time::advance(duration).await;
        tokio::time::resume();
    }

    #[tokio::test]
    async fn keys_follow_a_rotation_and_survive_an_outage_with_few_fetches() {
        let serve_keys = async || {
            FETCH_COUNT.fetch_add(1, Relaxed);
            let key = |id| json!({ "keys": [{ "kty": "OKP", "crv": "Ed25519", "x": "A".repeat(43), "kid": id }] });
            KEY_ID.lock().map(|id| Json(key(id))).ok_or(StatusCode::BAD_GATEWAY)
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(homestate_api::http::serve_connection(Router::new().route("/", get(serve_keys)), stream));
            }
        });
        let (cache, source) = (KeyCache::default(), KeySource::Remote(RemoteKeys { url, ca_pem: None }));
        let has_key = async |id: &str| {
            let header = Header { kid: Some(id.to_owned()), ..Header::new(Algorithm::EdDSA) };
            cache.get_keys(&source, &header).await.ok().map(|keys| keys.iter_candidates(&header).count() == 1)
        };
        assert_eq!((has_key("first").await, has_key("first").await), (Some(true), Some(true)));
        assert_eq!(futures::future::join_all([0; 20].map(|_| has_key("unknown"))).await, [Some(false); 20]);
        assert!(FETCH_COUNT.load(Relaxed) <= 3);

        *KEY_ID.lock() = Some("second");
        assert_eq!((has_key("second").await, has_key("first").await), (Some(true), Some(false)));
        *KEY_ID.lock() = Some("third");
        advance_time(REFRESH_INTERVAL).await;
        assert_eq!(has_key("second").await, Some(false));

        *KEY_ID.lock() = None;
        advance_time(REFRESH_INTERVAL).await;
        let fetch_count = FETCH_COUNT.load(Relaxed);
        assert_eq!((has_key("third").await, has_key("third").await), (Some(true), Some(true)));
        assert_eq!((FETCH_COUNT.load(Relaxed), has_key("unknown").await), (fetch_count + 1, None));
        advance_time(MAX_AGE).await;
        assert_eq!(has_key("third").await, None);
    }
}
