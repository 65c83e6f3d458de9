//! Passes a contract's proof to an escrow in several ways, and records the order of all events.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    events: Vec<String>,
    result: Option<Promise<u64>>,
    resolver: Option<Resolver<u64>>,
}

#[object]
impl Party {
    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    pub fn record_event(&mut self, event: String, _proof: Option<Termination>) {
        self.events.push(event);
    }

    pub fn defer_answer(&mut self) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        self.resolver = Some(resolver);
        reply
    }

    pub fn request_answer(&self, contract: PartyRef, escrow: PartyRef) -> Reply<()> {
        escrow.store_result(contract.defer_answer().call()).tail_call()
    }

    pub fn store_result(&mut self, result: Promise<u64>) {
        self.result = Some(result);
    }

    pub fn finish_trade(&mut self, escrow: PartyRef, is_error: bool) {
        let resolver = self.resolver.take().unwrap();
        if is_error {
            resolver.reject("refused")
        } else {
            resolver.resolve(1)
        };
        escrow.record_event("payment".into(), None).send();
        exit("completed");
    }

    pub fn await_exit(&self, contract: PartyRef) -> Promise<Termination> {
        contract.monitor()
    }

    pub fn relay_exit(&self, contract: PartyRef, escrow: PartyRef) {
        contract.monitor().watch(Self::handlers().send_proof_and_exit(escrow));
    }

    #[handler]
    fn send_proof_and_exit(escrow: PartyRef, proof: Outcome<Termination>) {
        escrow.record_event("contract proof in message".into(), proof.ok()).send();
        escrow.record_event("relay message".into(), None).send();
        exit("completed");
    }

    pub fn start_trade(
        &self,
        contract: PartyRef,
        relay: PartyRef,
        notifier: PartyRef,
        paths: Vec<(bool, String)>,
        delays_ms: Vec<u64>,
    ) {
        self.result.unwrap().watch(Self::handlers().record_result());
        for (is_relay, path) in paths {
            let (name, monitored) =
                if is_relay { ("relay", relay) } else { ("contract", contract) };
            let event = format!("{name} proof in {path}");
            match path.as_str() {
                "monitor" => _ = monitored.monitor().watch(Self::handlers().record_proof(event)),
                "result" => {
                    _ = notifier.await_exit(monitored).watch(Self::handlers().record_proof(event))
                }
                _ => {
                    _ = join((monitored.monitor(), notifier.get_events().call()))
                        .watch(Self::handlers().record_join(event))
                }
            }
        }
        for delay_ms in delays_ms {
            set_timer(Duration::from_millis(delay_ms), Self::handlers().record_timer(delay_ms));
        }
    }

    #[handler]
    fn record_result(&mut self, _result: Outcome<u64>) {
        self.events.push("result".into());
    }

    #[handler]
    fn record_proof(&mut self, event: String, _proof: Outcome<Termination>) {
        self.events.push(event);
    }

    #[handler]
    fn record_join(
        &mut self,
        event: String,
        _outcomes: (Outcome<Termination>, Outcome<Vec<String>>),
    ) {
        self.events.push(event);
    }

    #[timer]
    fn record_timer(&mut self, delay_ms: u64) {
        self.events.push(format!("timer {delay_ms}"));
    }
}

component!(Party);
