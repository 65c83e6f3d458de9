//! Carries a payload of any size in small packets, between which other packets can pass. No message
//! is therefore too large to send, and a peer that sends a large one is not silent meanwhile.
//!
//! A fragment starts with the ID of its payload: 8 bytes, little-endian. A gap in the sequence
//! numbers discards every incomplete payload.

use std::{borrow::Cow, collections::BTreeMap};

use serde::{Deserialize, Serialize};
use vatwork_types::{NodeId, format::FormatVersion};

use crate::wire::{HEADER_BYTES, Header};

pub const FRAGMENT_BYTES: usize = 32 << 10;

/// Which part of a payload a packet holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FragmentPosition {
    #[default]
    Whole,
    First,
    Middle,
    Last,
}

pub struct Fragmenter {
    payload_id: u64,
    /// The payload's format. The cluster version can rise before the last fragment.
    version: FormatVersion,
    payload: Vec<u8>,
    offset: usize,
}

impl Fragmenter {
    pub fn new(payload_id: u64, version: FormatVersion, payload: Vec<u8>) -> Self {
        Self { payload_id, version, payload, offset: 0 }
    }

    pub fn is_done(&self) -> bool {
        self.offset == self.payload.len()
    }

    pub fn get_payload_size(&self) -> usize {
        self.payload.len()
    }

    /// Returns the next packet, with space for `header`, in which it describes that packet.
    pub fn take_fragment(&mut self, header: &mut Header) -> Vec<u8> {
        let start = self.offset;
        self.offset = self.payload.len().min(start + FRAGMENT_BYTES);
        header.versions.version = self.version;
        header.fragment = match (start == 0, self.is_done()) {
            (true, true) => FragmentPosition::Whole,
            (true, false) => FragmentPosition::First,
            (false, false) => FragmentPosition::Middle,
            (false, true) => FragmentPosition::Last,
        };
        let id = self.payload_id.to_le_bytes();
        let prefix = if header.fragment == FragmentPosition::Whole { &[][..] } else { &id };
        [&[0; HEADER_BYTES], prefix, &self.payload[start..self.offset]].concat()
    }
}

struct PartialPayloads {
    boot_id: u64,
    last_sequence: u64,
    payloads: BTreeMap<u64, Vec<u8>>,
}

/// Holds the incomplete payloads of each peer that has any.
#[derive(Default)]
pub struct Reassembler(BTreeMap<NodeId, PartialPayloads>);

impl Reassembler {
    /// Returns the payload that this packet of `peer` completes, or no bytes.
    pub fn add_packet<'a>(
        &mut self,
        peer: NodeId,
        header: &Header,
        bytes: &'a [u8],
    ) -> Cow<'a, [u8]> {
        let &Header { boot_id, sequence, fragment, .. } = header;
        // A duplicate, or a packet of a replaced connection. If it discarded the partial payloads,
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
        let mut payloads = previous.map(|partial| partial.payloads).unwrap_or_default();
        let payload = match fragment {
            FragmentPosition::Whole => bytes.into(),
            _ => add_fragment(&mut payloads, fragment, bytes).unwrap_or_default().into(),
        };
        if !payloads.is_empty() {
            self.0.insert(peer, PartialPayloads { boot_id, last_sequence: sequence, payloads });
        }
        payload
    }
}

fn add_fragment(
    payloads: &mut BTreeMap<u64, Vec<u8>>,
    position: FragmentPosition,
    bytes: &[u8],
) -> Option<Vec<u8>> {
    let (id, chunk) = bytes.split_first_chunk()?;
    let id = u64::from_le_bytes(*id);
    if position == FragmentPosition::First {
        payloads.insert(id, Vec::new());
    }
    payloads.get_mut(&id)?.extend_from_slice(chunk);
    if position == FragmentPosition::Last { payloads.remove(&id) } else { None }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::decode_header;

    /// Interleaves the fragments of one payload for each of `byte_counts`.
    fn create_packets(header: &mut Header, byte_counts: &[usize]) -> (Vec<u8>, Vec<Vec<u8>>) {
        let create_payload = |&count| Vec::from_iter((0..count).map(|i| ((i + count) % 251) as u8));
        let payloads = Vec::from_iter(byte_counts.iter().map(create_payload));
        let mut fragmenters = Vec::from_iter(
            (header.sequence..)
                .zip(&payloads)
                .map(|(id, payload)| Fragmenter::new(id, FormatVersion::CURRENT, payload.clone())),
        );
        let mut packets = Vec::new();
        while !fragmenters.is_empty() {
            for fragmenter in &mut fragmenters {
                let mut packet = fragmenter.take_fragment(header);
                header.sequence += 1;
                header.write_to(&mut packet);
                packets.push(packet);
            }
            fragmenters.retain(|fragmenter| !fragmenter.is_done());
        }
        (payloads.concat(), packets)
    }

    fn receive_packets(reassembler: &mut Reassembler, packets: &[Vec<u8>]) -> Vec<u8> {
        let payloads = packets.iter().map(|packet| {
            let (header, bytes) = decode_header(packet).unwrap();
            reassembler.add_packet(NodeId(1), &header, bytes)
        });
        Vec::from_iter(payloads).concat()
    }

    #[test]
    fn interleaved_payloads_of_any_size_arrive_in_bounded_packets() {
        let (header, reassembler) = (&mut Header::default(), &mut Reassembler::default());
        let byte_counts = [1, FRAGMENT_BYTES, FRAGMENT_BYTES + 1, 3 * FRAGMENT_BYTES];
        let (payloads, packets) = create_packets(header, &byte_counts);
        assert_eq!(packets.len(), 1 + 1 + 2 + 3);
        assert!(receive_packets(reassembler, &packets) == payloads);
        assert!(reassembler.0.is_empty());
    }

    #[test]
    fn lost_fragment_loses_no_later_payload() {
        for lost_index in 0..3 {
            let (header, reassembler) = (&mut Header::default(), &mut Reassembler::default());
            let (_, mut packets) = create_packets(header, &[3 * FRAGMENT_BYTES]);
            packets.remove(lost_index);
            let (payload, later_packets) = create_packets(header, &[2 * FRAGMENT_BYTES]);
            assert!(receive_packets(reassembler, &[packets, later_packets].concat()) == payload);
            assert!(reassembler.0.is_empty());
        }
    }

    /// Such a packet leaves no gap in the sequence numbers, so no loss would be reported.
    #[test]
    fn outdated_packet_between_fragments_loses_no_payload() {
        let (header, reassembler) = (&mut Header::default(), &mut Reassembler::default());
        let (small_payload, small_packets) = create_packets(header, &[1]);
        let (_, old_packets) = create_packets(header, &[2 * FRAGMENT_BYTES]);
        let (payload, packets) = create_packets(header, &[2 * FRAGMENT_BYTES]);
        assert!(receive_packets(reassembler, &packets[..1]).is_empty());
        assert!(receive_packets(reassembler, &[&old_packets, &packets[..1]].concat()).is_empty());
        assert_eq!(receive_packets(reassembler, &small_packets), small_payload);
        assert!(receive_packets(reassembler, &packets[1..]) == payload);
    }

    #[test]
    fn fragments_of_two_processes_are_not_joined() {
        let [first, second] = [1, 2].map(|boot_id| {
            create_packets(&mut Header { boot_id, ..Header::default() }, &[2 * FRAGMENT_BYTES]).1
        });
        let packets = [first[0].clone(), second[1].clone()];
        assert!(receive_packets(&mut Reassembler::default(), &packets).is_empty());
    }
}
