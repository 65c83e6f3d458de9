//! Version 2 makes its tail call to a method with another error type. With `outcome`, `withdraw_funds` declares the first.

use vatwork_sdk::prelude::*;

#[data]
pub struct Shortfall {
    missing_cents: u64,
}

#[data]
#[derive(Default)]
pub struct Teller {}

#[object]
impl Teller {
    pub fn debit_account(&self) -> Result<(), Shortfall> {
        Err(Shortfall { missing_cents: 500 })
    }

    pub fn debit_card(&self) -> Result<(), String> {
        Err("declined".into())
    }

    #[cfg(feature = "outcome")]
    pub fn withdraw_funds(&self) -> Result<Reply<()>, Shortfall> {
        if cfg!(feature = "v2") {
            Ok(Self::get_ref().debit_card().tail_call())
        } else {
            Ok(Self::get_ref().debit_account().tail_call())
        }
    }

    #[cfg(not(feature = "outcome"))]
    pub fn withdraw_funds(&self) -> Reply<()> {
        if cfg!(feature = "v2") {
            Self::get_ref().debit_card().tail_call()
        } else {
            Self::get_ref().debit_account().tail_call()
        }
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
