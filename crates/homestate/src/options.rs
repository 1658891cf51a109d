//! The settings of a store and its connections.

use std::{sync::Arc, time::Duration};

use crate::{
    Clock, Dialer, LeafSubscription, RandomSource, SystemClock, SystemRandom, TcpDialer,
    action::{FileGuard, RollbackGuard},
};

/// The settings of one open store.
#[derive(Clone)]
pub struct Options {
    /// The source of wall and monotonic time.
    pub clock: Arc<dyn Clock>,
    /// The source of actor ids, holder ids and nonces.
    pub random: Arc<dyn RandomSource>,
    /// Detects a restored or copied store. It must be outside the store directory and its backups.
    pub guard: Arc<dyn RollbackGuard>,
    /// Opens the byte streams to nodes and peers. TLS runs on top of them.
    pub dialer: Arc<dyn Dialer>,
    /// With `false`, a power loss can corrupt the store. Only for generating test data.
    pub sync_to_disk: bool,
    /// The limit of SQLite's page cache. The cache of read items takes as much again, and up to 32 times as much
    /// while the application keeps reading more items than fit.
    pub cache_kib: u32,
    /// A write without a token supersedes what this handle last read, for the last half to all of this many keys.
    pub max_remembered_reads: usize,
    /// Bounds `join`, `sync` and each online request, retries included.
    pub request_timeout: Duration,
    /// How long [`Device::suspend`](crate::Device::suspend) waits for the permits that the gate was already asked for.
    pub suspend_timeout: Duration,
    /// How long an idle connection may be silent before it is probed.
    pub keepalive_interval: Duration,
    /// The longest delay between connection attempts.
    pub max_backoff: Duration,
    /// Reconnects with a session ticket, which is kept in memory only. With `false`, each handshake is a full one.
    pub resume_tls_sessions: bool,
    /// Lets a repair discard unsent writes that may be intact, such as those on a page whose read fails. With `false` the
    /// open or the sync fails with [`Error::LossNotAccepted`](crate::Error::LossNotAccepted), and discards nothing.
    /// It also lets a sync send an interrupted escrow spend while the rollback guard is missing.
    pub accept_loss: bool,
    /// Makes a store that is being created a leaf with this subscription. Opening a store ignores it.
    pub leaf: Option<LeafSubscription>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            clock: Arc::new(SystemClock),
            random: Arc::new(SystemRandom),
            guard: Arc::new(FileGuard::default()),
            dialer: Arc::new(TcpDialer),
            sync_to_disk: true,
            cache_kib: 512,
            max_remembered_reads: 32_768,
            request_timeout: Duration::from_secs(30),
            suspend_timeout: Duration::from_secs(2),
            keepalive_interval: Duration::from_secs(60),
            max_backoff: Duration::from_secs(15),
            resume_tls_sessions: true,
            accept_loss: false,
            leaf: None,
        }
    }
}
