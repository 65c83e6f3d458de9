//! Carries a payload of any size in packets of bounded size, so that no message is too large to
//! send, and a peer that sends a large one is not silent meanwhile.
//!
//! The fragments of a payload have consecutive sequence numbers. Losing one loses the payload.

use std::{borrow::Cow, collections::BTreeMap};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_types::NodeId;

use crate::wire::{HEADER_BYTES, Header, MAX_PACKET_BYTES, decode_header};

/// Which part of a payload a packet holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FragmentPosition {
    #[default]
    Whole,
    First,
    Middle,
    Last,
}

/// Whether `packet` is of use only with the packet before it. A driver that drops packets for lack
/// of memory must keep or drop the two together, or a large payload would never arrive.
pub fn is_continuation(packet: &[u8]) -> bool {
    use FragmentPosition::{Last, Middle};
    decode_header(packet).is_ok_and(|(header, _)| matches!(header.fragment, Middle | Last))
}

/// Emits the packets for `buffer`, which starts with space for a header, and advances
/// `header.sequence` for each.
pub fn seal_packets(header: &mut Header, buffer: Vec<u8>, mut emit_packet: impl FnMut(Bytes)) {
    let mut seal_packet = |fragment, mut packet: Vec<u8>| {
        (header.sequence, header.fragment) = (header.sequence + 1, fragment);
        header.write_to(&mut packet);
        emit_packet(packet.into());
    };
    if buffer.len() <= MAX_PACKET_BYTES {
        return seal_packet(FragmentPosition::Whole, buffer);
    }
    let chunks = buffer[HEADER_BYTES..].chunks(MAX_PACKET_BYTES - HEADER_BYTES);
    let last_index = chunks.len() - 1;
    for (index, chunk) in chunks.enumerate() {
        let fragment = match index {
            0 => FragmentPosition::First,
            _ if index < last_index => FragmentPosition::Middle,
            _ => FragmentPosition::Last,
        };
        seal_packet(fragment, [&[0; HEADER_BYTES], chunk].concat());
    }
}

struct PartialPayload {
    boot_id: u64,
    last_sequence: u64,
    bytes: Vec<u8>,
}

/// Holds at most one incomplete payload of each peer.
#[derive(Default)]
pub struct Reassembler(BTreeMap<NodeId, PartialPayload>);

impl Reassembler {
    /// Returns the payload that this packet of `peer` completes, or no bytes.
    pub fn add_packet<'a>(
        &mut self,
        peer: NodeId,
        header: &Header,
        bytes: &'a [u8],
    ) -> Cow<'a, [u8]> {
        let &Header { boot_id, sequence, fragment, .. } = header;
        // A duplicate, or a packet of a replaced connection. If it discarded the partial payload,
        // no gap in the sequence numbers would report that loss.
        let is_outdated = self
            .0
            .get(&peer)
            .is_some_and(|partial| partial.boot_id == boot_id && sequence <= partial.last_sequence);
        if is_outdated {
            return if fragment == FragmentPosition::Whole { bytes.into() } else { Cow::default() };
        }
        let previous = self.0.remove(&peer).filter(|partial| {
            partial.boot_id == boot_id && sequence.checked_sub(1) == Some(partial.last_sequence)
        });
        let mut payload = match (fragment, previous) {
            (FragmentPosition::Whole, _) => return bytes.into(),
            (FragmentPosition::First, _) => Vec::new(),
            (_, Some(partial)) => partial.bytes,
            (_, None) => return Cow::default(),
        };
        payload.extend_from_slice(bytes);
        if fragment == FragmentPosition::Last {
            return payload.into();
        }
        self.0.insert(peer, PartialPayload { boot_id, last_sequence: sequence, bytes: payload });
        Cow::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK_BYTES: usize = MAX_PACKET_BYTES - HEADER_BYTES;

    fn create_packets(header: &mut Header, byte_count: usize) -> (Vec<u8>, Vec<Bytes>) {
        let payload = Vec::from_iter((0..byte_count).map(|offset| (offset % 251) as u8));
        let mut packets = Vec::new();
        seal_packets(header, [&[0; HEADER_BYTES], &payload[..]].concat(), |packet| {
            packets.push(packet)
        });
        (payload, packets)
    }

    fn receive_packets(reassembler: &mut Reassembler, packets: &[Bytes]) -> Vec<u8> {
        let payloads = packets.iter().map(|packet| {
            let (header, bytes) = decode_header(packet).unwrap();
            reassembler.add_packet(NodeId(1), &header, bytes)
        });
        Vec::from_iter(payloads).concat()
    }

    #[test]
    fn payload_of_any_size_arrives_in_bounded_packets() {
        let (header, reassembler) = (&mut Header::default(), &mut Reassembler::default());
        for byte_count in [1, CHUNK_BYTES, CHUNK_BYTES + 1, 3 * CHUNK_BYTES] {
            let (payload, packets) = create_packets(header, byte_count);
            assert_eq!(packets.len(), byte_count.div_ceil(CHUNK_BYTES));
            for (index, packet) in packets.iter().enumerate() {
                assert!(packet.len() <= MAX_PACKET_BYTES);
                assert_eq!(is_continuation(packet), index > 0);
            }
            assert!(receive_packets(reassembler, &packets) == payload);
        }
    }

    #[test]
    fn lost_fragment_loses_only_its_own_payload() {
        for lost_index in 0..3 {
            let (header, reassembler) = (&mut Header::default(), &mut Reassembler::default());
            let (_, mut packets) = create_packets(header, 3 * CHUNK_BYTES);
            packets.remove(lost_index);
            let (payload, later_packets) = create_packets(header, 2 * CHUNK_BYTES);
            assert!(receive_packets(reassembler, &[packets, later_packets].concat()) == payload);
        }
    }

    /// Such a packet leaves no gap in the sequence numbers, so no loss would be reported.
    #[test]
    fn outdated_packet_between_fragments_loses_no_payload() {
        let (header, reassembler) = (&mut Header::default(), &mut Reassembler::default());
        let (small_payload, small_packets) = create_packets(header, 1);
        let (_, old_packets) = create_packets(header, 2 * CHUNK_BYTES);
        let (payload, packets) = create_packets(header, 2 * CHUNK_BYTES);
        assert!(receive_packets(reassembler, &packets[..1]).is_empty());
        assert!(receive_packets(reassembler, &[&old_packets, &packets[..1]].concat()).is_empty());
        assert_eq!(receive_packets(reassembler, &small_packets), small_payload);
        assert!(receive_packets(reassembler, &packets[1..]) == payload);
    }

    #[test]
    fn fragments_of_two_processes_are_not_joined() {
        let [first, second] = [1, 2].map(|boot_id| {
            create_packets(&mut Header { boot_id, ..Header::default() }, 2 * CHUNK_BYTES).1
        });
        let packets = [first[0].clone(), second[1].clone()];
        assert!(receive_packets(&mut Reassembler::default(), &packets).is_empty());
    }
}
