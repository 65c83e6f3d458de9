//! Connections between nodes.

pub(crate) mod handshake;
