//! A payer that reaches its bank through a promise, the bank, and a sender of large messages.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    events: Vec<String>,
    bank: Option<PartyRef>,
    account: Option<Promise<PartyRef>>,
    accounts: Option<Promise<Vec<Promise<PartyRef>>>>,
}

#[object]
impl Party {
    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    pub fn record_event(&mut self, event: String) {
        self.events.push(event);
    }

    pub fn open_account(&self) -> PartyRef {
        Self::get_ref()
    }

    /// With `is_nested`, the promise of the account is kept only inside the outcome of a stored promise.
    pub fn connect_bank(&mut self, bank: PartyRef, is_nested: bool) {
        let account = bank.open_account().call();
        account.watch(Self::handlers().record_account());
        self.bank = Some(bank);
        if is_nested {
            let (accounts, resolver) = create_promise();
            let _ = resolver.resolve(vec![account]);
            self.accounts = Some(accounts);
        } else {
            self.account = Some(account);
        }
    }

    #[handler]
    fn record_account(&mut self, account: Outcome<PartyRef>) {
        self.events.push(format!("resolved={}", account.is_ok()));
    }

    /// Polls the clock with messages, so that one is queued at a restart.
    pub fn schedule_payment(&self, unix_time_us: u64) {
        match get_unix_time_us() < unix_time_us {
            true => Self::get_ref().schedule_payment(unix_time_us).send(),
            false => self.start_payment(),
        }
    }

    pub fn start_payment(&self) {
        match self.accounts {
            Some(accounts) => accounts.watch(Self::handlers().use_accounts()),
            None => self.send_pair(self.account.unwrap()),
        }
    }

    #[handler]
    fn use_accounts(&mut self, accounts: Outcome<Vec<Promise<PartyRef>>>) {
        self.send_pair(accounts.unwrap()[0]);
    }

    /// Sends `deposit` through the resolved promise, and then `withdraw` directly.
    fn send_pair(&self, account: Promise<PartyRef>) {
        account.pipeline().record_event("deposit".into()).send();
        self.bank.unwrap().record_event("withdraw".into()).send();
    }

    pub fn set_bank(&mut self, bank: PartyRef) {
        self.bank = Some(bank);
    }

    pub fn send_document(&self, byte_count: u32) {
        self.bank.unwrap().accept_document("x".repeat(byte_count as usize)).send();
    }

    pub fn accept_document(&self, _document: String) {}
}

component!(Party);
