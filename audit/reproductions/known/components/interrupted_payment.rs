//! A bank that debits at once and answers later, and a payer that calls it with `retry_on_upgrade`.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    paid_keys: Set<u64>,
    resolvers: Vec<Resolver<u64>>,
    outcome: Option<(String, bool)>,
}

#[object]
impl Party {
    #[idempotent]
    pub fn pay_order(&mut self, key: u64) -> Reply<u64> {
        if !self.paid_keys.insert(&key) {
            #[cfg(feature = "v2")]
            panic!("defect in the new version");
            #[cfg(not(feature = "v2"))]
            return Reply::from_value(key);
        }
        let (reply, resolver) = defer_result();
        self.resolvers.push(resolver);
        reply
    }

    pub fn count_payments(&self) -> u64 {
        self.paid_keys.len()
    }

    pub fn open_session(&self) -> SessionRef {
        Session {}.export()
    }

    pub fn start_payment(&self, bank: PartyRef, uses_session: bool, is_retried: bool) {
        let call = match uses_session {
            true => bank.open_session().call().pipeline().pay_order(1),
            false => bank.pay_order(1),
        };
        let result = if is_retried { call.retry_on_upgrade() } else { call.call() };
        result.watch(Self::handlers().record_outcome());
    }

    #[handler]
    fn record_outcome(&mut self, outcome: Outcome<u64>) {
        self.outcome = Some(match outcome {
            Ok(_) => ("fulfilled".into(), true),
            Err(rejection) => (rejection.to_string(), rejection.is_outcome_unknown()),
        });
    }

    /// Returns the outcome's description, and whether it says that the call may have taken effect.
    pub fn get_outcome(&self) -> Option<(String, bool)> {
        self.outcome.clone()
    }
}

#[data]
pub struct Session {}

#[object(transient)]
impl Session {
    #[idempotent]
    pub fn pay_order(&self, key: u64) -> Reply<u64> {
        Party::update_root(|bank| bank.pay_order(key))
    }
}

component!(Party, Session);
