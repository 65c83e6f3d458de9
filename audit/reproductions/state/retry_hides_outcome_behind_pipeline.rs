//! A bank that debits at once and answers later. v2 passes each payment to a session, whose creation traps.
//! With v3 that creation returns an error instead.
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
    pub fn pay_order(&mut self, bank: PartyRef, key: u64) -> Reply<u64> {
        if cfg!(feature = "control") {
            return bank.record_payment(key).tail_call();
        }
        if cfg!(feature = "v2") {
            return bank.open_session().call().pipeline().record_payment(key).tail_call();
        }
        self.record_payment(key)
    }

    pub fn open_session(&self) -> Result<PartyRef> {
        assert!(cfg!(feature = "v3"), "defect in the new version");
        Err("no session is available".into())
    }

    pub fn record_payment(&mut self, key: u64) -> Reply<u64> {
        assert!(!cfg!(feature = "control"), "defect in the new version");
        if !self.paid_keys.insert(&key) {
            return Reply::from_value(key);
        }
        let (reply, resolver) = defer_result();
        self.resolvers.push(resolver);
        reply
    }

    pub fn count_payments(&self) -> u64 {
        self.paid_keys.len()
    }

    pub fn start_payment(&self, bank: PartyRef) {
        bank.pay_order(bank, 1).retry_on_upgrade().watch(Self::handlers().record_outcome());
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

component!(Party);
