//! Reads a component's records and its queue. The serialized forms are those of the command line and the HTTP API.

use std::{fmt, str::FromStr};

use serde::{Serialize, Serializer};
use serde_json::value::RawValue;
use vatwork_types::{
    ComponentId, TraceId,
    contents::{self, EventKind, RecordKind},
    inspect::{Query, Report},
    request::RequestError,
};

use super::Operator;
use crate::{Error, Result};

/// Where a page begins. The default is the first page.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursor(Vec<u8>);

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0))
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        hex::decode(text).map(Self).or(Err("expected the cursor that the previous page returned"))
    }
}

impl Serialize for Cursor {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

#[derive(Debug, Serialize)]
pub struct StatePage {
    pub component: ComponentId,
    pub records: Vec<StateRecord>,
    /// `None` on the last page. An earlier one can be empty.
    pub cursor: Option<Cursor>,
}

/// See [`contents::StateRecord`].
#[derive(Debug, Serialize)]
pub struct StateRecord {
    pub kind: RecordKind,
    pub name: String,
    pub schema: Option<String>,
    pub schema_version: u32,
    pub is_durable: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<Box<RawValue>>,
    pub value: Box<RawValue>,
}

#[derive(Debug, Serialize)]
pub struct QueuePage {
    pub component: ComponentId,
    pub queued_event_count: u64,
    /// Only the first page has it.
    pub poison_event: Option<PoisonEvent>,
    pub events: Vec<QueuedEvent>,
    /// `None` on the last page. An earlier one can be empty.
    pub cursor: Option<Cursor>,
}

/// The event whose trap has suspended the component.
#[derive(Debug, Serialize)]
pub struct PoisonEvent {
    pub trap: u64,
    pub cause: String,
    #[serde(flatten)]
    pub event: QueuedEvent,
}

/// See [`contents::QueuedEvent`].
#[derive(Debug, Serialize)]
pub struct QueuedEvent {
    pub kind: EventKind,
    pub entry_point: String,
    pub sender: Option<String>,
    pub target: Option<String>,
    pub trace: Option<TraceId>,
    /// Absent if the token may not read state.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub arguments: Option<Box<RawValue>>,
}

fn parse_json(text: String) -> Result<Box<RawValue>> {
    RawValue::from_string(text).map_err(Error::from_unexpected_response)
}

fn convert_record(record: contents::StateRecord) -> Result<StateRecord> {
    let contents::StateRecord {
        kind,
        name,
        schema,
        schema_version,
        is_durable,
        key_json,
        value_json,
    } = record;
    let (key, value) = (key_json.map(parse_json).transpose()?, parse_json(value_json)?);
    Ok(StateRecord { kind, name: name.to_string(), schema, schema_version, is_durable, key, value })
}

fn convert_event(event: contents::QueuedEvent) -> Result<QueuedEvent> {
    let contents::QueuedEvent { kind, entry_point, sender, target, trace, arguments_json } = event;
    let arguments = arguments_json.map(parse_json).transpose()?;
    Ok(QueuedEvent { kind, entry_point, sender, target, trace, arguments })
}

impl Operator {
    /// Each page is consistent in itself. Several are so only while the component is suspended.
    pub async fn read_state(&self, component: ComponentId, cursor: Cursor) -> Result<StatePage> {
        match self.inspect(component.shard, Query::State { component, cursor: cursor.0 }).await? {
            Report::State(page) => Ok(StatePage {
                component,
                records: page.records.into_iter().map(convert_record).collect::<Result<_>>()?,
                cursor: page.cursor.map(Cursor),
            }),
            report => Err(Error::from_unexpected_response(report)),
        }
    }

    /// The events have their arguments if the token may read state.
    pub async fn read_queue(&self, component: ComponentId, cursor: Cursor) -> Result<QueuePage> {
        let send_query = |includes_arguments| {
            self.inspect(
                component.shard,
                Query::Queue { component, cursor: cursor.0.clone(), includes_arguments },
            )
        };
        let report = match send_query(true).await {
            Err(Error::Refused(RequestError::PermissionDenied { .. })) => send_query(false).await?,
            report => report?,
        };
        let Report::Queue(page) = report else {
            return Err(Error::from_unexpected_response(report));
        };
        let poison_event = page.poison_event.map(|contents::PoisonEvent { trap, cause, event }| {
            convert_event(event).map(|event| PoisonEvent { trap, cause, event })
        });
        Ok(QueuePage {
            component,
            queued_event_count: page.queued_event_count,
            poison_event: poison_event.transpose()?,
            events: page.events.into_iter().map(convert_event).collect::<Result<_>>()?,
            cursor: page.cursor.map(Cursor),
        })
    }
}
