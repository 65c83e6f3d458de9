//! What a component stores and what waits in its queue, for operators. Values are JSON text.

use serde::{Deserialize, Serialize};
use vatwork_abi::LocalName;

use crate::TraceId;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatePage {
    /// It can be empty although a page follows.
    pub records: Vec<StateRecord>,
    /// `None` on the last page.
    pub cursor: Option<Vec<u8>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordKind {
    Root,
    Object,
    /// An entry of a collection.
    Entry,
    /// The context of a pending handler.
    Handler,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateRecord {
    pub kind: RecordKind,
    /// Of the object, the collection or the watcher, as the component's other records refer to it.
    pub name: LocalName,
    /// `None` for an entry of a set, and for a queue's front index.
    pub schema: Option<String>,
    /// The version that wrote the record.
    pub schema_version: u32,
    /// Whether it outlives an upgrade.
    pub is_durable: bool,
    /// Present for an entry.
    pub key_json: Option<String>,
    pub value_json: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueuePage {
    pub queued_event_count: u64,
    /// On the first page, the event whose trap has suspended the component. It is also among the `events` of a page.
    pub poison_event: Option<PoisonEvent>,
    /// By lane, and oldest first in each. It can be empty although a page follows.
    pub events: Vec<QueuedEvent>,
    /// `None` on the last page.
    pub cursor: Option<Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoisonEvent {
    /// For `SkipArguments::trap`.
    pub trap: u64,
    pub cause: String,
    pub event: QueuedEvent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Call,
    /// A one-way message.
    Send,
    Notification,
    Timer,
    Migration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueuedEvent {
    pub kind: EventKind,
    /// The method or handler.
    pub entry_point: String,
    /// The ID of the component or session that sent a message.
    pub sender: Option<String>,
    /// The object that a message is for.
    pub target: Option<String>,
    pub trace: Option<TraceId>,
    /// A message's arguments or a handler's context, if the query includes them.
    pub arguments_json: Option<String>,
}
