//! The wire format of channels: a version byte, then a [`Frame`] in postcard.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_abi::{Outcome, Value};
use vatwork_types::{ComponentId, ShardId, streams::StreamEvent};

use super::{
    credit::{QueueSize, Sink},
    flows::Destination,
};
use crate::{
    flow_control::downstream::{EntryPoint, QueueId, Report},
    identity::{HolderId, Identity, Message, PromiseId, iter_outcome_slots},
    lifecycle::rejections::RejectionPage,
    ordering::{
        locations::LocationReport,
        probes::WatchProbe,
        reference_tree::{TreeChange, registration::RoundSignal},
        senders::SenderFlushId,
    },
    promises::{cycles::Probe, origins::Origin, value_cycles::CycleSearch},
    references::bodies::{BodyId, BodySlot, iter_outcome_values, transfer::Chunk},
    storage::{encode, rows::QueueBounds},
    trees::{Ancestry, termination::TreeSignal},
};

const FRAME_VERSION: u8 = 1;

/// What one shard tells another, exactly once and in order.
#[derive(Debug, Serialize, Deserialize)]
pub enum Item {
    Message(Box<Message>),
    /// An outcome, from a resolver to the promise's record or from the record to a proxy.
    Settle(PromiseId, Outcome<Identity>),
    Subscribe(PromiseId),
    /// Ends one count that the receiver keeps on the sender's behalf.
    Decrement(Identity),
    /// A change of the bytes that one shard stores for a holder. A receiver that is not its host passes it on.
    Charge(HolderId, i64),
    /// Where the resolver of a promise of the receiver is.
    Location(PromiseId, LocationReport),
    /// Continues the search for a cycle at a promise of the receiver.
    Probe(PromiseId, Probe),
    /// Continues the search for outcomes that contain each other at rows of the receiver.
    CycleSearch(Box<CycleSearch>),
    /// A message to the `Spawner` from a component, with the ancestry of the new one.
    Spawn(Box<Message>, Box<Ancestry>),
    /// Part of a body that later items contain.
    Chunk(Chunk),
    /// No later item contains the body, unless its chunks are sent again.
    ReleaseBody(BodyId),
    /// Like a `Settle` of each promise with an upgrade's rejection.
    Rejections(Box<RejectionPage>),
    /// Requests a `Charge` of -1 for a session of the sender, which follows those for earlier items.
    ChargeFence(HolderId),
    /// The [decider](crate::promises::origins) of the segment's later `Settle` items.
    Decider(HolderId),
    /// Only format version 3 sent this.
    Backlog(BacklogReport),
    /// Only format version 3 sent this.
    Confirmation(PromiseId, Confirmation),
    /// Requests a `Receipt` of the sender's `receipt` if the receiver's `target` is unsettled.
    ReceiptQuery {
        target: PromiseId,
        receipt: PromiseId,
    },
    /// Precedes a `Settle` whose outcome the sender only passes on.
    Origin(PromiseId, Origin),
    /// Only format version 3 sent this.
    HopCount(u32),
    WatchProbe(Box<WatchProbe>),
    /// The sender has lost its state, and with it any [`Self::WatchProbe`] that it had.
    ProbesLost,
    /// Stands for a [trailer](super::trailers) in a flow queue, and never enters a channel.
    TrailerMarker(PromiseId),
    /// A session's message with an [idempotency key](crate::keys).
    KeyedMessage(Box<Message>, Box<crate::keys::KeyClaim>),
    /// The `KeyedMessage` with this reply was not queued.
    KeyRefusal(PromiseId, crate::keys::KeyRefusal),
    /// A change of a component's reference tree.
    Tree(ComponentId, TreeChange),
    /// The sender's progress in building all reference trees anew.
    Round(RoundSignal),
    /// Requests a `SenderAnswer` for a component of the sender.
    SenderQuery(ComponentId, SenderFlushId),
    /// Follows the sender's messages to a component of the receiver, and names its children in that tree.
    SenderAnswer(HolderId, SenderFlushId, Vec<ShardId>),
    /// The sender has applied this many of the `Rejections` of a component of the receiver.
    RejectionReceipt(HolderId, u64),
    /// Answers a `ReceiptQuery`. Unlike a `Settle` it uses no resolver, which the waiting message keeps.
    Receipt(PromiseId),
    /// A step of the [move](crate::moves) of a component.
    Move(ComponentId, Box<crate::moves::MoveSignal>),
    /// Rows of a component that moves to the receiver.
    Image(Box<crate::moves::image::Page>),
    OneWayFailure(Box<crate::delivery::one_way_results::OneWayFailure>),
    ProbeGroup(Box<crate::ordering::probe_groups::ProbeGroup>),
    /// An event for the [stream](crate::streams) with this name, from a component whose home is the receiver.
    StreamEvent(String, Box<StreamEvent>),
    RecordQuery(Box<crate::ordering::record_queries::RecordQuery>),
    RecordAnswer(Box<crate::ordering::record_queries::RecordAnswer>),
    Keys(Box<crate::keys::KeySignal>),
    /// Like `ChargeFence`, for a session of any shard. It follows an `Image` with rows that the session is charged for.
    ImageChargeFence(crate::identity::Sender),
    /// Like `Rejections`, from the records to the receiver's proxies. The shard is the host of the upgraded component.
    RelayedRejections(ShardId, Box<RejectionPage>),
    /// Like `RejectionReceipt`, for the `RelayedRejections` of this shard.
    RelayedRejectionReceipt(HolderId, ShardId, u64),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct BacklogReport {
    sender: HolderId,
    destination: Destination,
    items: QueueBounds,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Confirmation {
    Confirmed,
    Unconfirmed { hop_count: u8 },
}

impl Item {
    pub fn get_message(&self) -> Option<&Message> {
        match self {
            Self::Message(message) | Self::KeyedMessage(message, _) | Self::Spawn(message, _) => {
                Some(message)
            }
            _ => None,
        }
    }

    /// Whether the item waits for a frame to share.
    pub fn is_lazy(&self) -> bool {
        if let Self::Tree(_, change) = self {
            return change.is_lazy();
        }
        matches!(
            self,
            Self::Decrement(_)
                | Self::Location(..)
                | Self::Probe(..)
                | Self::CycleSearch(_)
                | Self::ReleaseBody(_)
                | Self::RejectionReceipt(..)
                | Self::RelayedRejections(..)
                | Self::RelayedRejectionReceipt(..)
                | Self::Decider(_)
                | Self::HopCount(_)
                | Self::Origin(..)
                | Self::Confirmation(..)
        )
    }

    /// Its arguments, result or application errors.
    pub fn iter_values(&self) -> impl Iterator<Item = &Value<Identity>> {
        let outcome = if let Self::Settle(_, outcome) = self { Some(outcome) } else { None };
        let arguments = self.get_message().map(|message| &message.arguments);
        arguments.into_iter().chain(outcome.into_iter().flat_map(iter_outcome_values))
    }

    /// The identities that the sending shard keeps counting on the receiver's behalf. Bodies are
    /// not among them: see [`Self::iter_bodies`].
    pub fn iter_slots(&self) -> impl Iterator<Item = &Identity> {
        let (arguments, outcome) = match self {
            Self::Message(message) | Self::KeyedMessage(message, _) | Self::Spawn(message, _) => {
                (&message.arguments.slots[..], None)
            }
            Self::Settle(_, outcome) => (&[][..], Some(outcome)),
            Self::Image(page) => (page.get_slots(), None),
            _ => (&[][..], None),
        };
        let slots = arguments.iter().chain(outcome.into_iter().flat_map(iter_outcome_slots));
        slots.filter(|slot| slot.as_body().is_none())
    }
}

/// Decodes the payload of a segment.
pub fn decode_items(mut payload: &[u8]) -> postcard::Result<Vec<Item>> {
    let mut items = Vec::new();
    while !payload.is_empty() {
        let item;
        (item, payload) = postcard::take_from_bytes(payload)?;
        items.push(item);
    }
    Ok(items)
}

/// Returns the frame `bytes` with the items of each segment replaced, for tests of a faulty peer.
/// `edit_items` gets the encoding of each item.
pub fn edit_frame_items(
    bytes: &[u8],
    mut edit_items: impl FnMut(&mut Vec<Vec<u8>>),
) -> Option<Bytes> {
    let mut frame: Frame<Bytes> =
        postcard::from_bytes(bytes.strip_prefix(&[FRAME_VERSION])?).ok()?;
    for payload in &mut frame.segments {
        let mut items = decode_items(payload).ok()?.iter().map(encode).collect();
        edit_items(&mut items);
        *payload = items.concat().into();
    }
    Some(frame.to_bytes())
}

/// `P` is a segment's payload: owned when sending, borrowed when receiving.
#[derive(Debug, Serialize, Deserialize)]
pub struct Frame<P> {
    /// A hint that a segment holds an [`Item::Image`]. It comes first, so that a receiver need not decode the rest.
    pub has_image_pages: bool,
    /// Cumulative acknowledgement: the sender has committed every segment before this one.
    pub next_inbound_sequence: u64,
    /// The sequence numbers of the sender's epoch, and of its `Channel::peer_epoch`.
    pub sender_epoch: u32,
    pub receiver_epoch: u32,
    pub signals: Signals,
    /// The sequence number of `segments[0]`.
    pub first_sequence: u64,
    pub segments: Vec<P>,
}

/// Hints whose loss or repetition affects timing only.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Signals {
    /// The sender discarded segments that arrived ahead of `next_inbound_sequence`.
    pub has_gap: bool,
    pub needs_prompt_ack: bool,
    /// A termination proof waits for the acknowledgement, which can [share a commit](super::shared_commits).
    pub needs_exit_ack: bool,
    /// The sender has the next segment and defers it, so the channel is not stalled.
    pub has_deferred_segments: bool,
    /// A shard's storage quota, for each component whose rows there exceed it. `None` ends that.
    pub exceeded_quotas: BTreeMap<(HolderId, ShardId), Option<u64>>,
    /// The components for which the sender requests an element of `exceeded_quotas`.
    pub quota_queries: Vec<HolderId>,
    pub disk_level: crate::quota::disk_limits::DiskLevel,
    /// The backlogs of the receiver's components that exceed their credit, or that were queried.
    pub queue_sizes: BTreeMap<(HolderId, Sink), QueueSize>,
    /// Requests elements of `queue_sizes`, each for messages of the given size.
    pub size_queries: BTreeMap<(HolderId, Sink), u64>,
    /// See [`crate::flow_control::downstream`].
    pub refusals: BTreeMap<(EntryPoint, QueueId), Report>,
    pub trees: Vec<TreeSignal>,
    /// See [`crate::flow_control::shard_load`].
    pub load_percent: u8,
    /// Present while the sender's placement is automatic.
    pub placement_report: Option<vatwork_placement::LoadReport>,
    /// See [`crate::lifecycle::placement::lifetimes`].
    pub early_exit_counts: BTreeMap<crate::lifecycle::placement::lifetimes::ModuleTag, u32>,
}

impl Frame<Bytes> {
    pub fn expects_reply(&self) -> bool {
        !self.segments.is_empty()
            || self.signals.needs_prompt_ack
            || self
                .signals
                .trees
                .iter()
                .any(|signal| matches!(signal, TreeSignal::Terminate { .. }))
    }

    pub fn to_bytes(&self) -> Bytes {
        encode(&(FRAME_VERSION, self)).into()
    }
}

impl<'a> Frame<&'a [u8]> {
    pub fn has_image_pages(bytes: &[u8]) -> bool {
        bytes.starts_with(&[FRAME_VERSION, u8::from(true)])
    }

    /// Returns `None` for a malformed frame or an unknown version.
    pub fn from_bytes(bytes: &'a [u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&[FRAME_VERSION])?).ok()
    }
}
