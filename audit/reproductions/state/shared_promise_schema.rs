//! v2 converts `Amount` from units to cents. The broker holds promises of amounts that v1 requested.
//! The `control` feature removes the unrelated, always empty collection `confirmations`.
use vatwork_sdk::prelude::*;

include!("amount.rs");

impl Amount {
    fn to_cents(&self) -> u64 {
        if cfg!(feature = "v1") { self.0 * 100 } else { self.0 }
    }
}

#[interface]
pub trait Bank {
    fn get_payout(&self) -> Amount;
}

#[data]
#[derive(Default)]
pub struct Broker {
    payouts: Map<u64, Promise<Amount>>,
    #[cfg(not(feature = "control"))]
    confirmations: Map<u64, Promise<bool>>,
}

#[object]
impl Broker {
    /// The bank's method. The bank stays on v1, so it answers in units.
    pub fn get_payout(&self) -> u64 {
        7
    }

    pub fn request_payout(&mut self, id: u64, bank: BankRef) {
        self.payouts.insert(&id, bank.get_payout().call());
    }

    pub fn get_payout_cents(&self, id: u64) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        self.payouts
            .get(&id)
            .expect("the payout exists")
            .watch(Self::handlers().report_cents(resolver));
        reply
    }

    #[handler]
    fn report_cents(resolver: Resolver<u64>, amount: Outcome<Amount>) {
        resolver.settle(amount.map(|amount| amount.to_cents()));
    }
}

component!(Broker);
