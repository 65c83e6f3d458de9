//! The component of the `call`, `chain` and `hub` workloads: a counter that passes each addition
//! on to its successor, and replies with a receipt from every counter that took part.

use vatwork_sdk::prelude::*;

/// The number of additions so far, their total, and the incarnation that answered.
type Receipt = (u32, u64, u32);

#[data]
pub struct Counter {
    count: u32,
    total: u64,
    out_of_order_count: u32,
    successor: Option<CounterRef>,
}

#[object]
impl Counter {
    #[init]
    fn new(successor: Option<CounterRef>) -> Self {
        Self { count: 0, total: 0, out_of_order_count: 0, successor }
    }

    /// Adds the sum of the bytes of `payload`, so that the total also shows that it arrived intact.
    /// The receipts start with that of the last counter in the chain.
    /// `sequence` numbers the messages of the preceding counter from 1; a client omits it.
    pub fn add(&mut self, payload: String, sequence: Option<u32>) -> Reply<Vec<Receipt>> {
        self.count += 1;
        self.out_of_order_count += u32::from(sequence.is_some_and(|number| number != self.count));
        self.total += payload.bytes().map(u64::from).sum::<u64>();
        let Some(successor) = self.successor else {
            return Reply::from_value(vec![self.get_receipt()]);
        };
        let (reply, resolver) = defer_result();
        let receipts = successor.add(payload, Some(self.count));
        receipts.watch(Self::handlers().append_receipt(resolver, self.get_receipt()));
        reply
    }

    #[idempotent]
    pub fn get_receipt(&self) -> Receipt {
        (self.count, self.total, get_incarnation())
    }

    #[idempotent]
    pub fn get_out_of_order_count(&self) -> u32 {
        self.out_of_order_count
    }

    #[handler]
    fn append_receipt(
        resolver: Resolver<Vec<Receipt>>,
        receipt: Receipt,
        outcome: Outcome<Vec<Receipt>>,
    ) -> Result<()> {
        let mut receipts = outcome?;
        receipts.push(receipt);
        resolver.resolve(receipts);
        Ok(())
    }
}

component!(Counter);
