//! v2 adds `note`, v3 renames `units`, v4 adds a step, and v5 adds another and drops the first.
//! v1, v3 and v4 suspend on a trap. Each stored value has the fields that `verify` checks it against.
use std::time::Duration;

use vatwork_sdk::prelude::*;

const VERSION: u64 = 1
    + cfg!(feature = "v2") as u64
    + 2 * cfg!(feature = "v3") as u64
    + 3 * cfg!(feature = "v4") as u64
    + 4 * cfg!(feature = "v5") as u64;

#[cfg(not(feature = "v5"))]
#[cfg_attr(not(feature = "v4"), data(name = "Account"))]
#[cfg_attr(feature = "v4", data)]
struct UnitAccount {
    #[cfg_attr(any(feature = "v3", feature = "v4"), serde(rename = "amount", alias = "units"))]
    units: u64,
    checksum: u64,
    expected_note: u64,
    #[cfg(not(feature = "v1"))]
    note: Option<Map<u64, u64>>,
    unknown: UnknownFields,
}

#[cfg(any(feature = "v4", feature = "v5"))]
#[cfg_attr(feature = "v4", data(name = "Account", version = 2, previous = UnitAccount))]
#[cfg_attr(feature = "v5", data(version = 2))]
struct CentAccount {
    cents: u64,
    checksum: u64,
    expected_note: u64,
    note: Option<Map<u64, u64>>,
    marker: Map<u64, u64>,
}

#[cfg(feature = "v5")]
#[data(name = "Account", version = 3, previous = CentAccount)]
struct MillAccount {
    mills: u64,
    checksum: u64,
    expected_note: u64,
    note: Option<Map<u64, u64>>,
    marker: Map<u64, u64>,
}

#[cfg(not(any(feature = "v4", feature = "v5")))]
type Account = UnitAccount;
#[cfg(feature = "v4")]
type Account = CentAccount;
#[cfg(feature = "v5")]
type Account = MillAccount;

fn create_map(value: u64) -> Map<u64, u64> {
    let mut map = Map::new();
    map.insert(&0, value);
    map
}

#[cfg(feature = "v4")]
impl From<UnitAccount> for CentAccount {
    fn from(UnitAccount { units, checksum, expected_note, note, .. }: UnitAccount) -> Self {
        Self { cents: units * 100, checksum, expected_note, note, marker: create_map(7) }
    }
}

#[cfg(feature = "v5")]
impl From<CentAccount> for MillAccount {
    fn from(CentAccount { cents, checksum, expected_note, note, marker }: CentAccount) -> Self {
        Self { mills: cents * 10, checksum, expected_note, note, marker }
    }
}

impl Account {
    fn new(units: u64, note: u64) -> Self {
        let mut account = Self {
            #[cfg(not(any(feature = "v4", feature = "v5")))]
            units: 0,
            #[cfg(not(any(feature = "v4", feature = "v5")))]
            unknown: Default::default(),
            #[cfg(feature = "v4")]
            cents: 0,
            #[cfg(feature = "v5")]
            mills: 0,
            #[cfg(any(feature = "v4", feature = "v5"))]
            marker: create_map(7),
            checksum: 0,
            expected_note: 0,
            #[cfg(not(feature = "v1"))]
            note: None,
        };
        account.add_units(units, note);
        account
    }

    fn get_scaled_amount(&mut self) -> (&mut u64, u64) {
        #[cfg(not(any(feature = "v4", feature = "v5")))]
        return (&mut self.units, 1);
        #[cfg(feature = "v4")]
        return (&mut self.cents, 100);
        #[cfg(feature = "v5")]
        return (&mut self.mills, 1000);
    }

    fn add_units(&mut self, units: u64, _note: u64) -> u64 {
        let (amount, scale) = self.get_scaled_amount();
        *amount += units * scale;
        self.checksum += units;
        #[cfg(not(feature = "v1"))]
        if _note % 3 == 1 {
            (self.expected_note, self.note) = (_note, Some(create_map(_note)));
        }
        self.checksum
    }

    fn verify(&mut self, location: &str) -> Option<String> {
        let checksum = self.checksum;
        let (amount, scale) = self.get_scaled_amount();
        if *amount != checksum * scale {
            return Some(format!("{location} v{VERSION} amount={amount} checksum={checksum}"));
        }
        #[cfg(not(feature = "v1"))]
        if self.note.as_ref().map_or(Some(0), |note| note.get(&0)) != Some(self.expected_note) {
            return Some(format!("{location} v{VERSION} lost note={}", self.expected_note));
        }
        #[cfg(any(feature = "v4", feature = "v5"))]
        if self.marker.get(&0) != Some(7) {
            return Some(format!("{location} v{VERSION} lost its marker"));
        }
        None
    }
}

#[cfg(feature = "v4")]
type PreviousAccount = UnitAccount;
#[cfg(feature = "v5")]
type PreviousAccount = CentAccount;

#[cfg(any(feature = "v4", feature = "v5"))]
#[cfg_attr(feature = "v4", data)]
#[cfg_attr(feature = "v5", data(version = 2))]
struct PreviousHold {
    account: PreviousAccount,
}

#[cfg_attr(not(any(feature = "v4", feature = "v5")), data)]
#[cfg_attr(feature = "v4", data(version = 2, previous = PreviousHold))]
#[cfg_attr(feature = "v5", data(version = 3, previous = PreviousHold))]
pub struct Hold {
    account: Account,
}

#[cfg(any(feature = "v4", feature = "v5"))]
impl From<PreviousHold> for Hold {
    fn from(old: PreviousHold) -> Self {
        Self { account: old.account.into() }
    }
}

#[object(must_complete)]
impl Hold {
    pub fn add(&mut self, units: u64, id: u64) -> (u64, Option<String>) {
        (self.account.add_units(units, id), self.account.verify("hold"))
    }
}

#[cfg(any(feature = "v4", feature = "v5"))]
#[cfg_attr(feature = "v4", data)]
#[cfg_attr(feature = "v5", data(version = 2))]
struct PreviousContext {
    id: u64,
    trap_end_us: u64,
    account: PreviousAccount,
}

#[cfg(any(feature = "v4", feature = "v5"))]
impl From<PreviousContext> for (u64, u64, Account) {
    fn from(old: PreviousContext) -> Self {
        (old.id, old.trap_end_us, old.account.into())
    }
}

#[data]
#[derive(Default)]
pub struct Ledger {
    accounts: Map<u64, Account>,
    holds: Map<u64, HoldRef>,
    queue: Queue<Account>,
    ballast: Map<u64, String>,
    /// The earliest wall-clock time of each pending handler.
    pending: Map<u64, u64>,
    peer: Option<LedgerRef>,
    sent_count: u64,
    received: Map<LedgerRef, u64>,
    upgrades: Vec<u64>,
    violations: Vec<String>,
}

fn trap_until(trap_end_us: u64) {
    assert!(get_unix_time_us() >= trap_end_us, "planned trap");
}

impl Ledger {
    fn finish_handler(&mut self, id: u64, trap_end_us: u64, mut account: Account) {
        trap_until(trap_end_us);
        self.violations.extend(account.verify("context"));
        match self.pending.remove(&id) {
            None => self.violations.push(format!("handler id={id} ran twice")),
            Some(time_us) if get_unix_time_us() + 2000 < time_us => self
                .violations
                .push(format!("timer id={id} is early_us={}", time_us - get_unix_time_us())),
            Some(_) => {}
        }
    }
}

#[object(must_complete)]
impl Ledger {
    #[on_upgrade]
    fn start(&mut self, id: u64, clears_ballast: bool, must_fail: bool) {
        self.upgrades.push(id);
        if clears_ballast {
            self.ballast = Map::new();
        }
        for (_, mut account) in self.accounts.range(id % 300..).take(id as usize % 20) {
            self.violations.extend(account.verify("start"));
        }
        assert!(!must_fail, "planned failure");
    }

    pub fn populate(&mut self, peer: LedgerRef, count: u64) {
        self.peer = Some(peer);
        for key in 0..count {
            self.accounts.insert(&key, Account::new(key, key));
            if key < 40 {
                self.holds.insert(&key, Hold { account: Account::new(key, key) }.export());
                self.queue.push_back(Account::new(key, key));
            }
        }
    }

    pub fn add(
        &mut self,
        key: u64,
        units: u64,
        id: u64,
        trap_end_us: u64,
    ) -> (u64, Option<String>) {
        trap_until(trap_end_us);
        if id % 5 == 0 {
            let mut account = self.queue.pop_front().unwrap();
            self.violations.extend(account.verify("queue"));
            self.queue.push_back(account);
        }
        let add_units =
            |account: &mut Account| (account.add_units(units, id), account.verify("entry"));
        if id % 2 == 0 {
            return self.accounts.update(&key, add_units).unwrap();
        }
        let mut account = self.accounts.remove(&key).unwrap();
        let result = add_units(&mut account);
        self.accounts.insert(&key, account);
        result
    }

    pub fn add_to_hold(
        &mut self,
        key: u64,
        units: u64,
        id: u64,
        trap_end_us: u64,
    ) -> (u64, Option<String>) {
        trap_until(trap_end_us);
        self.holds.get(&key).unwrap().update(|hold| hold.add(units, id)).unwrap()
    }

    pub fn schedule(&mut self, id: u64, count: u64, delay_ms: u64, trap_end_us: u64) {
        let peer = self.peer.unwrap();
        for offset in 0..count {
            let (id, trap_end_us) = (id * 1000 + offset, if offset == 1 { trap_end_us } else { 0 });
            let account = Account::new(id, id);
            if offset % 2 == 0 {
                self.pending.insert(&id, get_unix_time_us() + delay_ms * 1000);
                set_timer(
                    Duration::from_millis(delay_ms),
                    Self::handlers().expire(id, trap_end_us, account),
                );
            } else {
                self.pending.insert(&id, 0);
                let handler = Self::handlers().settle(id, trap_end_us, account);
                peer.echo(id, delay_ms).retry_on_upgrade().watch(handler);
            }
            peer.receive(Self::get_ref(), self.sent_count).send();
            self.sent_count += 1;
        }
    }

    pub fn receive(&mut self, sender: LedgerRef, sequence: u64) {
        let expected = self.received.get(&sender).unwrap_or(0);
        if sequence != expected {
            self.violations.push(format!("sequence={sequence} expected={expected}"));
        }
        self.received.insert(&sender, sequence + 1);
    }

    #[idempotent]
    pub fn echo(&self, id: u64, delay_ms: u64) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        set_timer(Duration::from_millis(delay_ms), Self::handlers().answer(id, resolver));
        reply
    }

    #[timer]
    fn answer(id: u64, resolver: Resolver<u64>) {
        let _ = resolver.resolve(id);
    }

    #[cfg(not(any(feature = "v4", feature = "v5")))]
    #[timer]
    fn expire(&mut self, id: u64, trap_end_us: u64, account: Account) {
        self.finish_handler(id, trap_end_us, account)
    }

    #[cfg(feature = "v4")]
    #[timer(version = 2, previous = PreviousContext)]
    fn expire(&mut self, id: u64, trap_end_us: u64, account: Account) {
        self.finish_handler(id, trap_end_us, account)
    }

    #[cfg(feature = "v5")]
    #[timer(version = 3, previous = PreviousContext)]
    fn expire(&mut self, id: u64, trap_end_us: u64, account: Account) {
        self.finish_handler(id, trap_end_us, account)
    }

    #[cfg(not(any(feature = "v4", feature = "v5")))]
    #[handler]
    fn settle(&mut self, id: u64, trap_end_us: u64, account: Account, outcome: Outcome<u64>) {
        self.violations.extend(check_echo(id, outcome));
        self.finish_handler(id, trap_end_us, account)
    }

    #[cfg(feature = "v4")]
    #[handler(version = 2, previous = PreviousContext)]
    fn settle(&mut self, id: u64, trap_end_us: u64, account: Account, outcome: Outcome<u64>) {
        self.violations.extend(check_echo(id, outcome));
        self.finish_handler(id, trap_end_us, account)
    }

    #[cfg(feature = "v5")]
    #[handler(version = 3, previous = PreviousContext)]
    fn settle(&mut self, id: u64, trap_end_us: u64, account: Account, outcome: Outcome<u64>) {
        self.violations.extend(check_echo(id, outcome));
        self.finish_handler(id, trap_end_us, account)
    }

    pub fn grow(&mut self, id: u64, byte_count: u64) {
        self.ballast.insert(&id, "x".repeat(byte_count as usize));
    }

    pub fn get_summary(&self) -> (Vec<u64>, Vec<u64>, Vec<String>) {
        let pending = self.pending.iter().take(5).map(|(id, _)| id).collect();
        (pending, self.upgrades.clone(), self.violations.clone())
    }

    pub fn read_accounts(&self) -> (Vec<u64>, Vec<u64>, Vec<String>) {
        let mut violations = Vec::new();
        let mut read_account = |account: &mut Account| {
            violations.extend(account.verify("final"));
            account.checksum
        };
        let entries =
            self.accounts.iter().map(|(_, mut account)| read_account(&mut account)).collect();
        let holds = self
            .holds
            .iter()
            .map(|(_, hold)| hold.update(|hold| read_account(&mut hold.account)).unwrap());
        let holds = holds.collect();
        self.queue.iter().for_each(|mut account| _ = read_account(&mut account));
        (entries, holds, violations)
    }
}

fn check_echo(id: u64, outcome: Outcome<u64>) -> Option<String> {
    (outcome.as_ref().ok() != Some(&id)).then(|| format!("id={id} outcome={outcome:?}"))
}

#[cfg(any(feature = "v2", feature = "v5"))]
component!(Ledger, Hold);
#[cfg(not(any(feature = "v2", feature = "v5")))]
component!(Ledger, Hold);
