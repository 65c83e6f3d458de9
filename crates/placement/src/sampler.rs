//! A bounded, uniform sample of each round's messages.

use vatwork_types::{ComponentId, ShardId};

use crate::random::Random;

/// The rate of sampling aims at half of this.
const MAX_SAMPLE_COUNT: usize = 2048;

/// A message that `component`, of this shard, has sent or received.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Contact {
    pub component: ComponentId,
    pub peer: Peer,
    pub is_inbound: bool,
}

/// The other end of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Peer {
    /// With the shard that runs it.
    Component(ComponentId, ShardId),
    /// A session of this shard whose client would keep using it after a move.
    FixedSession,
    /// A session whose calls would be no slower after a move.
    OtherSession,
}

pub struct Sampler {
    samples: Vec<Contact>,
    message_count: u32,
    /// One message in this many is sampled.
    period: u32,
    random: Random,
}

impl Sampler {
    pub fn new(random: Random) -> Self {
        Self { samples: Vec::new(), message_count: 0, period: 1, random }
    }

    pub fn should_sample(&mut self) -> bool {
        self.message_count = self.message_count.saturating_add(1);
        self.samples.len() < MAX_SAMPLE_COUNT && self.random.draw_index(self.period) == 0
    }

    pub fn add_sample(&mut self, contact: Contact) {
        self.samples.push(contact);
    }

    /// Ends the round. Returns its samples in order, and how many messages each stands for.
    pub fn take_samples(&mut self) -> (Vec<Contact>, f32) {
        let mut samples = std::mem::take(&mut self.samples);
        samples.sort_unstable();
        let message_count = std::mem::take(&mut self.message_count);
        let period = message_count.div_ceil(MAX_SAMPLE_COUNT as u32 / 2).max(1);
        (samples, std::mem::replace(&mut self.period, period) as f32)
    }
}
