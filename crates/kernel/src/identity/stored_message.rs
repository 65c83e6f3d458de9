//! The encoding of a [`Message`]. Format version 3 had no payer, and its messages need no conversion.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use vatwork_abi::Value;

use super::{Identity, Message, Resolver, RetryChain, Sender};
use crate::flow_control::downstream::Trace;
use crate::{promises::chains::Checkpoint, quota::payers::Payer};

#[derive(Serialize, Deserialize)]
struct StoredMessage<'a> {
    sender: Sender,
    target: Identity,
    method: Cow<'a, str>,
    arguments: Cow<'a, Value<Identity>>,
    reply: StoredReply,
    trace: Trace,
    retry: RetryChain,
    forward_count: u8,
    preceding_notification_end: u64,
}

/// The first two variants are encoded as an `Option<Resolver>` is.
#[derive(Serialize, Deserialize)]
enum StoredReply {
    OneWay,
    Call(Resolver),
    PaidOneWay(Payer),
    PaidCall(Resolver, Payer),
    InLongChain(Option<Resolver>, Payer, Checkpoint),
}

impl Serialize for Message {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self {
            sender, target, trace, retry, forward_count, preceding_notification_end, ..
        } = *self;
        let reply = match (self.reply, self.payer) {
            (reply, payer) if let Some(checkpoint) = &self.checkpoint => {
                StoredReply::InLongChain(reply, payer, **checkpoint)
            }
            (None, Payer::Sender) => StoredReply::OneWay,
            (Some(resolver), Payer::Sender) => StoredReply::Call(resolver),
            (None, payer) => StoredReply::PaidOneWay(payer),
            (Some(resolver), payer) => StoredReply::PaidCall(resolver, payer),
        };
        let (method, arguments) = (Cow::Borrowed(&*self.method), Cow::Borrowed(&self.arguments));
        StoredMessage {
            sender,
            target,
            method,
            arguments,
            reply,
            trace,
            retry,
            forward_count,
            preceding_notification_end,
        }
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Message {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let stored = StoredMessage::deserialize(deserializer)?;
        let StoredMessage {
            sender,
            target,
            trace,
            retry,
            forward_count,
            preceding_notification_end,
            ..
        } = stored;
        let mut checkpoint = None;
        let (reply, payer) = match stored.reply {
            StoredReply::OneWay => (None, Payer::Sender),
            StoredReply::Call(resolver) => (Some(resolver), Payer::Sender),
            StoredReply::PaidOneWay(payer) => (None, payer),
            StoredReply::PaidCall(resolver, payer) => (Some(resolver), payer),
            StoredReply::InLongChain(reply, payer, stored_checkpoint) => {
                checkpoint = Some(Box::new(stored_checkpoint));
                (reply, payer)
            }
        };
        let (method, arguments) = (stored.method.into_owned(), stored.arguments.into_owned());
        Ok(Self {
            sender,
            payer,
            checkpoint,
            target,
            method,
            arguments,
            reply,
            trace,
            retry,
            forward_count,
            preceding_notification_end,
        })
    }
}
