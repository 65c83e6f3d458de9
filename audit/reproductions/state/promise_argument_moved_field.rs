//! v2 moves `limit` from `Order` to `Options`. In the control it is renamed within `Order` instead.
use vatwork_sdk::prelude::*;

#[data]
pub struct Options {
    quantity: u64,
    #[cfg(feature = "v2")]
    limit: Option<u64>,
}

#[data]
pub struct Order {
    options: Options,
    #[cfg(not(feature = "v2"))]
    #[cfg_attr(feature = "control", serde(rename = "price"))]
    limit: Option<u64>,
}

fn create_order(limit: u64) -> Order {
    #[cfg(feature = "v2")]
    return Order { options: Options { quantity: 1, limit: Some(limit) } };
    #[cfg(not(feature = "v2"))]
    return Order { options: Options { quantity: 1 }, limit: Some(limit) };
}

fn get_limit(order: Order) -> Option<u64> {
    #[cfg(feature = "v2")]
    return order.options.limit;
    #[cfg(not(feature = "v2"))]
    return order.limit;
}

#[data]
#[derive(Default)]
pub struct Party {
    outcome: Option<String>,
}

#[object]
impl Party {
    pub fn send_order(&self, desk: PartyRef) {
        let (promise, resolver) = create_promise();
        resolver.resolve(create_order(700));
        desk.submit_order(promise).watch(Self::handlers().record_outcome());
    }

    pub fn submit_order(&self, order: Promise<Order>) -> Reply<String> {
        let (reply, resolver) = defer_result();
        order.watch(Self::handlers().report_limit(resolver));
        reply
    }

    #[handler]
    fn report_limit(&mut self, resolver: Resolver<String>, order: Outcome<Order>) {
        resolver
            .resolve(order.map_or("rejected".into(), |order| format!("{:?}", get_limit(order))));
    }

    #[handler]
    fn record_outcome(&mut self, outcome: Outcome<String>) {
        self.outcome = Some(outcome.unwrap_or("rejected".into()));
    }

    pub fn get_outcome(&self) -> Option<String> {
        self.outcome.clone()
    }
}

component!(Party);
