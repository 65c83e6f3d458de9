//! Passes large, often equal documents along every route, and logs each arrival with the result of its check.
use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Trader {
    peers: Vec<TraderRef>,
    log: Queue<(u64, String)>,
    sent_counts: Map<TraderRef, u64>,
    received_counts: Map<TraderRef, u64>,
    documents: Map<u64, Document>,
    is_accepting: bool,
}

#[data]
#[derive(Clone)]
pub struct Document {
    seed: u64,
    bytes: ByteBuf,
}

#[data]
#[derive(Clone)]
pub struct Plan {
    id: u64,
    route: String,
    seed: u64,
    peer_indexes: (u32, u32),
}

const SIZES: [usize; 8] = [40, 4000, 4096, 9000, 65_500, 70_000, 140_000, 600_000];

fn create_document(seed: u64) -> Document {
    let (mut bytes, mut state) = (Vec::new(), seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1);
    for _ in 0..SIZES[seed as usize % SIZES.len()] / 8 {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        bytes.extend_from_slice(&state.to_le_bytes());
    }
    Document { seed, bytes: ByteBuf::from(bytes) }
}

impl Document {
    fn has_seed(&self, seed: u64) -> bool {
        self.seed == seed && self.bytes == create_document(seed).bytes
    }
}

#[object]
impl Trader {
    pub fn set_peers(&mut self, peers: Vec<TraderRef>) {
        self.peers = peers;
    }

    pub fn start_trade(&mut self, plan: Plan) {
        let Plan { id, seed, peer_indexes: (first, second), .. } = plan;
        let (peer, other) = (self.peers[first as usize], self.peers[second as usize]);
        let (document, own) = (create_document(seed), Self::get_ref());
        let handler = || Self::handlers().check_result(id, create_document(seed));
        self.record_event(id, "start", true);
        match plan.route.as_str() {
            "send" => {
                for _ in 0..2 {
                    let index = self.sent_counts.get(&peer).unwrap_or(0);
                    self.sent_counts.insert(&peer, index + 1);
                    peer.receive_in_order(id, own, index, document.clone()).send();
                }
            }
            "echo" => peer.echo_document(document).watch(handler()),
            "tail_call" => peer.relay_document(other, document).watch(handler()),
            "follow" => peer.follow_document(other, document).watch(handler()),
            "pipeline" => {
                peer.get_peer(second).call().pipeline().echo_document(document).watch(handler())
            }
            "error" => peer.refuse_document(document).watch(Self::handlers().check_error(id, seed)),
            "retry" => peer.delay_document(document).retry_on_upgrade().watch(handler()),
            "share" => {
                let promise = peer.echo_document(document).call();
                other.watch_document(id, seed, promise).send();
                promise.watch(handler());
            }
            "timer" => {
                let due_us = get_unix_time_us() + seed % 7 * 100_000;
                let create_timer = || {
                    let handler = Self::handlers().check_timer(id, due_us, document.clone());
                    set_timer(Duration::from_millis(seed % 7 * 100), handler)
                };
                create_timer().cancel();
                create_timer();
            }
            "store" => {
                let is_intact =
                    self.documents.get(&(id % 5)).is_none_or(|old| old.has_seed(old.seed));
                self.documents.insert(&(id % 5), document);
                self.record_event(id, "store", is_intact);
            }
            _ => peer.accept_document(id, document).send(),
        }
    }

    fn record_event(&mut self, id: u64, event: &str, is_valid: bool) {
        self.log.push_back((id, format!("{}{event}", if is_valid { "" } else { "invalid " })));
    }

    pub fn receive_in_order(&mut self, id: u64, sender: TraderRef, index: u64, document: Document) {
        let expected = self.received_counts.get(&sender).unwrap_or(0);
        self.received_counts.insert(&sender, index + 1);
        self.record_event(id, "message", index == expected && document.has_seed(document.seed));
    }

    pub fn get_peer(&self, index: u32) -> TraderRef {
        self.peers[index as usize]
    }

    pub fn echo_document(&self, document: Document) -> Document {
        document
    }

    pub fn relay_document(&self, peer: TraderRef, document: Document) -> Reply<Document> {
        peer.echo_document(document).tail_call()
    }

    pub fn follow_document(&self, peer: TraderRef, document: Document) -> Promise<Document> {
        peer.echo_document(document).call()
    }

    pub fn refuse_document(&self, document: Document) -> Result<(), Document> {
        Err(document)
    }

    #[idempotent]
    pub fn delay_document(&self, document: Document) -> Reply<Document> {
        let (reply, resolver) = defer_result();
        set_timer(
            Duration::from_millis(700),
            Self::handlers().resolve_document(resolver, document),
        );
        reply
    }

    #[timer]
    fn resolve_document(resolver: Resolver<Document>, document: Document) {
        resolver.resolve(document);
    }

    pub fn watch_document(&self, id: u64, seed: u64, promise: Promise<Document>) {
        promise.watch(Self::handlers().check_result(id, create_document(seed)));
    }

    pub fn start_accepting(&mut self) {
        self.is_accepting = true;
    }

    pub fn accept_document(&mut self, id: u64, document: Document) -> Result<()> {
        if !self.is_accepting {
            return Err("is_accepting=false".into());
        }
        self.record_event(id, "letter", document.has_seed(document.seed));
        Ok(())
    }

    #[handler]
    fn check_result(&mut self, id: u64, expected: Document, result: Outcome<Document>) {
        let seed = expected.seed;
        self.record_event(
            id,
            "result",
            expected.has_seed(seed) && result.is_ok_and(|result| result.has_seed(seed)),
        );
    }

    #[handler]
    fn check_error(&mut self, id: u64, seed: u64, result: Outcome<()>) {
        let error = result.err().and_then(|rejection| rejection.get_error::<Document>());
        self.record_event(id, "error", error.is_some_and(|error| error.has_seed(seed)));
    }

    #[timer]
    fn check_timer(&mut self, id: u64, due_us: u64, document: Document) {
        self.record_event(
            id,
            "timer",
            due_us <= get_unix_time_us() && document.has_seed(document.seed),
        );
    }

    pub fn read_log(&self, start_index: u32) -> Vec<(u64, String)> {
        self.log.iter().skip(start_index as usize).take(2000).collect()
    }
}

component!(Trader);
