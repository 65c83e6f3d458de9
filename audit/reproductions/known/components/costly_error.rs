//! An escrow with `#[object(must_complete)]` that reads a counterparty's error, and that counterparty.
//! With the feature `unmarked`, only `commit_leg` must complete.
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

#[cfg_attr(feature = "unmarked", object)]
#[cfg_attr(not(feature = "unmarked"), object(must_complete))]
impl Escrow {
    pub fn refuse_statement(&self, line_count: u32) -> Result<(), Vec<EmptyLine>> {
        Err(Vec::from_iter((0..line_count).map(|_| EmptyLine {})))
    }

    pub fn request_statement(&self, peer: EscrowRef, line_count: u32) {
        peer.refuse_statement(line_count).watch(Self::handlers().record_refusal());
    }

    #[handler]
    fn record_refusal(&mut self, outcome: Outcome<()>) {
        let lines = outcome.err().and_then(|rejection| rejection.get_error::<Vec<Line>>());
        self.events.push(format!("line_count={:?}", lines.map(|lines| lines.len())));
    }

    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    #[must_complete]
    pub fn commit_leg(&mut self) {}
}

component!(Escrow);
