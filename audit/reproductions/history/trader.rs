//! The component of `trade_history.py`. It appends every delivery to a log, and checks nothing.

use vatwork_sdk::prelude::*;

/// Kind, ID, detail, incarnation and time in microseconds.
#[data]
pub struct Event(String, String, String, u64, u64);

#[data]
#[derive(Default)]
pub struct Trader {
    peers: Vec<TraderRef>,
    spawner: Option<(SpawnerRef, ModuleHash)>,
    events: Map<u64, Event>,
    held: Queue<Resolver<u64>>,
}

#[object]
impl Trader {
    fn append_event(&mut self, kind: &str, id: &str, detail: impl ToString) -> u64 {
        let (index, incarnation) = (self.events.len(), get_incarnation().into());
        let event =
            Event(kind.into(), id.into(), detail.to_string(), incarnation, get_unix_time_us());
        self.events.insert(&index, event);
        index
    }

    #[on_upgrade]
    fn record_upgrade(&mut self, id: String, must_fail: bool) -> Result<()> {
        self.append_event("upgrade", &id, "");
        if must_fail { Err("must_fail is set".to_string().into()) } else { Ok(()) }
    }

    pub fn configure(&mut self, peers: Vec<TraderRef>, spawner: (SpawnerRef, ModuleHash)) {
        for peer in &peers {
            peer.monitor().watch(Self::handlers().record_proof("peer".into(), *peer));
        }
        (self.peers, self.spawner) = (peers, Some(spawner));
    }

    pub fn relay(&mut self, id: String, peer: u32) -> u64 {
        self.peers[peer as usize].receive(id.clone()).send();
        self.append_event("request", &id, "")
    }

    pub fn receive(&mut self, id: String) {
        self.append_event("message", &id, "");
    }

    pub fn defer(&mut self, id: String, mode: String, delay_ms: u64) -> Reply<u64> {
        self.append_event("request", &id, "");
        let (reply, resolver) = defer_result();
        let resolver = if mode == "transient" { resolver } else { resolver.into_durable() };
        set_timer(Duration::from_millis(delay_ms), Self::handlers().settle(id, mode, resolver));
        reply
    }

    #[timer]
    fn settle(&mut self, id: String, mode: String, resolver: Resolver<u64>) {
        let index = self.append_event("settled", &id, "");
        match mode.as_str() {
            "reject" => drop(resolver.reject(format!("<{id}>"))),
            "drop" => {}
            _ => drop(resolver.resolve(index)),
        }
    }

    pub fn trade(&mut self, id: String, route: String, peer: u32, delay_ms: u64) -> u64 {
        let (spawner, module) = self.spawner.expect("spawner is not configured");
        spawner
            .spawn::<TraderRef>(module, &arguments! {}, Default::default())
            .watch(Self::handlers().introduce(id.clone(), route, peer, delay_ms));
        self.append_event("request", &id, "")
    }

    #[handler]
    fn introduce(
        &mut self,
        id: String,
        route: String,
        peer: u32,
        delay_ms: u64,
        outcome: Outcome<Spawned<TraderRef>>,
    ) {
        let spawned = outcome.expect("spawn failed");
        let escrow = self.peers[peer as usize];
        if route == "terminate" {
            spawned.root.hold().send();
            escrow.follow_contract(id, spawned.root).send();
            set_timer(Duration::from_millis(delay_ms), Self::handlers().terminate(spawned.admin));
        } else {
            escrow.begin_trade(id, route, Self::get_ref(), spawned.root, delay_ms).send();
        }
    }

    #[timer]
    fn terminate(admin: AdminRef) {
        admin.terminate("finished").send();
    }

    pub fn hold(&mut self) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        self.held.push_back(resolver.into_durable());
        reply
    }

    pub fn follow_contract(&mut self, id: String, contract: TraderRef) -> Promise<u64> {
        self.append_event("begin", &id, "");
        contract.monitor().watch(Self::handlers().record_proof(id, contract));
        contract.hold().call()
    }

    /// Passes the resolver of its result to `holder`.
    pub fn delegate(&mut self, holder: TraderRef) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        holder.store_resolver(resolver).send();
        reply
    }

    pub fn store_resolver(&mut self, resolver: Resolver<u64>) {
        self.held.push_back(resolver.into_durable());
    }

    pub fn count_held(&self) -> u64 {
        self.held.len()
    }

    pub fn begin_trade(
        &mut self,
        id: String,
        route: String,
        hub: TraderRef,
        contract: TraderRef,
        delay_ms: u64,
    ) {
        self.append_event("begin", &id, "");
        let bank = self.peers[id.bytes().last().unwrap() as usize % self.peers.len()];
        let escrow = Self::get_ref();
        let result = match route.as_str() {
            "forwarded" => hub.forward_trade(id.clone(), contract, escrow, bank).call(),
            "pipelined" => {
                let promise = hub.find_contract(contract).call();
                promise.pipeline().settle_trade(id.clone(), escrow, bank).call()
            }
            _ => contract.settle_trade(id.clone(), escrow, bank).call(),
        };
        contract.monitor().watch(Self::handlers().record_proof(id.clone(), contract));
        join((result, hub.get_price(delay_ms).call())).watch(Self::handlers().record_join(id));
    }

    pub fn forward_trade(
        &self,
        id: String,
        contract: TraderRef,
        escrow: TraderRef,
        bank: TraderRef,
    ) -> Reply<u64> {
        contract.settle_trade(id, escrow, bank).tail_call()
    }

    pub fn find_contract(&self, contract: TraderRef) -> TraderRef {
        contract
    }

    pub fn settle_trade(&self, id: String, escrow: TraderRef, bank: TraderRef) -> Promise<u64> {
        let price = bank.get_price(0).call();
        price.watch(Self::handlers().pay_and_exit(id, escrow));
        price
    }

    #[handler]
    fn pay_and_exit(id: String, escrow: TraderRef, _price: Outcome<u64>) {
        escrow.receive(id).send();
        exit("completed");
    }

    pub fn get_price(&self, delay_ms: u64) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        let handler = Self::handlers().send_price(delay_ms, resolver.into_durable());
        set_timer(Duration::from_millis(delay_ms), handler);
        reply
    }

    #[timer]
    fn send_price(price: u64, resolver: Resolver<u64>) {
        let _ = resolver.resolve(price);
    }

    #[handler]
    fn record_join(&mut self, id: String, outcomes: (Outcome<u64>, Outcome<u64>)) {
        self.append_event("join", &id, format!("{:?} {:?}", outcomes.0, outcomes.1));
    }

    #[handler]
    fn record_proof(&mut self, id: String, contract: TraderRef, proof: Outcome<Termination>) {
        self.append_event("proof", &id, proof.is_ok_and(|proof| proof.applies_to(contract)));
    }

    pub fn read_events(&self, start_index: u64) -> Vec<Event> {
        (start_index..start_index + 2000).map_while(|index| self.events.get(&index)).collect()
    }
}

component!(Trader);
