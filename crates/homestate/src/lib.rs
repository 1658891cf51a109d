//! The device library of homestate: a household's state, replicated to this device.
//!
//! [`Store`] is the local replica. Its calls are synchronous and never touch the network. [`Device`]
//! is a store with its connections, which run on the caller's tokio runtime. [`Exchange`] is one
//! connection's logic without I/O, for simulators and custom transports.
//!
//! ```no_run
//! # async fn run(invite: &str) -> homestate::Result<()> {
//! use homestate::{Device, Options, Write};
//!
//! let device = Device::join("laptop-state", "laptop", invite, Options::default()).await?;
//! device.start_background_sync();
//! let read = device.get("rule/travel/red-eye")?;
//! device.save_write(Write::put("rule/travel/red-eye", "never").with_replaces(read.token))?;
//! device.sync().await?;
//! # Ok(())
//! # }
//! ```

#![warn(missing_docs)]

pub mod action;
mod device;
mod environment;
mod erasure;
mod error;
pub mod exchange;
mod join;
mod network;
mod options;
mod partial_messages;
mod platform;
mod scopes;
mod store;
mod subscription;

pub use homestate_core::{
    DeviceId, Error as CoreError, HouseholdId, Principal, Role, Version,
    damage::{Losses, LostWrite, Repair, Verification},
    item::{Item, LiveVersion},
    membership::DeviceRecord,
    scope::ScopeRecord,
    token::ReadToken,
    wire::CloseReason,
};

pub use self::{
    device::Device,
    environment::{BootTime, Clock, RandomSource, SeededRandom, SystemClock, SystemRandom},
    error::{Error, Result},
    exchange::Exchange,
    network::{
        ApplicationState, BoxedStream, ByteStream, ConnectionGuard, ConnectionPhase, Dialer, DiscoveryOptions,
        FastOpenDialer, PeerListener, ProxyDialer, RemainingWork, SyncOutcome, SyncReport, SyncState, TaskGuard,
        TcpDialer, connection_policy,
    },
    options::Options,
    scopes::{ScopedItem, ScopedPage, ScopedStore},
    store::{
        Caller, Change, ChangePage, DeferredReads, FORMAT_VERSION, ImportSummary, ItemPage, ItemRead, KeptWrites,
        LeafSubscription, PageRequest, SearchHits, SearchOptions, Status, Store, StoreTransaction, VersionSummary,
        Write,
    },
    subscription::Subscription,
};

/// The protocol's types. Only those that this crate's signatures name, such as `core::Error`, are part of the API.
#[doc(hidden)]
pub use homestate_core as core;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/library.md")]
struct LibraryPage;
