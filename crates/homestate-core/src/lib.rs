//! The state machines and formats of homestate, with no I/O, clock or randomness of their own.
//!
//! Devices, servers and the simulator run this same code. Everything in a household is an item in
//! one causal log: user data, and the [`system`] items that hold policy, membership, escrow
//! counters and decisions. Storage is reached through the traits in [`view`] and [`log`].
//!
//! A module imports only from its own layer and those below it. `tests/layers.rs` lists the modules and checks that.
//!
//! | Layer | Main modules | Job |
//! |---|---|---|
//! | recovery | [`recovery`], [`enrollment`] | Restores and membership changes, which raise events at the gate |
//! | gate | [`contract`] | Decides actions and records their outcomes |
//! | sync, escrow | [`sync`], [`escrow`] | A device's sessions; budgets. Neither imports the other |
//! | protocol | [`wire`], [`request`], [`log`] | Messages, and the storage interfaces of sync |
//! | model | `model`, [`membership`], [`scope`], [`restore`] | The stored state: policy, records, devices and their merge rules |
//! | types | [`id`], [`item`], [`batch`], [`token`], [`view`], [`system`] | Ids, items, batches and read tokens |

pub mod batch;
pub mod changes;
pub mod comparison;
pub mod contract;
pub mod damage;
pub mod delegation;
pub mod encoding;
pub mod enrollment;
pub mod erasure;
pub mod error;
pub mod escrow;
pub mod events;
pub mod id;
pub mod item;
pub mod knowledge;
pub mod leaf;
pub mod limits;
pub mod log;
pub mod membership;
pub mod memory_log;
mod model;
pub mod quota;
pub mod record;
pub mod recovery;
pub mod replaced_values;
pub mod request;
pub mod restore;
pub mod retention;
mod schema;
pub mod scope;
pub mod scope_id;
pub mod shared_bytes;
pub mod sync;
pub mod system;
pub mod token;
pub mod view;
pub mod wire;

pub use error::{Error, Result};
pub use id::{ActorId, DeviceId, EpochId, HouseholdId, Position, Principal, Role, SignIn, Version};
pub use knowledge::{Cursor, Knowledge};
