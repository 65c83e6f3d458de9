//! The packets that nodes exchange: a fixed-size [`Header`], then any number of [`PeerMessage`]s,
//! all in postcard. A packet without messages is a heartbeat.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_control::{ControlPlan, MapDelta, NodeAnswer, NodeReport};
use vatwork_types::{
    DiskSpace, NodeId, ShardId,
    backup::CutId,
    cluster_map::{ClusterMap, NodeDescriptor},
    control::ControlRequest,
    format::FormatVersion,
    request::{ReplyAddress, Request, RequestBody, Response},
};

use crate::{
    batching::{BatchingIntervals, PacketClass},
    fragments::FragmentPosition,
    host::{LeaseGrant, LeaseRequest},
    round_trips::Timestamps,
};

/// No packet is larger. Messages that do not fit are [fragmented](crate::fragments).
pub const MAX_PACKET_BYTES: usize = 1 << 20;
pub const HEADER_BYTES: usize = 55;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PacketError {
    #[error("packet has format_version={0}, which this build does not speak")]
    UnsupportedVersion(FormatVersion),
    #[error("malformed packet: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("packet is from another process with the ID of this node={0}")]
    DuplicateNode(NodeId),
}

/// The first two bytes of a packet, in every version. Alone, they announce the cluster version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PacketVersions {
    /// The packet's format: the cluster version as its sender knows it.
    pub version: FormatVersion,
    /// The newest version that the sender's build supports.
    pub newest_version: FormatVersion,
}

impl Default for PacketVersions {
    fn default() -> Self {
        Self { version: FormatVersion::CURRENT, newest_version: FormatVersion::CURRENT }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Header {
    pub versions: PacketVersions,
    #[serde(with = "postcard::fixint::le")]
    pub boot_id: u64,
    /// Counts from 1 the packets from this process to the receiving node. A gap reveals a loss.
    #[serde(with = "postcard::fixint::le")]
    pub sequence: u64,
    /// The highest `sequence` that the sender has received from the receiver.
    #[serde(with = "postcard::fixint::le")]
    pub acknowledged_sequence: u64,
    #[serde(with = "postcard::fixint::le")]
    pub map_version: u64,
    pub disk_space: DiskSpace,
    pub timestamps: Timestamps,
    /// The sender's peak share of lost time. See [`crate::starvation`].
    pub starvation_percent: u8,
    /// What the sender asks of its peers. See [`crate::batching`].
    pub batching_intervals: BatchingIntervals,
    pub class: PacketClass,
    /// The receiver must send a packet at once.
    pub requests_reply: bool,
    /// The sender's timeout for the receiver has expired. This reveals a one-way partition.
    pub is_receiver_timed_out: bool,
    pub fragment: FragmentPosition,
}

impl Header {
    /// Overwrites the first [`HEADER_BYTES`] of `packet`.
    pub fn write_to(&self, packet: &mut [u8]) {
        let written = postcard::to_slice(self, &mut packet[..HEADER_BYTES]);
        assert_eq!(written.map(|bytes| bytes.len()), Ok(HEADER_BYTES));
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    Replication(vatwork_replication::Message),
    /// For the leader of `shard`. With `may_relay`, a follower forwards it to its leader.
    Input {
        shard: ShardId,
        input: LeaderInput,
        may_relay: bool,
    },
    Response {
        reply_to: ReplyAddress,
        response: Response,
    },
    /// Answered with `Leader` by a replica that knows a live one.
    LeaderQuery {
        shard: ShardId,
    },
    /// From `leader` itself, this means that it accepts inputs. From a follower, it offers a relay.
    Leader {
        shard: ShardId,
        leader: NodeId,
        term: u64,
    },
    /// The sender does not lead `shard`, and may have dropped inputs for it.
    NotLeader {
        shard: ShardId,
    },
    /// The sender found a gap in the receiver's sequence numbers.
    PacketsLost,
    /// The sender's map has `version`. Answered with `MapDeltas` or `Map`.
    MapRequest {
        version: u64,
    },
    MapDeltas(Vec<MapDelta>),
    Map(Arc<ClusterMap>),
    /// The map lacks the sender's addresses, so it cannot receive an answer to a `LeaderQuery`.
    /// The receiver reports to the controller on its behalf.
    Join(NodeDescriptor),
    /// A request that is addressed to the receiving node itself.
    NodeRequest(Request),
    /// The sender should not be handed a leadership. Sent at each tick.
    Ineligible {
        is_compiling: bool,
    },
    /// The sender's store awaits a repair, which loses the rows of `shards`. Sent at each tick.
    StoreDamaged {
        shards: BTreeSet<ShardId>,
    },
    /// The receiver has been removed from the cluster.
    Removed,
    RelayedFrame(RelayedFrame),
    /// Peer addresses that the receiver's map may lack.
    Addresses(Vec<(NodeId, String)>),
    LeaseRequest(LeaseRequest),
    LeaseGrant(LeaseGrant),
    /// Asks for the receiver's logs. It first adds `control_plan` to its own.
    SurveyQuery {
        nonce: u64,
        control_plan: Option<ControlPlan>,
    },
    SurveyAnswer {
        nonce: u64,
        answer: Box<NodeAnswer>,
    },
    /// `leader` has replaced one that may be lost. Each node passes this on once.
    Failover {
        shard: ShardId,
        leader: NodeId,
        term: u64,
    },
    /// From a follower of `shard` to its leader.
    ReplicaLoad {
        shard: ShardId,
        load: ReplicaLoad,
    },
}

/// The sustained load of the worker that runs a replica.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaLoad {
    pub worker_percent: u8,
    /// The part that is due to the shards that the worker leads.
    pub leading_percent: u8,
}

/// A frame on its way from `origin` to the leader of `shard` on `destination`. See [`crate::relays`].
#[derive(Debug, Serialize, Deserialize)]
pub struct RelayedFrame {
    pub origin: NodeId,
    pub destination: NodeId,
    pub is_from_hub: bool,
    pub shard: ShardId,
    pub input: LeaderInput,
}

/// Messages that must keep their order on a link. Different streams can overtake each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stream {
    Log(ShardId),
    Frames { source: ShardId, destination: ShardId },
    Requests(ShardId),
    Responses { node: NodeId, connection_id: u64 },
    Map,
}

impl PeerMessage {
    /// `None` for a small message that never waits for another.
    pub fn get_stream(&self) -> Option<Stream> {
        match *self {
            Self::Replication(ref message) => {
                message.is_log_data().then(|| Stream::Log(message.get_shard()))
            }
            Self::Input { shard, input: LeaderInput::Frame { source, .. }, .. }
            | Self::RelayedFrame(RelayedFrame {
                shard,
                input: LeaderInput::Frame { source, .. },
                ..
            }) => Some(Stream::Frames { source, destination: shard }),
            Self::Input { shard, input: LeaderInput::Request(_), .. } => {
                Some(Stream::Requests(shard))
            }
            Self::NodeRequest(ref request) => Some(Stream::Requests(request.body.get_shard())),
            Self::Response { reply_to: ReplyAddress { node, connection_id, .. }, .. } => {
                Some(Stream::Responses { node, connection_id })
            }
            Self::MapDeltas(_) | Self::Map(_) => Some(Stream::Map),
            _ => None,
        }
    }

    pub fn get_packet_class(&self) -> PacketClass {
        match self {
            Self::Input { input: LeaderInput::Frame { is_background, .. }, .. }
            | Self::RelayedFrame(RelayedFrame {
                input: LeaderInput::Frame { is_background, .. },
                ..
            }) => match is_background {
                true => PacketClass::BackgroundFrames,
                false => PacketClass::ForegroundFrames,
            },
            _ => PacketClass::Immediate,
        }
    }
}

/// What is routed to a group's leader.
#[derive(Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "boxing would allocate for every request")]
pub enum LeaderInput {
    Request(Request),
    Frame {
        source: ShardId,
        payload: Bytes,
        expects_reply: bool,
        is_background: bool,
        /// The cuts that `source` had captured when it released the frame.
        cuts: Vec<CutId>,
    },
    Report(Box<NodeReport>),
    /// A request named a shard that is not in the accepting node's map.
    UnknownShard {
        reply_to: ReplyAddress,
        shard: ShardId,
    },
}

impl LeaderInput {
    pub fn get_uploaded_module(&self) -> Option<&Bytes> {
        let Self::Request(Request { body: RequestBody::Control(request), .. }) = self else {
            return None;
        };
        if let ControlRequest::PutModule { wasm } = request { Some(wasm) } else { None }
    }

    /// Approximates the memory that the input occupies.
    pub fn estimate_size(&self) -> usize {
        let payload_bytes = match self {
            Self::Request(request) => request.body.get_payload_size(),
            Self::Frame { payload, .. } => payload.len(),
            Self::Report(_) | Self::UnknownShard { .. } => 0,
        };
        size_of::<Self>() + payload_bytes
    }
}

/// Returns the header of `packet`, and the payload after it.
pub fn decode_header(packet: &[u8]) -> Result<(Header, &[u8]), PacketError> {
    Ok(postcard::take_from_bytes(packet)?)
}

pub fn decode_messages(mut remainder: &[u8]) -> Result<Vec<PeerMessage>, PacketError> {
    let mut messages = Vec::new();
    while !remainder.is_empty() {
        let message;
        (message, remainder) = postcard::take_from_bytes(remainder)?;
        messages.push(message);
    }
    Ok(messages)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encodings_are_pinned() {
        let mut pins = vatwork_pins::Pins::default();
        pins.add_transient::<Header>("packet header");
        pins.add_transient::<PeerMessage>("peer message");
        for conversion in crate::BuildFormats::CURRENT.peer_messages {
            pins.add_conversion("peer message", conversion.version);
        }
        pins.assert_pinned("peers");
    }
}
