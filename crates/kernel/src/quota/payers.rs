//! Says on whose behalf a message travels, so that neither opening sessions, spawning nor passing a message through
//! a router moves its costs to others. See `journal/design/payers.md`.
//!
//! | Cost | Is accounted to |
//! |---|---|
//! | The turns of an inbox | The *share*: all sessions of a client have one, and so have all descendants of a root. |
//! | The order of sequential messages | The client; see [`crate::session::order`]. |
//! | The dead letter of a tail call or of a deferred result | The *origin*: whoever sent the first one-way message. |
//!
//! A client sends `route` one-way from shard 1, with `Payer::Client(7)`. The router's tail call has `Payer::Inherited`,
//! whose origin is the account of client 7 in shard 1. It counts toward the router while it is queued, which credit
//! bounds. If the ledger refuses it, the ledger's shard reports the letter's charge to that account.

use serde::{Deserialize, Serialize};
use vatwork_types::{ClientId, ComponentId, ShardId};

use super::get_message_charge;
use crate::identity::{HolderId, Message, Sender};

/// A tail call keeps its origin up to twice the size of the first message, plus this.
const TAIL_CALL_ALLOWANCE_BYTES: u64 = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payer {
    /// The sender alone: a root component, or any sender of format version 3.
    #[default]
    Sender,
    /// The sender is a session of this client.
    Client(ClientId),
    /// The sender is a descendant of this root.
    Tree(ComponentId),
    /// The message is the tail call of a one-way message. `root` is as in `Tree`.
    Inherited { origin: Origin, root: Option<ComponentId> },
}

/// Who is charged if a one-way message fails after its first delivery has committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// A component, or the [account of a client](HolderId::from_client), which outlasts its sessions.
    pub sender: Sender,
    /// A larger tail call is charged to its own sender, or a callee could fill its caller's quota.
    max_bytes: u64,
}

impl Payer {
    /// For a message of a component that descends from `root`, and that continues a message of `origin`.
    pub fn from_component(
        root: Option<ComponentId>,
        origin: Option<Origin>,
        message: &Message,
    ) -> Self {
        match origin.filter(|origin| get_message_charge(message).1 <= origin.max_bytes) {
            Some(origin) => Self::Inherited { origin, root },
            None => root.map_or(Self::Sender, Self::Tree),
        }
    }

    /// The key under which the sender's lane shares turns with others.
    pub fn get_share(self) -> Option<ComponentId> {
        match self {
            Self::Sender => None,
            Self::Client(client) => {
                Some(HolderId::from_client(client).to_component(ShardId::CONTROL))
            }
            Self::Tree(root) => Some(root),
            Self::Inherited { root, .. } => root,
        }
    }
}

impl HolderId {
    /// The closed session that holds the charges of `client` which belong to none of its sessions. No leader has epoch 0.
    pub fn from_client(client: ClientId) -> Self {
        Self {
            kind: crate::identity::HolderKind::Session,
            epoch: 0,
            counter: client.0.wrapping_add(1),
        }
    }

    /// The inverse of [`Self::from_client`].
    pub fn as_client(self) -> Option<ClientId> {
        let counter = self.counter.checked_sub(1)?;
        (self.is_session() && self.epoch == 0).then_some(ClientId(counter))
    }
}

impl Message {
    pub fn get_origin(&self) -> Origin {
        let sender = match self.payer {
            Payer::Inherited { origin, .. } => return origin,
            Payer::Client(client) => {
                Sender { holder: HolderId::from_client(client), ..self.sender }
            }
            Payer::Sender | Payer::Tree(_) => self.sender,
        };
        Origin { sender, max_bytes: 2 * get_message_charge(self).1 + TAIL_CALL_ALLOWANCE_BYTES }
    }

    /// Who is charged for this message as a dead letter.
    pub fn get_letter_payer(&self) -> Sender {
        match self.payer {
            Payer::Inherited { origin, .. } => origin.sender,
            _ => self.sender,
        }
    }
}
