//! Proves that the client of a backup, restore or node request is still waiting for it, without any quorum.
//!
//! Such a request runs only with a nonce that this process has issued for its path within [`NONCE_LIFETIME`], and only
//! once. A nonce is `"NODE-RANDOM"`, so that another node can forward the request to its issuer.

use std::{collections::VecDeque, time::Duration};

use axum::http::HeaderValue;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::NodeId;

/// Holds the authority's signature of [`build_signed_message`], in base64.
pub(crate) const SIGNATURE_HEADER: &str = "homestate-signature";
/// Below the timeout of a client's attempt, so a nonce expires before the client sends the request elsewhere.
const NONCE_LIFETIME: Duration = Duration::from_secs(5);
const MAX_NONCE_COUNT: usize = 1 << 12;

struct Nonce {
    value: HeaderValue,
    path: String,
    issue_time: Instant,
}

/// Oldest first.
#[derive(Default)]
pub(crate) struct Nonces(Mutex<VecDeque<Nonce>>);

impl Nonces {
    /// Returns a new nonce unless `presented` is valid for `path`.
    pub fn consume_nonce(&self, node: NodeId, path: &str, presented: Option<&HeaderValue>) -> Result<(), HeaderValue> {
        let mut nonces = self.0.lock();
        nonces.retain(|nonce| nonce.issue_time.elapsed() < NONCE_LIFETIME);
        if let Some(index) = nonces.iter().position(|nonce| Some(&nonce.value) == presented && nonce.path == path) {
            nonces.remove(index);
            return Ok(());
        }
        if nonces.len() >= MAX_NONCE_COUNT {
            nonces.pop_front();
        }
        let value = HeaderValue::try_from(format!("\"{node}-{}\"", rand::random::<u64>())).expect("it is ASCII");
        nonces.push_back(Nonce { value: value.clone(), path: path.to_owned(), issue_time: Instant::now() });
        Err(value)
    }

    pub fn void_nonces(&self, path: &str) {
        self.0.lock().retain(|nonce| nonce.path != path);
    }
}

pub(super) fn parse_issuer(nonce: &HeaderValue) -> Option<NodeId> {
    nonce.to_str().ok()?.strip_prefix('"')?.split_once('-')?.0.parse().ok()
}

pub(crate) fn build_signed_message(path: &str, nonce: &HeaderValue) -> Vec<u8> {
    [path.as_bytes(), b" ", nonce.as_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admin::change_tags::INITIAL_TAG;

    #[tokio::test(start_paused = true)]
    async fn nonce_is_valid_once_for_its_path_until_it_expires() {
        let nonces = Nonces::default();
        let [first, second] = [(); 2].map(|()| nonces.consume_nonce(1, "/a", Some(&INITIAL_TAG)).unwrap_err());
        assert!(nonces.consume_nonce(1, "/b", Some(&first)).is_err());
        assert!(nonces.consume_nonce(1, "/a", Some(&first)).is_ok());
        assert!(nonces.consume_nonce(1, "/a", Some(&first)).is_err());
        tokio::time::advance(NONCE_LIFETIME).await;
        assert!(nonces.consume_nonce(1, "/a", Some(&second)).is_err());
    }
}
