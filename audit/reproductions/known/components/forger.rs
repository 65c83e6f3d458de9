//! Makes raw syscalls with names of the caller's choice. With the feature `v2` or `key`, a trap suspends it,
//! and only `v2` records the event 0 without a trap.

use std::time::Duration;

use vatwork_sdk::prelude::*;

#[link(wasm_import_module = "vatwork_v1")]
unsafe extern "C" {
    fn read_input(pointer: *mut u8);
    fn syscall(pointer: *const u8, length: usize) -> usize;
}

#[data]
#[derive(Default)]
pub struct Party {
    events: Vec<(String, u64, u32)>,
    references: Vec<PartyRef>,
    proofs: Vec<Termination>,
    promises: Vec<(Promise<u64>, Resolver<u64>)>,
    entries: Map<u64, u64>,
}

#[cfg_attr(any(feature = "key", feature = "v2"), object(must_complete))]
#[cfg_attr(not(any(feature = "key", feature = "v2")), object)]
impl Party {
    pub fn invoke_syscalls(&self, requests: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
        let invoke_syscall = |request: Vec<u8>| unsafe {
            let mut result = vec![0; syscall(request.as_ptr(), request.len())];
            read_input(result.as_mut_ptr());
            result
        };
        requests.into_iter().map(invoke_syscall).collect()
    }

    pub fn create_names(&mut self, peer: PartyRef) {
        self.references.extend([peer, Party::default().export()]);
        let (promise, resolver) = create_promise();
        promise.watch(Self::handlers().record_outcome());
        self.promises.push((promise, resolver));
    }

    pub fn keep_reference(&mut self, peer: PartyRef) {
        self.references.push(peer);
    }

    pub fn drop_names(&mut self) {
        self.references.clear();
        self.proofs.clear();
        self.promises.clear();
    }

    pub fn resolve_argument(&mut self, resolver: Resolver<u64>) {
        resolver.resolve(1);
        self.add_event("resolver", 1);
    }

    #[handler]
    fn record_outcome(&mut self, outcome: Outcome<u64>) {
        if outcome.is_ok() {
            self.add_event("call", 1);
        }
    }

    pub fn record_call(&mut self) {
        self.add_event("call", 1);
    }

    pub fn record_message(&mut self, id: u64) {
        self.add_event("message", id);
    }

    pub fn start_timer(&self, id: u64, delay_ms: u64) {
        set_timer(Duration::from_millis(delay_ms), Self::handlers().record_timer(id));
    }

    pub fn start_monitor(&self, id: u64, peer: PartyRef) {
        peer.monitor().watch(Self::handlers().record_proof(id));
    }

    pub fn send_and_exit(&self, id: u64, peer: PartyRef) {
        peer.record_message(id).send();
        exit("finished");
    }

    pub fn list_events(&self) -> Vec<(String, u64, u32)> {
        self.events.clone()
    }

    #[timer]
    fn record_timer(&mut self, id: u64) {
        self.add_event("timer", id);
    }

    #[handler]
    fn record_proof(&mut self, id: u64, proof: Outcome<Termination>) {
        self.proofs.extend(proof.ok());
        self.add_event("proof", id);
    }

    #[on_upgrade]
    fn check_upgrade(&mut self, fails: Option<bool>) {
        assert!(fails.is_none(), "fails={fails:?}");
    }

    fn add_event(&mut self, kind: &str, id: u64) {
        self.events.push((kind.into(), id, get_incarnation()));
        assert!(id != 0 || cfg!(feature = "v2"), "id=0 traps");
    }
}

component!(Party);
