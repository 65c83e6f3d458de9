//! Acts as an escrow, a hub, a payer or a relay, and records the order of its events. Builds with the 0.3 SDK too.

use std::time::Duration;

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    events: Vec<String>,
    peer: Option<PartyRef>,
    promised_peer: Option<Promise<PartyRef>>,
    resolver: Option<Resolver<u64>>,
}

#[object]
impl Party {
    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    pub fn accept_payment(&mut self) {
        self.events.push("payment".into());
    }

    pub fn set_deadline(&self, delay_ms: u64) {
        set_timer(Duration::from_millis(delay_ms), Self::handlers().record_timeout());
    }

    #[timer]
    fn record_timeout(&mut self) {
        self.events.push("timeout".into());
    }

    /// Sends this component's reference to `receiver`.
    pub fn introduce_self(&self, receiver: PartyRef) -> Reply<()> {
        receiver.store_peer(Self::get_ref()).tail_call()
    }

    pub fn store_peer(&mut self, peer: PartyRef) {
        self.peer = Some(peer);
    }

    pub fn take_peer(&mut self) -> PartyRef {
        self.peer.take().unwrap()
    }

    pub fn pass_peer(&mut self, receiver: PartyRef) -> Reply<()> {
        receiver.store_peer(self.take_peer()).tail_call()
    }

    pub fn request_peer(&mut self, hub: PartyRef) {
        self.promised_peer = Some(hub.take_peer().call());
    }

    /// Pays by a message or by a result, and keeps no reference to the escrow.
    pub fn send_payment(&mut self) {
        if let Some(peer) = self.peer.take() {
            peer.accept_payment().send();
        } else if let Some(peer) = self.promised_peer.take() {
            peer.pipeline().accept_payment().send();
        } else {
            self.resolver.take().unwrap().resolve(1);
        }
    }

    /// Watches a result that `payer` decides. `path` says how the request passes through `hub`.
    pub fn request_payment(&self, hub: PartyRef, payer: PartyRef, path: String) {
        hub.route_request(payer, path).call().watch(Self::handlers().record_result());
    }

    pub fn route_request(&self, payer: PartyRef, path: String) -> Reply<u64> {
        if path == "tail_call" {
            return payer.defer_payment().tail_call();
        }
        let (reply, resolver) = defer_result();
        match path.as_str() {
            "resolver" => payer.store_resolver(resolver).send(),
            _ => _ = resolver.follow(payer.defer_payment().call()),
        }
        reply
    }

    pub fn defer_payment(&mut self) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        self.store_resolver(resolver);
        reply
    }

    pub fn store_resolver(&mut self, resolver: Resolver<u64>) {
        self.resolver = Some(resolver.into_durable());
    }

    #[handler]
    fn record_result(&mut self, result: Outcome<u64>) {
        self.events.push(result.map_or_else(|error| format!("{error:?}"), |_| "payment".into()));
    }

    /// Records the proof of `peer`, or sends it to `receiver`.
    pub fn monitor_peer(&self, peer: PartyRef, receiver: Option<PartyRef>) {
        peer.monitor().watch(Self::handlers().forward_proof(receiver));
    }

    #[handler]
    fn forward_proof(&mut self, receiver: Option<PartyRef>, proof: Outcome<Termination>) {
        match (receiver, proof) {
            (Some(receiver), Ok(proof)) => receiver.accept_proof(proof).send(),
            (None, Ok(proof)) => self.accept_proof(proof),
            (_, Err(error)) => self.events.push(format!("{error:?}")),
        }
    }

    pub fn accept_proof(&mut self, _proof: Termination) {
        self.events.push("proof".into());
    }

    /// Gets the proof of a terminated `peer` in the rejection of a call.
    pub fn call_peer(&self, peer: PartyRef) {
        peer.get_events().call().watch(Self::handlers().record_rejection(peer));
    }

    #[handler]
    fn record_rejection(&mut self, peer: PartyRef, result: Outcome<Vec<String>>) {
        let has_proof = result.as_ref().is_err_and(|error| error.get_proof_for(peer).is_some());
        self.events.push(if has_proof { "proof".into() } else { format!("{result:?}") });
    }

    pub fn terminate_peer(&self, admin: AdminRef) {
        admin.terminate("replaced").send();
    }
}

component!(Party);
