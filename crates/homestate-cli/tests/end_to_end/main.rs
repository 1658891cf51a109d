//! Drives the real binary against real clusters on loopback.

mod actions;
mod backup_locations;
mod bad_input;
mod callers;
mod connections;
mod console;
mod continued_pages;
mod contracts;
mod daemon;
mod damage;
mod demo;
mod effect_stream;
mod escrow;
mod failures;
mod formats;
mod full_disk;
mod guard;
mod handlers;
mod http;
mod items;
mod join;
mod large_results;
mod latency;
mod life_cycle;
mod mcp;
mod migration;
mod overwrites;
#[cfg(target_os = "linux")]
mod power_loss;
mod quota;
mod restore;
mod service_api;
mod support;
mod tokens;
mod tombstones;
mod user_files;
