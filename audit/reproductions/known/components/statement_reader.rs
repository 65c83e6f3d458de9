//! An escrow with `#[object(must_complete)]` that reads a counterparty's answer, and that counterparty.
use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Escrow {
    events: Vec<String>,
}

#[data]
pub struct Line {
    amounts: Option<[u128; 8]>,
}

#[data]
pub struct EmptyLine {}

#[object(must_complete)]
impl Escrow {
    pub fn get_statement(&self, line_count: u32) -> Vec<EmptyLine> {
        Vec::from_iter((0..line_count).map(|_| EmptyLine {}))
    }

    pub fn request_statement(&self, peer: EscrowRef, line_count: u32) {
        let statement = peer.get_statement(line_count).call().cast::<Vec<Line>>();
        statement.watch(Self::handlers().record_statement());
    }

    #[handler]
    fn record_statement(&mut self, statement: Outcome<Vec<Line>>) {
        self.events.push(if statement.is_ok() { "statement" } else { "rejection" }.into());
    }

    pub fn request_audit(&self, peer: EscrowRef, line_count: u32) {
        let statement = peer.get_statement(line_count).call().cast::<Vec<Line>>();
        statement.watch(Self::handlers().audit_statement());
    }

    #[handler]
    fn audit_statement(&mut self, statement: Outcome<Vec<Line>>) {
        std::hint::black_box((&statement, Vec::<u8>::with_capacity(16 << 20)));
        self.events.push(if statement.is_ok() { "audit" } else { "rejection" }.into());
    }

    /// Fails with `error_count` errors of `byte_count` bytes each, of which all but one are causes.
    pub fn refuse_quote(&self, error_count: u32, byte_count: u32) -> Result<()> {
        let error = AnyValue::new(&"x".repeat(byte_count as usize));
        let mut reasons = (0..error_count).map(|_| vatwork_sdk::Reason::Failed(error.clone()));
        let reason = reasons.next().expect("error_count is positive");
        Err(Rejection::Failed(vatwork_sdk::ReasonChain { reason, causes: reasons.collect() })
            .into())
    }

    pub fn request_quote(&self, peer: EscrowRef, error_count: u32, byte_count: u32) -> Reply<()> {
        let (reply, resolver) = defer_result();
        let handler = Self::handlers().settle_quote(resolver.into_durable());
        peer.refuse_quote(error_count, byte_count).watch(handler);
        reply
    }

    #[handler]
    fn settle_quote(&mut self, resolver: Resolver<()>, quote: Outcome<()>) {
        self.events.push("quote".into());
        resolver.settle(quote);
    }

    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }
}

component!(Escrow);
