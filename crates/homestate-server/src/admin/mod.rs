//! The admin API: its documents, its client and its handlers.

mod client;
mod types;

pub use self::{
    client::{AdminClient, AdminError},
    types::*,
};
