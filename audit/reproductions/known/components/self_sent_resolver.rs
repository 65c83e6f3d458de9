//! Passes a durable resolver to another of its own methods.

use vatwork_sdk::prelude::*;

#[interface]
pub trait ResolverStore {
    fn store_resolver(&mut self, resolver: Resolver<u64>);
}

#[data]
#[derive(Default)]
pub struct Desk {
    resolver: Option<Resolver<u64>>,
    promise: Option<Promise<u64>>,
}

#[object]
impl Desk {
    /// Sends the resolver to `store`, or keeps it if `store` is absent.
    pub fn open_order(&mut self, store: Option<ResolverStoreRef>) {
        let (promise, resolver) = create_promise();
        self.promise = Some(promise);
        match store {
            Some(store) => store.store_resolver(resolver.into_durable()).send(),
            None => self.store_resolver(resolver.into_durable()),
        }
    }

    pub fn store_resolver(&mut self, resolver: Resolver<u64>) {
        self.resolver = Some(resolver);
    }

    pub fn finish_order(&mut self) -> Promise<u64> {
        let _ = self.resolver.take().unwrap().resolve(7);
        self.promise.unwrap()
    }
}

component!(Desk);
