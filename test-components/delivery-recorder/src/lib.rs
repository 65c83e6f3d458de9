//! Stores every message in delivery order, so that a test can compare its replies with the state.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Recorder {
    /// The incarnation and the message, by delivery index.
    deliveries: Map<u64, (u32, String)>,
    /// For each restore, the generation and the first delivery index in it.
    #[serde(default)]
    restores: Vec<(u32, u64)>,
}

#[object]
impl Recorder {
    #[on_restore]
    fn record_restore(&mut self) {
        self.restores.push((get_generation(), self.deliveries.len()));
    }

    pub fn list_restores(&self) -> Vec<(u32, u64)> {
        self.restores.clone()
    }

    /// Returns the delivery index and the incarnation.
    pub fn record_message(&mut self, message: String) -> (u64, u32) {
        let (index, incarnation) = (self.deliveries.len(), get_incarnation());
        self.deliveries.insert(&index, (incarnation, message));
        (index, incarnation)
    }

    /// A tail call, which an upgrade of this component does not reject.
    pub fn forward_message(&self, target: RecorderRef, message: String) -> Reply<(u64, u32)> {
        target.record_message(message).tail_call()
    }

    pub fn list_deliveries(&self, start: u64, end: u64) -> Vec<(u32, String)> {
        self.deliveries.range(start..end).map(|(_, delivery)| delivery).collect()
    }
}

component!(Recorder);
