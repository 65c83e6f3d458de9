//! The first version of each scenario. A scenario derives later versions by replacing text.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Debug, Default)]
pub struct Account {
    balance: u64,
    limit: Option<u32>,
    terms: Terms,
}

#[data]
#[derive(Debug, Default)]
pub struct Terms {
    days: u32,
}

#[data]
#[derive(Debug, Default)]
pub struct Amount {
    units: u64,
}

#[data(key)]
#[derive(Debug)]
pub struct Debt {
    payer: u32,
    payee: u32,
}

#[data(key)]
#[derive(Debug)]
pub enum Currency {
    Rmb,
    Usd,
}

#[data]
#[derive(Debug, Default)]
pub struct Trade {
    quantity: u64,
}

#[data]
#[derive(Debug)]
pub struct Order {
    size: u64,
}

#[data]
#[derive(Default)]
pub struct Exchange {
    accounts: Map<u32, Account>,
    deposits: Map<u32, Amount>,
    fee: Amount,
    rebates: Vec<Amount>,
    balances: TransientMap<u32, u64>,
    debts: Map<Debt, u64>,
    debtors: Set<Debt>,
    rates: Map<Currency, u64>,
    resolver: Option<Resolver<AnyValue>>,
    events: Vec<String>,
}

#[object]
impl Exchange {
    pub fn write_state(&mut self) {
        self.accounts.insert(&1, Account { balance: 10, limit: Some(500), ..Default::default() });
        self.deposits.insert(&1, Amount { units: 5 });
        (self.fee, self.rebates) = (Amount { units: 5 }, vec![Amount { units: 5 }]);
        self.balances.insert(&1, 7);
        self.debts.insert(&Debt { payer: 1, payee: 2 }, 30);
        self.debtors.insert(&Debt { payer: 1, payee: 2 });
        self.rates.insert(&Currency::Rmb, 8);
    }

    pub fn read_state(&self) -> String {
        let debt = Debt { payer: 1, payee: 2 };
        [
            format!("account={:?}", self.accounts.get(&1)),
            format!("moved_account={:?}", self.accounts.get(&2)),
            format!("amounts={:?}", (self.deposits.get(&1), &self.fee, &self.rebates)),
            format!("balance={:?}", self.balances.get(&1)),
            format!("debt={:?}", (self.debts.get(&debt), self.debtors.contains(&debt))),
            format!("rate={:?}", self.rates.get(&Currency::Rmb)),
            format!("events={:?}", self.events),
        ]
        .join("\n")
    }

    /// Later versions write their added fields here.
    pub fn write_additions(&mut self) {}

    /// Rewrites the account and the root, in each way that the SDK offers.
    pub fn rewrite_records(&mut self) {
        self.accounts.update(&1, |account| account.balance += 1);
        let mut account = self.accounts.get(&1).unwrap();
        account.terms.days += 1;
        self.accounts.insert(&1, account);
        let mut account = self.accounts.remove(&1).unwrap();
        account.balance += 1;
        self.accounts.insert(&1, account);
        self.fee.units += 1;
    }

    pub fn move_account(&mut self) {
        let account = self.accounts.remove(&1).unwrap();
        self.accounts.insert(&2, account);
    }

    pub fn place_order(&mut self, order: Order) {
        self.events.push(format!("{order:?}"));
    }

    pub fn get_position(&self) -> i64 {
        -3
    }

    /// Leaves a watcher and a timer pending. `finish_trade` stands for the counterparty's answer.
    pub fn begin_trade(&mut self) {
        let create_trade = || Trade { quantity: 4, ..Default::default() };
        let (promise, resolver) = create_promise::<AnyValue>();
        promise.cast().watch(Self::handlers().record_receipt(create_trade()));
        self.resolver = Some(resolver.into_durable());
        set_timer(Duration::from_secs(3600), Self::handlers().expire_trade(create_trade()));
    }

    pub fn finish_trade(&mut self) {
        let _ = self.resolver.take().unwrap().resolve(AnyValue::new(&9));
    }

    #[handler]
    fn record_receipt(&mut self, trade: Trade, receipt: Outcome<u64>) -> Result<()> {
        self.events.push(format!("{trade:?} got {:?}", receipt?));
        Ok(())
    }

    #[timer]
    fn expire_trade(&mut self, trade: Trade) {
        self.events.push(format!("{trade:?} expired"));
    }
}

component!(Exchange);
