//! Records deliveries, stores references from its start arguments, and builds chains of promises.

use std::collections::BTreeMap;

use vatwork_sdk::prelude::*;

#[data]
pub struct Fixture {
    log: Map<u64, (String, u32)>,
    peer: Option<AnyRef>,
    object_resolvers: Map<u64, Resolver<AnyValue>>,
    result_resolvers: Map<String, Resolver<Receipt>>,
}

/// Identifies one delivery, and the object that received it.
#[data]
pub struct Receipt {
    index: u64,
    incarnation: u32,
    label: Option<String>,
}

#[data]
pub struct Child {
    label: String,
}

#[data]
pub struct PromiseHolder {
    promise: Promise<AnyValue>,
}

#[object]
impl Child {
    pub fn get_label(&self) -> String {
        self.label.clone()
    }

    pub fn record(&self, tag: String, _padding: Option<AnyValue>) -> Receipt {
        let receipt = Fixture::update_root(|root| root.record(tag, None));
        Receipt { label: Some(self.label.clone()), ..receipt }
    }
}

#[object]
impl Fixture {
    #[init]
    fn new(_other: Option<AnyValue>, peer: Option<AnyRef>) -> Self {
        Self { log: Map::new(), peer, object_resolvers: Map::new(), result_resolvers: Map::new() }
    }

    /// Computes `division_count` dependent divisions and square roots, which take more CPU time than their fuel.
    #[on_upgrade]
    fn apply_upgrade(
        &mut self,
        _other: Option<AnyValue>,
        peer: Option<AnyRef>,
        division_count: Option<u32>,
    ) {
        self.peer = peer.or(self.peer);
        let mut value = std::hint::black_box(1.5f64);
        let divisor = std::hint::black_box(1.000_000_1f64);
        for _ in 0..division_count.unwrap_or(0) / 4 {
            value = (value / divisor).sqrt().sqrt().sqrt().sqrt() + divisor;
            value = (value / divisor).sqrt().sqrt().sqrt().sqrt() + divisor;
            value = (value / divisor).sqrt().sqrt().sqrt().sqrt() + divisor;
            value = (value / divisor).sqrt().sqrt().sqrt().sqrt() + divisor;
        }
        std::hint::black_box(value);
    }

    pub fn call_peer(&self, method: String, arguments: AnyValue) -> Result<Reply<AnyValue>> {
        Ok(self.peer.ok_or("no peer")?.invoke(&method, &arguments).tail_call())
    }

    pub fn record(&mut self, tag: String, _padding: Option<AnyValue>) -> Receipt {
        let (index, incarnation) = (self.log.len(), get_incarnation());
        self.log.insert(&index, (tag, incarnation));
        Receipt { index, incarnation, label: None }
    }

    pub fn record_amounts(&mut self, tag: String, _amounts: BTreeMap<Option<String>, u64>) -> u64 {
        self.record(tag, None).index
    }

    pub fn record_and_fail(&mut self, tag: String, _padding: Option<AnyValue>) -> Result<()> {
        Err(format!("index={}", self.record(tag, None).index).into())
    }

    pub fn record_and_trap(&mut self, tag: String, _padding: Option<AnyValue>) {
        panic!("index={}", self.record(tag, None).index)
    }

    /// Answers after 200 ms, through a resolver that an upgrade rejects.
    pub fn record_and_defer(&mut self, tag: String, _padding: Option<AnyValue>) -> Reply<Receipt> {
        self.defer_receipt(tag, false)
    }

    /// Answers after 200 ms, through a resolver that survives upgrades.
    pub fn record_and_defer_durably(
        &mut self,
        tag: String,
        _padding: Option<AnyValue>,
    ) -> Reply<Receipt> {
        self.defer_receipt(tag, true)
    }

    fn defer_receipt(&mut self, tag: String, is_durable: bool) -> Reply<Receipt> {
        let receipt = self.record(tag.clone(), None);
        let (reply, resolver) = defer_result();
        let resolver = if is_durable { resolver.into_durable() } else { resolver };
        self.result_resolvers.insert(&tag, resolver);
        let delay = std::time::Duration::from_millis(200);
        set_timer(delay, Self::handlers().send_receipt(tag, receipt));
        reply
    }

    #[timer]
    fn send_receipt(&mut self, tag: String, receipt: Receipt) {
        if let Some(resolver) = self.result_resolvers.get(&tag) {
            let _ = resolver.resolve(receipt);
            self.result_resolvers.remove(&tag);
        }
    }

    pub fn record_and_exit(&mut self, tag: String) -> Receipt {
        exit("requested exit");
        self.record(tag, None)
    }

    pub fn record_later(&mut self, tag: String, delay_ms: u64) {
        let delay = std::time::Duration::from_millis(delay_ms);
        set_timer(delay, Self::handlers().record_timer(tag));
    }

    #[timer]
    fn record_timer(&mut self, tag: String) {
        self.record(tag, None);
    }

    pub fn read_log(&self, start: u64) -> Vec<(String, u32)> {
        self.log.range(start..).take(3000).map(|(_, entry)| entry).collect()
    }

    pub fn read_generation(&self) -> u32 {
        get_generation()
    }

    pub fn create_child(&self, label: String) -> ChildRef {
        Child { label }.export()
    }

    /// The first of `length` promises, each fulfilled with the next. `resolve_chain` fulfils the last.
    pub fn create_chain(&mut self, id: u64, length: u32) -> PromiseHolder {
        let (mut promise, resolver) = create_promise::<AnyValue>();
        self.object_resolvers.insert(&id, resolver.into_durable());
        for _ in 1..length {
            let (previous, resolver) = create_promise::<AnyValue>();
            let _ = resolver.resolve(AnyValue::new(&promise));
            promise = previous;
        }
        PromiseHolder { promise }
    }

    /// Fulfils the last promise of chain `id` with this root.
    pub fn resolve_chain(&mut self, id: u64) {
        if let Some(resolver) = self.object_resolvers.get(&id) {
            let _ = resolver.resolve(AnyValue::new(&Self::get_ref()));
            self.object_resolvers.remove(&id);
        }
    }
}

component!(Fixture, Child);
