//! Connections between nodes: at most one per pair, used in both directions so that TCP
//! acknowledgements travel with replies. Packets may be dropped, which the host detects.

mod authenticator;
mod framing;
pub(crate) mod handshake;
mod links;
mod packet_cost;

pub(crate) use authenticator::{Authenticator, InboundStream, refuse_peer, set_timeouts};
pub(crate) use framing::QueuedPacket;
pub(crate) use links::{LinkEvent, PeerLinks};
pub(crate) use packet_cost::read_packet_cost;
