//! Name lookups of which concurrent connections share one.
//!
//! `getaddrinfo` occupies a thread of the pool that also serves the archive, and no timeout ends it.

use std::{
    collections::HashMap,
    io,
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll},
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use hyper_util::client::legacy::connect::dns::{GaiResolver, Name};
use parking_lot::Mutex;
use tower_service::Service;

type Lookup = Shared<BoxFuture<'static, Result<Vec<SocketAddr>, Arc<io::Error>>>>;

/// Clones share their lookups. A result is never reused, so an address change applies at once.
#[derive(Clone)]
pub(crate) struct SharedResolver<R = GaiResolver> {
    resolver: R,
    running_lookups: Arc<Mutex<HashMap<Name, Lookup>>>,
}

impl<R> SharedResolver<R> {
    pub fn new(resolver: R) -> Self {
        Self { resolver, running_lookups: Arc::default() }
    }
}

impl<R> Service<Name> for SharedResolver<R>
where
    R: Service<Name, Error = io::Error, Response: Iterator<Item = SocketAddr>, Future: Send + 'static>,
{
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = Arc<io::Error>;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.resolver.poll_ready(context).map_err(Arc::new)
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let start_lookup = |name: &Name| {
            let (future, name, lookups) =
                (self.resolver.call(name.clone()), name.clone(), self.running_lookups.clone());
            let lookup = async move {
                let result = future.await.map(Vec::from_iter).map_err(Arc::new);
                lookups.lock().remove(&name);
                result
            };
            let lookup = lookup.boxed().shared();
            // It ends even if every connection has timed out.
            tokio::spawn(lookup.clone());
            lookup
        };
        let lookup = self.running_lookups.lock().entry(name).or_insert_with_key(start_lookup).clone();
        lookup.map(|result| result.map(Vec::into_iter)).boxed()
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::atomic::{AtomicUsize, Ordering::Relaxed},
        time::Duration,
    };

    use tokio::time::{sleep, timeout};

    use super::*;

    /// Counts its lookups, each of which takes 30 s.
    #[derive(Clone, Default)]
    struct SlowResolver(Arc<AtomicUsize>);

    impl Service<Name> for SlowResolver {
        type Response = std::array::IntoIter<SocketAddr, 1>;
        type Error = io::Error;
        type Future = BoxFuture<'static, io::Result<Self::Response>>;

        fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }

        fn call(&mut self, _: Name) -> Self::Future {
            let address = SocketAddr::from(([127, 0, 0, 1], self.0.fetch_add(1, Relaxed) as u16));
            sleep(Duration::from_secs(30)).map(move |()| Ok([address].into_iter())).boxed()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn connections_share_a_running_lookup_and_no_finished_one() {
        let resolver = SharedResolver::new(SlowResolver::default());
        let start_lookup = || resolver.clone().call("target.test".parse().unwrap());
        for _ in 0..100 {
            assert!(timeout(Duration::from_millis(100), start_lookup()).await.is_err());
        }
        for expected_port in [0, 1] {
            assert_eq!(start_lookup().await.unwrap().next().unwrap().port(), expected_port);
        }
    }
}
