//! Stores one amount as a collection entry, an object and a handler context. Version 1 counts units,
//! version 2 cents and version 3 mills; version 4 is version 3 without the step from version 1.
// Each version leaves some types of the others unused.
#![allow(dead_code)]

use vatwork_sdk::prelude::*;

#[data(name = "Amount")]
struct Units {
    units: u32,
}

#[cfg_attr(not(feature = "v4"), data(name = "Amount", version = 2, previous = Units))]
#[cfg_attr(feature = "v4", data(name = "Amount", version = 2))]
struct Cents {
    cents: u64,
}

#[data(name = "Amount", version = 3, previous = Cents)]
struct Mills {
    /// Exercises a migration step that makes syscalls.
    installments: Queue<u64>,
}

impl From<Units> for Cents {
    fn from(Units { units }: Units) -> Self {
        Self { cents: u64::from(units) * 100 }
    }
}

impl From<Cents> for Mills {
    fn from(Cents { cents }: Cents) -> Self {
        let mut installments = Queue::new();
        installments.push_back(cents * 10);
        Self { installments }
    }
}

impl From<Units> for Mills {
    fn from(units: Units) -> Self {
        Cents::from(units).into()
    }
}

#[cfg(not(feature = "v2"))]
type Amount = Units;
#[cfg(all(feature = "v2", not(feature = "v3")))]
type Amount = Cents;
#[cfg(feature = "v3")]
type Amount = Mills;

#[object]
impl Amount {
    /// In this version's denomination.
    pub fn get_total(&self) -> u64 {
        #[cfg(not(feature = "v2"))]
        return self.units.into();
        #[cfg(all(feature = "v2", not(feature = "v3")))]
        return self.cents;
        #[cfg(feature = "v3")]
        return self.installments.iter().sum();
    }
}

#[data]
#[derive(Default)]
struct Profile {
    #[cfg(feature = "v2")]
    #[serde(default)]
    visits: Queue<u64>,
}

#[data]
#[derive(Default)]
struct Ledger {
    profiles: Map<u32, Profile>,
    accounts: Map<u32, Amount>,
    #[cfg(feature = "v2")]
    #[serde(default)]
    paid_cents: u64,
}

impl From<Units> for (u64,) {
    fn from(units: Units) -> Self {
        (Cents::from(units).cents,)
    }
}

#[object]
impl Ledger {
    /// Account `n` gets `n` units.
    pub fn open_accounts(&mut self, account_count: u32) {
        for units in 0..account_count {
            self.accounts.insert(&units, create_amount(units));
        }
    }

    pub fn get_total(&self, account: u32) -> Option<u64> {
        Some(self.accounts.get(&account)?.get_total())
    }

    pub fn list_totals(&self) -> Vec<u64> {
        self.accounts.iter().map(|(_, amount)| amount.get_total()).collect()
    }

    pub fn create_profile(&mut self, account: u32) {
        self.profiles.insert(&account, Profile::default());
    }

    /// Writes through a copy of the profile, and returns the visit count.
    #[cfg(feature = "v2")]
    pub fn record_visit(&self, account: u32) -> Option<u64> {
        let mut visits = self.profiles.get(&account)?.visits;
        visits.push_back(get_unix_time_us());
        Some(visits.len())
    }

    pub fn export_amount(&self, units: u32) -> AmountRef {
        create_amount::<Amount>(units).export()
    }

    pub fn schedule_payment(&self, units: u32, delay: Duration) {
        #[cfg(feature = "v2")]
        let units = create_amount::<Cents>(units).cents;
        set_timer(delay, Self::handlers().pay_amount(units));
    }

    #[cfg(feature = "v2")]
    pub fn get_paid_cents(&self) -> u64 {
        self.paid_cents
    }

    #[cfg(not(feature = "v2"))]
    #[timer]
    fn pay_amount(_units: u32) {}

    #[cfg(feature = "v2")]
    #[timer(version = 2, previous = Units)]
    fn pay_amount(&mut self, cents: u64) {
        self.paid_cents += cents;
    }
}

fn create_amount<T: From<Units>>(units: u32) -> T {
    Units { units }.into()
}

component!(Ledger, Amount);
