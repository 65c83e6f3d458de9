//! Padding that brings a call's arguments to about 200 bytes.

use rand::RngCore;

use crate::workload::Random;

pub const PAYLOAD_BYTES: usize = 176;

/// Creates new random text for each call, so that compression cannot remove it.
pub fn create_payload(random: &mut Random) -> String {
    const ALPHABET: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
    let mut bytes = vec![0; PAYLOAD_BYTES];
    random.fill_bytes(&mut bytes);
    bytes.iter_mut().for_each(|byte| *byte = ALPHABET[usize::from(*byte) % ALPHABET.len()]);
    String::from_utf8(bytes).expect("the alphabet is ASCII")
}
