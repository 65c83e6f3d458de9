//! Each feature is one change of a type. `write_records` stores a record of each type.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Quote {
    #[cfg_attr(feature = "outcome_alias", serde(alias = "cost"))]
    #[cfg_attr(feature = "outcome_default", serde(default))]
    price: u64,
    #[cfg(not(feature = "outcome_drop"))]
    volume: u64,
}

#[data]
#[derive(Default)]
pub struct Order {
    #[cfg_attr(feature = "stored_skip", serde(default, skip_serializing_if = "Vec::is_empty"))]
    fills: Vec<u64>,
    #[cfg_attr(feature = "stored_alias", serde(alias = "count"))]
    #[cfg_attr(feature = "stored_default", serde(default))]
    quantity: u64,
    unknown: UnknownFields,
}

#[data]
#[derive(Default)]
pub struct Terms {
    #[cfg_attr(feature = "argument_alias", serde(alias = "cost"))]
    #[cfg_attr(feature = "argument_default", serde(default))]
    fee: u64,
}

#[data]
#[derive(Default)]
pub struct Account {
    orders: Map<u64, Order>,
    promises: Vec<Promise<Quote>>,
    unknown: UnknownFields,
}

#[object]
impl Account {
    pub fn set_terms(&self, terms: Terms) {
        let _ = terms;
    }

    pub fn write_records(&mut self) {
        self.orders.insert(&self.orders.len(), Order::default());
        let (promise, resolver) = create_promise::<Quote>();
        promise.watch(Self::handlers().receive_quote());
        self.promises.push(promise);
        Holder { resolver: resolver.into_durable() }.export().keep_alive().send();
    }

    #[handler]
    fn receive_quote(&self, quote: Outcome<Quote>) {
        let _ = quote;
    }
}

#[data]
pub struct Holder {
    resolver: Resolver<Quote>,
}

#[object]
impl Holder {
    pub fn keep_alive(&self) {
        set_timer(Duration::from_secs(3600), Self::handlers().expire_holder());
    }

    #[timer]
    fn expire_holder(&self) {}
}

component!(Account, Holder);
