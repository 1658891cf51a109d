//! Drives the real binary against real clusters on loopback.

mod actions;
mod bad_input;
mod console;
mod daemon;
mod demo;
mod failures;
mod formats;
mod http;
mod items;
mod latency;
mod mcp;
mod service_api;
mod support;
