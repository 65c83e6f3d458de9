//! v2 drops a field from one struct of an awaited value, and adds an unrelated one to another. v3 changes no type.
use vatwork_sdk::prelude::*;

#[data]
pub struct Price {
    cents: u64,
    #[cfg(not(feature = "v1"))]
    currency: Option<String>,
}

#[data]
pub struct Quote {
    price: Price,
    #[cfg(feature = "v1")]
    debug_id: Option<u64>,
}

#[data]
#[derive(Default)]
pub struct Desk {
    resolver: Option<Resolver<AnyValue>>,
    quote_count: u64,
}

#[object]
impl Desk {
    pub fn get_quote(&mut self) -> Reply<AnyValue> {
        let (reply, resolver) = defer_result();
        self.resolver = Some(resolver);
        reply
    }

    pub fn request_quote(&self, market: DeskRef) {
        market.0.invoke::<Quote>("get_quote", &()).call().watch(Self::handlers().count_quote());
    }

    #[handler]
    fn count_quote(&mut self, quote: Outcome<Quote>) {
        self.quote_count += u64::from(quote.is_ok() || !cfg!(feature = "v3"));
    }
}

component!(Desk);
