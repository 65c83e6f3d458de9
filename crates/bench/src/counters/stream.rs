//! Turns calls and their receipts into history events.

use std::{cell::Cell, rc::Rc};

use anyhow::{Context as _, Result, ensure};
use vatwork_checker::{Actor, Event, MessageId, Version};
use vatwork_client::Error;

use super::{MODULE, Receipt, worker::Chain};
use crate::workload::{Completion, Recorder};

/// Calls to one chain that must arrive in the order in which they were started.
pub(super) struct Stream {
    sender: Actor,
    /// The actors of the chain, head first.
    counters: Vec<Actor>,
    class: usize,
    recorder: Recorder,
    sent_count: Cell<u32>,
    /// The highest sequence number that was answered. A stream's calls are saved in order.
    acknowledged_count: Cell<u32>,
}

impl Stream {
    pub fn new(sender: Actor, chain: &Chain, recorder: Recorder) -> Rc<Self> {
        let (sent_count, acknowledged_count) = Default::default();
        let (counters, class) = (chain.counters.clone(), chain.class);
        Rc::new(Self { sender, counters, class, recorder, sent_count, acknowledged_count })
    }

    pub fn start_call(self: &Rc<Self>, payload: &str) -> Call {
        self.sent_count.update(|count| count + 1);
        let amount = payload.bytes().map(u64::from).sum();
        Call { stream: self.clone(), sequence: self.sent_count.get(), amount, is_answered: false }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        let (sender, target, count) =
            (self.sender, self.counters[0], self.acknowledged_count.get());
        let unacknowledged_count = self.sent_count.get() - count;
        self.recorder.record(Event::StreamSent { sender, target, count, unacknowledged_count });
    }
}

/// A call in flight. If it is dropped before its reply is recorded, its outcome is unknown.
pub(super) struct Call {
    stream: Rc<Stream>,
    sequence: u32,
    amount: u64,
    is_answered: bool,
}

impl Call {
    fn get_message_id(&self) -> MessageId {
        let Stream { sender, counters, .. } = &*self.stream;
        MessageId { sender: *sender, target: counters[0], sequence: self.sequence }
    }

    pub fn record_reply(mut self, reply: Result<Vec<Receipt>, Error>) -> Result<Completion> {
        let receipts = match reply {
            Err(Error::Overloaded { retry_after, .. }) => {
                let message = self.get_message_id();
                self.stream
                    .recorder
                    .record(Event::Unconfirmed { message, may_be_delivered: false });
                self.is_answered = true;
                return Ok(Completion::Refused { retry_after });
            }
            reply => reply.with_context(|| format!("{:?}", self.get_message_id()))?,
        };
        let Stream { counters, class, recorder, acknowledged_count, .. } = &*self.stream;
        ensure!(
            receipts.len() == counters.len(),
            "counters={counters:?} gave receipts={receipts:?}"
        );
        let mut message = self.get_message_id();
        for (&counter, &(position, total, incarnation)) in
            counters.iter().zip(receipts.iter().rev())
        {
            let version = Version { incarnation, module: MODULE };
            message.target = counter;
            recorder.record(Event::Delivered { message, position, version });
            recorder.record(Event::CounterAdded { counter, position, amount: self.amount, total });
            // A counter sends one message for each delivery, so its position numbers that stream.
            (message.sender, message.sequence) = (counter, position);
        }
        acknowledged_count.set(acknowledged_count.get().max(self.sequence));
        self.is_answered = true;
        Ok(Completion::Answered { class: *class, message_count: receipts.len() as u32 })
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        if !self.is_answered {
            let message = self.get_message_id();
            self.stream.recorder.record(Event::Unconfirmed { message, may_be_delivered: true });
        }
    }
}
