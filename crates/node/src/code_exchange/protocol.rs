//! The protocol of one request for machine code.
//!
//! 1. The server sends its compiler fingerprint. If that differs from its own, the client closes.
//! 2. The client sends a code key.
//! 3. The server sends tags until [`ARTIFACT_TAG`], or closes if it cannot obtain the artifact.
//!
//! A *blob* is a length of 4 bytes, big-endian, and then that many bytes.

use std::{
    io::{self, Read, Write},
    thread,
    time::Duration,
};

use crate::peer::refuse_peer;

/// Selects this protocol in the TLS handshake of a peer connection.
pub const CODE_PROTOCOL_NAME: &[u8] = b"vatwork-code/1";

/// Sent at each [`KEEPALIVE_INTERVAL`] while the server works.
pub(super) const PENDING_TAG: u8 = 0;
/// The client answers with a blob: the instrumented module.
pub(super) const MODULE_REQUEST_TAG: u8 = 1;
/// Followed by a blob: the artifact.
pub(super) const ARTIFACT_TAG: u8 = 2;

pub(super) const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(200);
const MAX_BLOB_BYTES: u32 = 128 << 20;
/// A pause after each chunk limits a transfer to 128 MB/s, leaving bandwidth for other packets.
const CHUNK_BYTES: usize = 64 << 10;
const CHUNK_INTERVAL: Duration = Duration::from_micros(500);

pub(super) fn read_array<const LENGTH: usize>(stream: &mut impl Read) -> io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    stream.read_exact(&mut bytes).map(|()| bytes)
}

pub(super) fn send_bytes(stream: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes)?;
    stream.flush()
}

pub(super) fn read_blob(stream: &mut impl Read) -> io::Result<Vec<u8>> {
    let length = u32::from_be_bytes(read_array(stream)?);
    if length > MAX_BLOB_BYTES {
        return Err(refuse_peer(format!("blob length={length} exceeds {MAX_BLOB_BYTES}")));
    }
    let mut blob = vec![0; length as usize];
    stream.read_exact(&mut blob).map(|()| blob)
}

pub(super) fn send_blob(stream: &mut impl Write, blob: &[u8]) -> io::Result<()> {
    send_bytes(stream, &u32::try_from(blob.len()).map_err(io::Error::other)?.to_be_bytes())?;
    blob.chunks(CHUNK_BYTES).try_for_each(|chunk| {
        thread::sleep(CHUNK_INTERVAL);
        send_bytes(stream, chunk)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encodings_are_pinned() {
        let (mut pins, mut blob) = (vatwork_pins::Pins::default(), Vec::new());
        send_blob(&mut blob, b"code").unwrap();
        pins.add_bytes("blob", &blob);
        pins.add_bytes("protocol name", CODE_PROTOCOL_NAME);
        pins.add_bytes("tags", &[PENDING_TAG, MODULE_REQUEST_TAG, ARTIFACT_TAG]);
        pins.assert_pinned("code-exchange");
    }
}
