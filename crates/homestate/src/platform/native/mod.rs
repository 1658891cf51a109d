//! The wall clock, tasks and transports on a system that has threads and sockets.

pub mod clock;
pub mod rename;
pub mod tasks;
pub mod transport;
