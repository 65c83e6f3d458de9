//! Padding that brings a call's arguments to about 200 bytes.

use rand::RngCore;

use crate::workload::Random;

pub const PAYLOAD_BYTES: u32 = 176;

pub fn create_payload(random: &mut Random) -> String {
    create_sized_payload(random, PAYLOAD_BYTES)
}

/// Creates new random text for each call, so that compression cannot remove it.
pub fn create_sized_payload(random: &mut Random, byte_count: u32) -> String {
    const ALPHABET: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
    let mut bytes = vec![0; byte_count as usize];
    random.fill_bytes(&mut bytes);
    bytes.iter_mut().for_each(|byte| *byte = ALPHABET[usize::from(*byte) % ALPHABET.len()]);
    String::from_utf8(bytes).expect("the alphabet is ASCII")
}
