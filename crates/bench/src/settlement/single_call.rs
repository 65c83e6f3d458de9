//! Single calls to an escrow or the hub. Each reply has a receipt, which becomes a history event.

use std::{cell::Cell, rc::Rc, time::Duration};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use settlement::{
    MemberId,
    audit::{CodeVersion, Receipt},
};
use vatwork_abi::Reason;
use vatwork_checker::{Actor, Event, MessageId, Version};
use vatwork_client::{Error, Reference};

use super::layout::HUB;
use crate::workload::{Context, Recorder, clock::Clock};

/// The numbered calls from one session, or through one followed root, to one component.
pub struct CallStream {
    recorder: Recorder,
    clock: Clock,
    sender: Actor,
    target: MemberId,
    submitted_count: Cell<u32>,
    /// Commands are admitted in order, so a reply acknowledges every earlier call too.
    acknowledged_count: Cell<u32>,
}

#[derive(Serialize)]
struct CallArguments<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    member: Option<MemberId>,
    memo: &'a str,
}

#[derive(Deserialize)]
struct CallResult {
    receipt: Receipt,
}

impl CallStream {
    pub fn new(context: &Context, sender: Actor, target: MemberId) -> Rc<Self> {
        Rc::new(Self {
            recorder: context.recorder.clone(),
            clock: context.clock,
            sender,
            target,
            submitted_count: Cell::new(0),
            acknowledged_count: Cell::new(0),
        })
    }

    /// Asks the target, which is the hub or the escrow of `account`, about `account`. Yields the
    /// retry hint if the call is refused, which needs a session that sheds load.
    pub fn start_call(
        self: &Rc<Self>,
        root: &Reference,
        account: MemberId,
        memo: &str,
    ) -> impl Future<Output = Result<Option<Duration>>> + use<> {
        let is_hub = self.target == HUB;
        let method = if is_hub { "get_member_status" } else { "get_statement" };
        let reply = root.call(method, &CallArguments { member: is_hub.then_some(account), memo });
        // A call that the client refuses at once is no part of the stream.
        let is_submitted = reply.get_sequence().is_some();
        self.submitted_count.update(|count| count + u32::from(is_submitted));
        let sequence = self.submitted_count.get();
        let (stream, sent_length) = (self.clone(), memo.len() as u64);
        async move {
            let message = MessageId { sender: stream.sender, target: stream.target, sequence };
            let receipt = match reply.await {
                Ok(CallResult { receipt }) => Some(receipt),
                Err(Error::Rejected(rejection))
                    if matches!(rejection.reason, Reason::Terminated { .. }) =>
                {
                    None
                }
                Err(Error::Overloaded { retry_after, .. }) => {
                    if is_submitted {
                        stream
                            .recorder
                            .record(Event::Unconfirmed { message, may_be_delivered: false });
                    }
                    return Ok(Some(retry_after));
                }
                Err(error) => return Err(error.into()),
            };
            stream.acknowledged_count.update(|count| count.max(sequence));
            let Some(Receipt { position, version, memo_length }) = receipt else {
                stream.record_terminated_target(message);
                return Ok(None);
            };
            stream.recorder.record(Event::Delivered {
                message,
                position: position.try_into()?,
                version: convert_version(version),
            });
            ensure!(
                memo_length == sent_length,
                "memo_length={memo_length}: expected {sent_length}"
            );
            Ok(None)
        }
    }

    /// The checker reports this unless the target's termination had been requested.
    fn record_terminated_target(&self, message: MessageId) {
        let (observer, component, time_us) = (self.sender, self.target, self.clock.get_time_us());
        self.recorder.record(Event::Unconfirmed { message, may_be_delivered: false });
        self.recorder.record(Event::TerminationObserved { observer, component, time_us });
    }

    /// Call once, after the last reply.
    pub fn record_sent_count(&self) {
        let (count, submitted_count) = (self.acknowledged_count.get(), self.submitted_count.get());
        if submitted_count > 0 {
            self.recorder.record(Event::StreamSent {
                sender: self.sender,
                target: self.target,
                count,
                unacknowledged_count: submitted_count - count,
            });
        }
    }
}

pub fn convert_version(CodeVersion { incarnation, module }: CodeVersion) -> Version {
    Version { incarnation, module }
}
