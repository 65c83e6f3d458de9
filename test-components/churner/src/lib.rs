//! Multiplies retries and messages, and replaces objects, collections, promises and timers in a loop.

use vatwork_sdk::prelude::*;

/// How many bundles a peer holds at once.
const SLOT_COUNT: u64 = 100;

#[data]
#[derive(Default)]
pub struct Churner {
    resolvers: Map<u64, Resolver<()>>,
    bundles: Map<u64, Bundle>,
}

#[data]
pub struct Bundle {
    durable_item: DurableItemRef,
    transient_item: TransientItemRef,
    promise: Promise<()>,
}

#[data]
pub struct DurableItem {
    rounds: Set<u64>,
}

#[object]
impl DurableItem {}

#[data]
pub struct TransientItem {
    durable_item: DurableItemRef,
}

#[object(transient)]
impl TransientItem {}

#[object]
impl Churner {
    pub fn refuse_call(&self) -> Result<()> {
        Err("refused".into())
    }

    /// Makes `call_count` calls that fail, and answers each rejection with as many more.
    pub fn retry_indefinitely(&self, target: ChurnerRef, call_count: u32) {
        for _ in 0..call_count {
            target.refuse_call().watch(Self::handlers().repeat_calls(target, call_count));
        }
    }

    #[handler]
    fn repeat_calls(&self, target: ChurnerRef, call_count: u32, _outcome: Outcome<()>) {
        self.retry_indefinitely(target, call_count);
    }

    /// Each delivery sends two more messages to `peer`, which does the same in return.
    pub fn multiply_messages(&self, peer: ChurnerRef, payload: String) {
        for _ in 0..2 {
            peer.multiply_messages(Self::get_ref(), payload.clone()).send();
        }
    }

    /// In each round, replaces one of the bundles that `peer` holds.
    pub fn run_rounds(&mut self, peer: ChurnerRef, round_count: u64) -> Reply<()> {
        let Some(round) = round_count.checked_sub(1) else { return Reply::from_value(()) };
        let mut rounds = Set::new();
        rounds.insert(&round);
        let durable_item = DurableItem { rounds }.export();
        let transient_item = TransientItem { durable_item }.export();
        let (promise, resolver) = create_promise();
        self.resolvers.insert(&(round % SLOT_COUNT), resolver);
        set_unordered_timer(Duration::from_millis(1), Self::handlers().release_item(durable_item));
        let bundle = Bundle { durable_item, transient_item, promise };
        peer.hold_bundle(bundle, Self::get_ref(), round).tail_call()
    }

    pub fn hold_bundle(&mut self, bundle: Bundle, owner: ChurnerRef, round: u64) -> Reply<()> {
        bundle.promise.watch(Self::handlers().ignore_outcome());
        self.bundles.insert(&(round % SLOT_COUNT), bundle);
        owner.run_rounds(Self::get_ref(), round).tail_call()
    }

    #[handler]
    fn ignore_outcome(_outcome: Outcome<()>) {}

    #[timer]
    fn release_item(_item: DurableItemRef) {}
}

component!(Churner, DurableItem, TransientItem);
