//! Version 2 adds a parameter under `#[cfg]`, which a tail call passes on. The feature `nested` binds the call first.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Teller {}

#[object]
impl Teller {
    pub fn debit_account(&self, cents: u64, #[cfg(feature = "v2")] _memo: Option<String>) -> u64 {
        cents
    }

    #[cfg(not(feature = "nested"))]
    pub fn withdraw_funds(
        &self,
        cents: u64,
        #[cfg(feature = "v2")] memo: Option<String>,
    ) -> Reply<u64> {
        Self::get_ref()
            .debit_account(
                cents,
                #[cfg(feature = "v2")]
                memo,
            )
            .tail_call()
    }

    #[cfg(feature = "nested")]
    pub fn withdraw_funds(
        &self,
        cents: u64,
        #[cfg(feature = "v2")] memo: Option<String>,
    ) -> Reply<u64> {
        let debit = Self::get_ref().debit_account(
            cents,
            #[cfg(feature = "v2")]
            memo,
        );
        debit.tail_call()
    }
}

component!(Teller);
