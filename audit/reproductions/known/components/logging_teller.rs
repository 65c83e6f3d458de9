//! Version 2 only adds a log line. The feature `key` passes `self` to it as an argument.

use vatwork_sdk::prelude::*;

#[data]
pub struct Shortfall {
    missing_cents: u64,
}

#[data]
#[derive(Debug, Default)]
pub struct Teller {}

#[object]
impl Teller {
    pub fn debit_account(&self) -> Result<(), Shortfall> {
        Err(Shortfall { missing_cents: 500 })
    }

    #[cfg(not(any(feature = "v2", feature = "key")))]
    pub fn withdraw_funds(&self) -> Result<Reply<()>> {
        Ok(Self::get_ref().debit_account().tail_call())
    }

    #[cfg(feature = "v2")]
    pub fn withdraw_funds(&self) -> Result<Reply<()>> {
        info!("withdrawal from {self:?}");
        Ok(Self::get_ref().debit_account().tail_call())
    }

    #[cfg(feature = "key")]
    pub fn withdraw_funds(&self) -> Result<Reply<()>> {
        info!("withdrawal from {:?}", self);
        Ok(Self::get_ref().debit_account().tail_call())
    }

    /// Returns `None` if the error is no `Shortfall`.
    pub fn request_shortfall(&self, teller: TellerRef) -> Reply<Option<u64>> {
        let (reply, resolver) = defer_result();
        teller.withdraw_funds().watch(Self::handlers().decode_error(resolver));
        reply
    }

    #[handler]
    fn decode_error(resolver: Resolver<Option<u64>>, outcome: Outcome<()>) {
        let error = outcome.unwrap_err().get_error::<Shortfall>();
        resolver.resolve(error.map(|shortfall| shortfall.missing_cents));
    }
}

component!(Teller);
