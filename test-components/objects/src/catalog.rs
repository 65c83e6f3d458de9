//! Exercises collections, key types and synchronous access to own objects.

use std::ops::Bound;

use vatwork_sdk::prelude::*;

#[data(key)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Side {
    Buy,
    Sell,
}

#[data(key)]
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OrderKey {
    pub symbol: String,
    pub side: Side,
    pub price: i8,
}

/// A key and whether the range includes it.
pub type KeyBound = Option<(OrderKey, bool)>;

pub fn convert_bound(bound: KeyBound) -> Bound<OrderKey> {
    match bound {
        None => Bound::Unbounded,
        Some((key, true)) => Bound::Included(key),
        Some((key, false)) => Bound::Excluded(key),
    }
}

#[data]
#[derive(Default)]
pub struct Catalog {
    orders: Map<OrderKey, u128>,
    topics: Map<String, Queue<u32>>,
    recent_values: TransientQueue<u32>,
    members: Set<AnyRef>,
}

#[object]
impl Catalog {
    pub fn insert_order(&mut self, key: OrderKey, quantity: u128) -> bool {
        self.orders.insert(&key, quantity)
    }

    pub fn remove_order(&mut self, key: OrderKey) -> Option<u128> {
        self.orders.remove(&key)
    }

    /// Returns the new quantity.
    pub fn halve_order(&mut self, key: OrderKey) -> Option<u128> {
        self.orders.update(&key, |quantity| *quantity /= 2)?;
        self.orders.get(&key)
    }

    pub fn pop_order(&mut self) -> Option<(OrderKey, u128)> {
        self.orders.pop_first()
    }

    pub fn count_orders(&self) -> u64 {
        self.orders.len()
    }

    pub fn list_orders(&self, start: KeyBound, end: KeyBound) -> Vec<(OrderKey, u128)> {
        self.orders.range((convert_bound(start), convert_bound(end))).collect()
    }

    /// Pushes through a copy of the topic's handle.
    pub fn publish_value(&mut self, topic: String, value: u32) -> Result<()> {
        if !self.topics.contains_key(&topic) {
            self.topics.insert(&topic, Queue::new());
        }
        self.topics.get(&topic).ok_or("unknown topic")?.push_back(value);
        self.recent_values.push_back(value);
        Ok(())
    }

    /// Pops from the topic and from the transient queue.
    pub fn consume_value(&mut self, topic: String) -> (Option<u32>, Option<u32>) {
        (self.topics.update(&topic, Queue::pop_front).flatten(), self.recent_values.pop_front())
    }

    pub fn remove_topic(&mut self, topic: String) -> Option<Vec<u32>> {
        Some(self.topics.remove(&topic)?.iter().collect())
    }

    pub fn add_member(&mut self, member: AnyRef) -> bool {
        self.members.insert(&member)
    }

    pub fn pop_member(&mut self) -> Option<AnyRef> {
        self.members.pop_first()
    }

    pub fn create_product(&self, stock: u32) -> ProductRef {
        Product { stock }.export()
    }

    pub fn echo_value(&self, value: AnyValue) -> AnyValue {
        value
    }

    /// Returns `text` repeated `count` times.
    pub fn repeat_text(&self, text: Promise<String>, count: Promise<u8>) -> Promise<String> {
        let (promise, resolver) = create_promise();
        join((text, count)).watch(Self::handlers().finish_repeat(resolver));
        promise
    }

    #[handler]
    fn finish_repeat(resolver: Resolver<String>, (text, count): (Outcome<String>, Outcome<u8>)) {
        resolver.settle(text.and_then(|text| Ok(text.repeat(count?.into()))));
    }
}

#[data]
pub struct Product {
    stock: u32,
}

#[object]
impl Product {
    pub fn get_stock(&self) -> u32 {
        self.stock
    }

    pub fn move_stock(&mut self, destination: ProductRef, quantity: u32) -> Result<()> {
        destination.update(|product| product.stock += quantity).ok_or("not an own product")?;
        self.stock = self.stock.checked_sub(quantity).ok_or("insufficient stock")?;
        Ok(())
    }
}
