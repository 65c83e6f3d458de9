//! The component of `incomplete_joins_delay_failover.py`.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    promises: Vec<Promise<u64>>,
    resolvers: Vec<Resolver<u64>>,
    join_count: u64,
}

#[object]
impl Party {
    pub fn create_promises(&mut self) {
        (self.promises, self.resolvers) = (0..2).map(|_| create_promise()).unzip();
    }

    /// Each join waits for both promises, and has a context of `context_bytes`.
    pub fn add_joins(&self, join_count: u32, context_bytes: u32) {
        for _ in 0..join_count {
            let context = "x".repeat(context_bytes as usize);
            join(self.promises.clone()).watch(Self::handlers().count_join(context));
        }
    }

    pub fn resolve_next(&mut self) {
        self.resolvers.pop().unwrap().resolve(1);
    }

    pub fn get_join_count(&self) -> u64 {
        self.join_count
    }

    #[handler]
    fn count_join(&mut self, _context: String, _outcomes: Vec<Outcome<u64>>) {
        self.join_count += 1;
    }
}

component!(Party);
