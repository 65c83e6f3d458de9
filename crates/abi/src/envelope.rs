//! Writes postcard, which emits a few bytes at a time, without calling `memcpy` for each piece. In a
//! guest, that is a call into the host.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

const MAX_SHORT_BYTES: usize = 32;

/// Appends the postcard encoding of `value`.
pub fn append_envelope(value: &impl Serialize, output: &mut Vec<u8>) -> postcard::Result<()> {
    postcard::serialize_with_flavor(value, Appender(output))
}

struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        append_bytes(self.0, bytes);
        Ok(())
    }

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[inline]
pub(crate) fn append_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    match *bytes {
        [byte] => output.push(byte),
        _ => append_slice(output, bytes),
    }
}

#[inline(never)]
fn append_slice(output: &mut Vec<u8>, bytes: &[u8]) {
    match bytes.len() {
        2..4 => append_overlapping::<2>(output, bytes),
        4..8 => append_overlapping::<4>(output, bytes),
        8..16 => append_overlapping::<8>(output, bytes),
        16..=MAX_SHORT_BYTES => append_overlapping::<16>(output, bytes),
        _ => output.extend_from_slice(bytes),
    }
}

/// Appends between `LENGTH` and twice as many bytes as two copies of constant size.
#[inline]
fn append_overlapping<const LENGTH: usize>(output: &mut Vec<u8>, bytes: &[u8]) {
    let tail_start = output.len() + bytes.len() - LENGTH;
    output.extend_from_slice(&bytes[..LENGTH]);
    output.truncate(tail_start);
    output.extend_from_slice(&bytes[bytes.len() - LENGTH..][..LENGTH]);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_equals_that_of_postcard_at_every_length() {
        for length in 0..64u8 {
            let value = (1u64 << length, serde_bytes::ByteBuf::from(Vec::from_iter(0..length)));
            let mut output = vec![7];
            append_envelope(&value, &mut output).unwrap();
            assert_eq!(output, postcard::to_extend(&value, vec![7]).unwrap());
        }
    }
}
