//! Replication between real stores and a real authority, without sockets.

mod callers;
mod damage;
mod erasure;
mod imports;
mod manifests;
mod network;
mod oversized;
mod properties;
mod purged_deletes;
mod reference;
mod restores;
mod resumption;
mod scenarios;
mod search;
mod takeovers;
mod tokens;
