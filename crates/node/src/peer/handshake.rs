//! The first bytes in each direction of a peer connection.
//!
//! They precede TLS, so that a node of another cluster or protocol version gets a precise error
//! instead of a certificate failure. They grant nothing: the TLS handshake then proves `sender`.
//!
//! Each side checks that the other's newest version can take part in a [switch](crate::switch). Each
//! packet then names its own version.

use serde::{Deserialize, Serialize};
use vatwork_types::{NodeId, format::FormatVersion};

use crate::ClusterId;

const MAGIC: [u8; 4] = *b"VATW";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handshake {
    pub cluster_id: ClusterId,
    pub sender: NodeId,
    /// The newest format that the sender's build supports.
    pub newest_version: FormatVersion,
}

/// The wire layout. Every field has a fixed size in postcard.
#[derive(Serialize, Deserialize)]
struct EncodedHandshake {
    magic: [u8; 4],
    newest_version: FormatVersion,
    cluster_id: [u8; 16],
    sender: [u8; 4],
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandshakeError {
    #[error("the remote endpoint is not the peer port of a Vatwork node")]
    UnknownProtocol,
    #[error(
        "peer has format_version={version}, but this build speaks none before {}; stop every node \
         before this upgrade",
        FormatVersion::FIRST_SWITCHABLE
    )]
    UnsupportedVersion { version: FormatVersion },
}

impl Handshake {
    pub const BYTE_COUNT: usize = size_of::<EncodedHandshake>();

    pub fn to_bytes(self) -> [u8; Self::BYTE_COUNT] {
        let encoded = EncodedHandshake {
            magic: MAGIC,
            newest_version: self.newest_version,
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
        let newest_version = encoded.newest_version;
        if newest_version < FormatVersion::FIRST_SWITCHABLE {
            return Err(HandshakeError::UnsupportedVersion { version: newest_version });
        }
        let sender = NodeId(u32::from_be_bytes(encoded.sender));
        Ok(Self { cluster_id: ClusterId(encoded.cluster_id), sender, newest_version })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_builds_are_accepted_and_the_layout_is_that_of_the_first_release() {
        let mut bytes = *include_bytes!("../../../../formats/v1/handshake.bin");
        let error = HandshakeError::UnsupportedVersion { version: FormatVersion::V1 };
        assert_eq!(Handshake::from_bytes(&bytes), Err(error));
        for version in [FormatVersion::FIRST_SWITCHABLE, FormatVersion(200)] {
            bytes[4] = version.0;
            let handshake = Handshake::from_bytes(&bytes).unwrap();
            assert_eq!((handshake.sender, handshake.newest_version), (NodeId(1), version));
            assert_eq!(handshake.to_bytes(), bytes);
        }
        bytes[0] = b'G';
        assert_eq!(Handshake::from_bytes(&bytes), Err(HandshakeError::UnknownProtocol));
    }
}
