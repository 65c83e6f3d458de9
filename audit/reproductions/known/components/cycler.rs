//! Builds graphs of waiting promises, and cycles of messages and handlers that exceed their credit.

use std::{collections::BTreeMap, time::Duration};

use vatwork_sdk::prelude::*;

#[data]
pub struct Vertex {
    creator: u32,
    holder: u32,
    watcher: u32,
    edge_kind: u32,
    awaited: Option<u32>,
    delay_ms: u64,
}

#[data]
#[derive(Default)]
pub struct Cycler {
    index: u32,
    peers: Vec<CyclerRef>,
    outcomes: Queue<(u64, u32, String)>,
    sent_counts: BTreeMap<u32, u64>,
    received_counts: BTreeMap<u32, u64>,
    violations: Vec<String>,
    token_count: u64,
    target: Option<Promise<CyclerRef>>,
    decider: Option<CyclerRef>,
    resolver: Option<Resolver<CyclerRef>>,
}

#[object]
impl Cycler {
    pub fn set_peers(&mut self, index: u32, peers: Vec<CyclerRef>) {
        (self.index, self.peers) = (index, peers);
    }

    fn get_peer(&self, index: u32) -> CyclerRef {
        self.peers[index as usize % self.peers.len()]
    }

    pub fn build_graph(
        &self,
        graph_id: u64,
        vertices: Vec<Vertex>,
        mut promises: Vec<Promise<CyclerRef>>,
        mut resolvers: Vec<Resolver<CyclerRef>>,
    ) {
        let (promise, resolver) = create_promise();
        promises.push(promise);
        resolvers.push(resolver);
        if let Some(next) = vertices.get(promises.len()) {
            return self
                .get_peer(next.creator)
                .build_graph(graph_id, vertices, promises, resolvers)
                .send();
        }
        for (index, (vertex, resolver)) in vertices.into_iter().zip(resolvers).enumerate() {
            let awaited = vertex.awaited.map(|awaited| promises[awaited as usize]);
            self.get_peer(vertex.watcher)
                .watch_vertex(graph_id, index as u32, promises[index])
                .send();
            self.get_peer(vertex.holder)
                .schedule_edge(resolver, awaited, vertex.edge_kind, vertex.delay_ms)
                .send();
        }
    }

    pub fn watch_vertex(&self, graph_id: u64, index: u32, promise: Promise<CyclerRef>) {
        promise.watch(Self::handlers().record_outcome(graph_id, index));
    }

    #[handler]
    fn record_outcome(&mut self, graph_id: u64, index: u32, outcome: Outcome<CyclerRef>) {
        let text =
            outcome.map_or_else(|error| format!("{:?}", error.get_reason()), |_| "ok".into());
        self.outcomes.push_back((
            graph_id,
            index,
            text.chars().take_while(char::is_ascii_alphabetic).collect(),
        ));
    }

    pub fn schedule_edge(
        &self,
        resolver: Resolver<CyclerRef>,
        awaited: Option<Promise<CyclerRef>>,
        edge_kind: u32,
        delay_ms: u64,
    ) {
        let handler = Self::handlers().add_edge(resolver.into_durable(), awaited, edge_kind);
        set_timer(Duration::from_millis(delay_ms), handler);
    }

    #[timer]
    fn add_edge(
        &self,
        resolver: Resolver<CyclerRef>,
        awaited: Option<Promise<CyclerRef>>,
        edge_kind: u32,
    ) {
        let next = self.get_peer(self.index + 1);
        let Some(awaited) = awaited else {
            resolver.resolve(next);
            return;
        };
        match edge_kind {
            0 => _ = resolver.follow(awaited),
            1 => _ = awaited.pipeline().get_next().forward(resolver),
            2 => _ = awaited.pipeline().use_resolver(resolver).call(),
            3 => _ = resolver.follow(next.follow_later(awaited).retry_on_upgrade()),
            4 => _ = next.follow_promise(awaited).forward(resolver),
            5 => {
                let (gate, gate_resolver) = create_promise::<CyclerRef>();
                next.schedule_edge(gate_resolver, None, 0, 150).send();
                gate.pipeline().follow_promise(awaited).forward(resolver);
            }
            _ => {
                let (outer, outer_resolver) = create_promise::<Promise<CyclerRef>>();
                outer.cast::<CyclerRef>().pipeline().get_next().forward(resolver);
                next.resolve_to_promise(outer_resolver, awaited).send();
            }
        }
    }

    pub fn resolve_to_promise(
        &self,
        resolver: Resolver<Promise<CyclerRef>>,
        promise: Promise<CyclerRef>,
    ) {
        resolver.resolve(promise);
    }

    pub fn get_next(&self) -> CyclerRef {
        self.get_peer(self.index + 1)
    }

    pub fn use_resolver(&self, resolver: Resolver<CyclerRef>) {
        resolver.resolve(self.get_next());
    }

    pub fn follow_promise(&self, promise: Promise<CyclerRef>) -> Promise<CyclerRef> {
        promise
    }

    /// An upgrade within 200 ms rejects the call.
    #[idempotent]
    pub fn follow_later(&self, promise: Promise<CyclerRef>) -> Reply<CyclerRef> {
        let (reply, resolver) = defer_result();
        set_timer(
            Duration::from_millis(200),
            Self::handlers().add_edge(resolver, Some(promise), 0),
        );
        reply
    }

    /// Causes `2^(depth + 1) - 1` tokens in all.
    pub fn split_token(&mut self, depth: u32, mode: u32, stride: u32, byte_count: u32) {
        self.token_count += 1;
        let Some(depth) = depth.checked_sub(1) else { return };
        let receiver = (self.index + stride) % self.peers.len() as u32;
        for _ in 0..2 {
            let count = self.sent_counts.entry(receiver).or_default();
            let sequence = std::mem::replace(count, *count + 1);
            let body = ByteBuf::from(sequence.to_le_bytes().repeat(byte_count as usize / 8));
            let step_mode = if mode == 3 { sequence as u32 % 3 } else { mode };
            let token = (step_mode == 0).then_some((depth, mode, stride, byte_count));
            let call = self.get_peer(receiver).accept_token(self.index, sequence, body, token);
            match step_mode {
                0 => call.send(),
                1 => call.watch(Self::handlers().handle_result(depth, mode, stride, byte_count)),
                _ => {
                    call.send();
                    set_timer(
                        Duration::ZERO,
                        Self::handlers().handle_timer(depth, mode, stride, byte_count),
                    );
                }
            }
        }
    }

    pub fn accept_token(
        &mut self,
        sender: u32,
        sequence: u64,
        body: ByteBuf,
        token: Option<(u32, u32, u32, u32)>,
    ) {
        let expected = self.received_counts.insert(sender, sequence + 1).unwrap_or(0);
        let is_intact = body[..] == sequence.to_le_bytes().repeat(body.len() / 8)[..];
        if (expected != sequence || !is_intact) && self.violations.len() < 5 {
            self.violations
                .push(format!("sender={sender} sequence={sequence} expected={expected}"));
        }
        if let Some((depth, mode, stride, byte_count)) = token {
            self.split_token(depth, mode, stride, byte_count);
        }
    }

    #[handler]
    fn handle_result(
        &mut self,
        depth: u32,
        mode: u32,
        stride: u32,
        byte_count: u32,
        outcome: Outcome<()>,
    ) -> Result<()> {
        outcome?;
        self.split_token(depth, mode, stride, byte_count);
        Ok(())
    }

    #[timer]
    fn handle_timer(&mut self, depth: u32, mode: u32, stride: u32, byte_count: u32) {
        self.split_token(depth, mode, stride, byte_count);
    }

    /// Asks `peer` for documents of 100 KB, which it sends to a promise, and for that promise's resolution.
    pub fn request_documents(&self, peer: CyclerRef, document_count: u32, resolves_first: bool) {
        peer.create_target().send();
        if resolves_first {
            peer.resolve_target().send();
        }
        (0..document_count).for_each(|_| peer.send_document().send());
        peer.resolve_target().send();
    }

    /// Makes `decider` resolve the target, when this component tells it to.
    pub fn delegate_target(&mut self, decider: CyclerRef) {
        (self.target, self.decider) = (Some(decider.defer_target().call()), Some(decider));
    }

    pub fn defer_target(&mut self) -> Reply<CyclerRef> {
        let (reply, resolver) = defer_result();
        self.resolver = Some(resolver);
        reply
    }

    pub fn create_target(&mut self) {
        if self.decider.is_some() {
            return;
        }
        let (promise, resolver) = create_promise();
        (self.target, self.resolver) = (Some(promise), Some(resolver));
    }

    pub fn resolve_target(&mut self) {
        if let Some(decider) = self.decider {
            decider.resolve_target().send();
        }
        if let Some(resolver) = self.resolver.take() {
            resolver.resolve(self.get_next());
        }
    }

    pub fn send_document(&mut self) {
        self.token_count += 1;
        let document = ByteBuf::from(self.token_count.to_le_bytes().repeat(12_500));
        self.target.unwrap().pipeline().accept_document(document).send();
    }

    pub fn accept_document(&self, _document: ByteBuf) {}

    pub fn get_summary(&self) -> (u64, u64, Vec<String>) {
        (self.token_count, self.outcomes.len() as u64, self.violations.clone())
    }

    pub fn list_outcomes(&self) -> Vec<(u64, u32, String)> {
        self.outcomes.iter().collect()
    }
}

component!(Cycler);
