//! Logs the generation in which each message, notification, timer and restore hook runs.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Restorable {
    /// `(kind, generation)`.
    log: Map<u64, (String, u64)>,
}

#[object]
impl Restorable {
    fn append_entry(&mut self, kind: &str) {
        self.log.insert(&self.log.len(), (kind.into(), get_generation().into()));
    }

    #[on_restore]
    fn record_restore(&mut self) {
        self.append_entry("hook");
        info!("hook ran");
    }

    /// Starts an endless exchange of calls with `peer`, and a repeating timer.
    pub fn start_traffic(&mut self, peer: RestorableRef) {
        self.call_peer(peer, Ok(()));
        self.repeat_timer();
    }

    #[handler]
    fn call_peer(&mut self, peer: RestorableRef, outcome: Outcome<()>) {
        self.append_entry(if outcome.is_ok() { "notification" } else { "rejection" });
        peer.receive_message().watch(Self::handlers().call_peer(peer));
    }

    #[timer]
    fn repeat_timer(&mut self) {
        self.append_entry("timer");
        set_timer(Duration::from_millis(20), Self::handlers().repeat_timer());
    }

    pub fn receive_message(&mut self) {
        self.append_entry("message");
    }

    /// Returns `(kind, generation)` of the first entry, of each hook, and wherever the generation changes.
    pub fn read_transitions(&mut self) -> Vec<(String, u64)> {
        self.append_entry("read");
        let mut transitions: Vec<(String, u64)> = Vec::new();
        for (_, (kind, generation)) in self.log.iter() {
            let is_new_generation = transitions.last().is_none_or(|last| last.1 != generation);
            if is_new_generation || kind == "hook" || kind == "rejection" {
                transitions.push((kind, generation));
            }
        }
        transitions
    }
}

component!(Restorable);
