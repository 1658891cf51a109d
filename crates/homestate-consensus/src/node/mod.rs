//! The protocol of one node, with no I/O.
