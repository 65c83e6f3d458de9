//! v2 converts `Deposit.amount` from units to cents with a migration step, and drops the optional `memo`.
//! The `control` feature keeps `memo` in v2.
use vatwork_sdk::prelude::*;

#[data]
pub struct DepositV1 {
    amount: u64,
    memo: Option<String>,
}

#[cfg(feature = "v1")]
type Deposit = DepositV1;

#[cfg(feature = "v2")]
#[data(version = 2, previous = DepositV1)]
pub struct Deposit {
    amount: u64,
    #[cfg(feature = "control")]
    memo: Option<String>,
}

#[cfg(feature = "v2")]
impl From<DepositV1> for Deposit {
    fn from(old: DepositV1) -> Self {
        Self {
            amount: old.amount * 100,
            #[cfg(feature = "control")]
            memo: old.memo,
        }
    }
}

#[data]
#[derive(Default)]
pub struct Ledger {
    cents: u64,
    target_resolver: Option<Resolver<LedgerRef>>,
}

#[object]
impl Ledger {
    pub fn deposit(&mut self, deposit: Deposit) {
        self.cents += if cfg!(feature = "v1") { deposit.amount * 100 } else { deposit.amount };
    }

    /// Sends `deposit` to a promise that `open_market` resolves to this ledger.
    pub fn deposit_at_open(&mut self, deposit: Deposit) {
        let (target, resolver) = create_promise::<LedgerRef>();
        target.pipeline().deposit(deposit).send();
        self.target_resolver = Some(resolver.into_durable());
    }

    pub fn open_market(&mut self) {
        self.target_resolver.take().expect("a deposit waits").resolve(Self::get_ref());
    }

    pub fn get_cents(&self) -> u64 {
        self.cents
    }
}

component!(Ledger);
