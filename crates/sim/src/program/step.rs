//! The content of messages, of the arguments of `start` and of handler contexts.

use rand::Rng;
use serde::{Deserialize, Serialize};
use vatwork_abi::{LocalName, Value};

use super::Marker;

/// The action probabilities of the guests and clients of one run.
#[derive(Clone, Debug)]
pub struct ProgramConfig {
    /// One weight for each element of the guest's table of actions.
    pub action_weights: [u32; Self::ACTION_COUNT],
    pub failure_probability: f64,
    pub max_padding_bytes: usize,
    pub last_module_bytes: usize,
    /// `None` keeps the default, which no run reaches.
    pub storage_quota_bytes: Option<u64>,
}

impl ProgramConfig {
    pub const ACTION_COUNT: usize = 12;

    pub fn create_step(&self, id: u32, depth: u8, random: &mut impl Rng) -> Step {
        let fails = random.random_bool(self.failure_probability);
        let failure_mode = if fails { FailureMode::Always } else { FailureMode::Never };
        let max_bytes = if random.random_bool(0.05) { self.max_padding_bytes } else { 0 };
        let padding_bytes = random.random_range(0..=max_bytes);
        Step { id, depth, failure_mode, task: Task::Random, padding_bytes }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// Unique within a run. A spawn's ID also identifies the new component.
    pub id: u32,
    /// Decreases with each hop, so that the traffic ends.
    pub depth: u8,
    pub failure_mode: FailureMode,
    pub task: Task,
    pub padding_bytes: usize,
}

/// Whether the delivery traps or aborts after it has staged its effects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FailureMode {
    Never,
    Always,
    /// Decided at each execution, so that a dead letter can succeed when it is redelivered.
    Random,
}

/// What the delivery does besides its random actions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Task {
    Random,
    /// Performs no random action.
    Idle,
    /// Stores the resolver of the call, and performs no random action.
    Subscribe,
    /// Yields many times first.
    Slow,
    /// Sends many messages to one target.
    Flood,
    /// Sends very many messages to a new promise, resolves it, and performs `Send` when notified.
    Pipeline,
    /// Sends one message to the first slot.
    Send,
    /// Makes a call that fails, and repeats it after each rejection.
    Retry {
        remaining_count: u8,
    },
    /// The first slot is the `Spawner`.
    Spawn,
    /// The first slot is an `Admin`.
    Upgrade,
    /// Sends a message to a new promise, has the first slot `Monitor` this component, and then
    /// exits with final messages to the second slot.
    AnnounceExit,
    /// Monitors the first slot, and on its termination performs `Resolve` with the others.
    Monitor,
    /// Resolves the first slot to the root object, and passes proofs on to the second.
    Resolve,
    /// Sends final messages to the first slot, if that is an object, and exits.
    Exit,
}

impl Step {
    pub fn from_value<N>(value: &Value<N>) -> Self {
        postcard::take_from_bytes(&value.body).expect("the body starts with a step").0
    }

    /// The kernel traps an exit that sends to an unresolved promise.
    pub fn may_trap(self) -> bool {
        self.failure_mode != FailureMode::Never || self.task == Task::Exit
    }

    pub fn to_context(self, slots: Vec<LocalName>) -> Value {
        let body = postcard::to_extend(&self, Vec::with_capacity(32)).expect("a step encodes");
        Value { body, slots }
    }

    pub fn to_arguments(self, slots: Vec<LocalName>) -> Value {
        let mut value = self.to_context(slots);
        value.body.extend(Marker::MESSAGE.format_id(self.id).bytes());
        value.body.resize(value.body.len() + self.padding_bytes, 0);
        value
    }
}
