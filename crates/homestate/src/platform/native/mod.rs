//! Tasks and transports on a system that has threads and sockets.

pub mod tasks;
pub mod transport;
