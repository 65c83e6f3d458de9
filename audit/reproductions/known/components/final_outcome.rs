//! A contract that settles a promise and exits, and an escrow that records the order of outcome and proof.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    events: Vec<String>,
    result: Option<Promise<u64>>,
    resolver: Option<Resolver<u64>>,
    delegate: Option<PartyRef>,
}

#[object]
impl Party {
    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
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

    pub fn resolve_and_exit(&mut self) {
        self.resolver.take().unwrap().resolve(1);
        exit("completed");
    }

    pub fn get_price(&self) -> u64 {
        1
    }

    /// Watches the result first. Each of `join_count` joins then awaits the proof and a price.
    pub fn watch_contract(&self, contract: PartyRef, market: PartyRef, join_count: u32) {
        self.result.unwrap().watch(Self::handlers().record_result());
        for _ in 0..join_count {
            join((contract.monitor(), market.get_price().call()))
                .watch(Self::handlers().record_joined_proof());
        }
    }

    #[handler]
    fn record_result(&mut self, result: Outcome<u64>) -> Result<()> {
        result?;
        self.events.push("result".into());
        Ok(())
    }

    #[handler]
    fn record_joined_proof(
        &mut self,
        outcomes: (Outcome<Termination>, Outcome<u64>),
    ) -> Result<()> {
        self.record_proof(outcomes.0)
    }

    #[handler]
    fn record_proof(&mut self, proof: Outcome<Termination>) -> Result<()> {
        proof?;
        self.events.push("proof".into());
        Ok(())
    }

    pub fn monitor_contract(&self, contract: PartyRef) {
        contract.monitor().watch(Self::handlers().record_proof());
    }

    /// Sends the escrow the promise of this contract's outcome.
    pub fn announce_outcome(&mut self, escrow: PartyRef) {
        let (result, resolver) = create_promise();
        escrow.watch_outcome(result).send();
        self.resolver = Some(resolver);
    }

    pub fn complete_trade(&mut self, escrow: PartyRef, message_count: u32) {
        (0..message_count).for_each(|_| escrow.get_price().send());
        self.announce_outcome(escrow);
        self.resolve_and_exit();
    }

    pub fn watch_outcome(&mut self, result: Promise<u64>) {
        self.events.push("watch".into());
        result.watch(Self::handlers().record_result());
    }

    /// Refuses with `busy` until `remaining_count` is 0. Then it gives its final answer and exits.
    pub fn cancel_trade(&self, remaining_count: u32) -> Result<Reply<u64>> {
        if let Some(contract) = self.delegate {
            return Ok(contract.cancel_trade(remaining_count).tail_call());
        }
        if remaining_count > 0 {
            return Err("busy".into());
        }
        let (reply, resolver) = defer_result();
        resolver.reject("already settled");
        exit("completed");
        Ok(reply)
    }

    pub fn delegate_trades(&mut self, contract: PartyRef) {
        self.delegate = Some(contract);
    }

    /// Answers each refusal of `bank` with two calls.
    pub fn multiply_retries(&self, bank: PartyRef) {
        bank.cancel_trade(1).watch(Self::handlers().retry_twice(bank));
    }

    #[handler]
    fn retry_twice(&self, bank: PartyRef, _answer: Outcome<u64>) {
        (0..2).for_each(|_| self.multiply_retries(bank));
    }

    pub fn start_cancellation(&self, contract: PartyRef, callee: PartyRef, retry_count: u32) {
        contract.monitor().watch(Self::handlers().record_proof());
        Self::send_cancellation(callee, retry_count);
    }

    fn send_cancellation(contract: PartyRef, remaining_count: u32) {
        let handler = Self::handlers().handle_refusal(contract, remaining_count);
        contract.cancel_trade(remaining_count).watch(handler);
    }

    #[handler]
    fn handle_refusal(&mut self, contract: PartyRef, remaining_count: u32, answer: Outcome<u64>) {
        match answer.unwrap_err().get_error::<String>().unwrap().as_str() {
            "busy" => Self::send_cancellation(contract, remaining_count - 1),
            error => self.events.push(error.into()),
        }
    }
}

component!(Party);
