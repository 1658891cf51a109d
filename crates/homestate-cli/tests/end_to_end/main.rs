//! Drives the real binary against real clusters on loopback.

mod actions;
mod bad_input;
mod callers;
mod connections;
mod console;
mod contracts;
mod daemon;
mod damage;
mod demo;
mod escrow;
mod failures;
mod formats;
mod full_disk;
mod guard;
mod http;
mod items;
mod join;
mod latency;
mod life_cycle;
mod mcp;
mod migration;
mod restore;
mod service_api;
mod support;
mod tokens;
mod tombstones;
