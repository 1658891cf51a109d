//! The I/O around a [`Node`](crate::node::Node).
//!
//! | Thread | Work |
//! |---|---|
//! | The caller's executor | The node and all peer sockets, ahead of other tasks, so that these delay no heartbeat. Large batches of committed entries, a task per shard |
//! | `raft-wal` | Group commit |
//! | `raft-checkpoint`, and a `raft-snapshot` for each shard in transfer | Blocking calls to the state machine |

mod apply;
mod batching;
mod config;
mod connection;
mod event_loop;
mod handle;
mod scheduling;
mod shard_workers;
mod shared;
mod transport;
pub(crate) mod wal;
mod wal_erasure;
mod workers;

pub use config::{Clock, Config, FaultInjection, SystemClock};
pub use handle::{Consensus, PendingReply};
pub use scheduling::set_time_slice;
