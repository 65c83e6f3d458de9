//! v2 renames `price` to `limit` with an alias, and v3 drops the alias.
use vatwork_sdk::prelude::*;

#[data]
#[serde(deny_unknown_fields)]
pub struct Order {
    #[cfg_attr(feature = "v1", serde(rename = "price"))]
    #[cfg_attr(feature = "v2", serde(alias = "price"))]
    limit: Option<u64>,
}

fn create_order(limit: u64) -> Order {
    Order { limit: Some(limit) }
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
        resolver.resolve(order.map_or("rejected".into(), |order| format!("{:?}", order.limit)));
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
