//! The first bytes in each direction of a peer connection.
//!
//! They precede TLS, so that a node of another cluster or protocol version gets a precise error
//! instead of a certificate failure. They grant nothing: the TLS handshake then proves `sender`.

use serde::{Deserialize, Serialize};
use vatwork_types::{NodeId, format::FormatVersion};

use crate::ClusterId;

const MAGIC: [u8; 4] = *b"VATW";
const PROTOCOL_VERSION: u8 = FormatVersion::CURRENT.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handshake {
    pub cluster_id: ClusterId,
    pub sender: NodeId,
}

/// The wire layout. Every field has a fixed size in postcard.
#[derive(Serialize, Deserialize)]
struct EncodedHandshake {
    magic: [u8; 4],
    version: u8,
    cluster_id: [u8; 16],
    sender: [u8; 4],
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandshakeError {
    #[error("the remote endpoint is not the peer port of a Vatwork node")]
    UnknownProtocol,
    #[error("peer has format_version={0}, but this build has {PROTOCOL_VERSION}")]
    UnsupportedVersion(u8),
}

impl Handshake {
    pub const BYTE_COUNT: usize = size_of::<EncodedHandshake>();

    pub fn to_bytes(self) -> [u8; Self::BYTE_COUNT] {
        let encoded = EncodedHandshake {
            magic: MAGIC,
            version: PROTOCOL_VERSION,
            cluster_id: self.cluster_id.0,
            sender: self.sender.0.to_be_bytes(),
        };
        let mut bytes = [0; Self::BYTE_COUNT];
        postcard::to_slice(&encoded, &mut bytes).expect("the layout has BYTE_COUNT bytes");
        bytes
    }

    pub fn from_bytes(bytes: &[u8; Self::BYTE_COUNT]) -> Result<Self, HandshakeError> {
        let encoded: EncodedHandshake =
            postcard::from_bytes(bytes).expect("the layout has BYTE_COUNT bytes");
        if encoded.magic != MAGIC {
            return Err(HandshakeError::UnknownProtocol);
        }
        if encoded.version != PROTOCOL_VERSION {
            return Err(HandshakeError::UnsupportedVersion(encoded.version));
        }
        let sender = NodeId(u32::from_be_bytes(encoded.sender));
        Ok(Self { cluster_id: ClusterId(encoded.cluster_id), sender })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_current_protocol_version_is_accepted() {
        let handshake = Handshake { cluster_id: ClusterId([7; 16]), sender: NodeId(u32::MAX) };
        let mut bytes = handshake.to_bytes();
        assert_eq!(Handshake::from_bytes(&bytes), Ok(handshake));
        bytes[4] = 1;
        assert_eq!(Handshake::from_bytes(&bytes), Err(HandshakeError::UnsupportedVersion(1)));
        bytes[0] = b'G';
        assert_eq!(Handshake::from_bytes(&bytes), Err(HandshakeError::UnknownProtocol));
    }
}
