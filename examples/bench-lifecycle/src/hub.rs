//! Takes the clients' trades, and spawns a contract for each.

use vatwork_sdk::prelude::*;

use crate::{
    MODULE_VERSION,
    account::AccountRef,
    contract::{ContractRef, Terms},
    evidence::NameLog,
};

#[data]
pub struct Hub {
    spawner: SpawnerRef,
    contract_module: ModuleHash,
    accounts: Map<u32, AccountRef>,
    trade_count: u64,
    names: NameLog,
}

#[data]
#[derive(Debug)]
pub struct HubReport {
    pub trade_count: u64,
    pub names: NameLog,
    pub incarnation: Incarnation,
    pub module_version: u32,
}

#[object]
impl Hub {
    #[init]
    fn new(spawner: SpawnerRef, contract_module: ModuleHash) -> Self {
        let (accounts, names) = (Map::new(), NameLog::default());
        Self { spawner, contract_module, accounts, trade_count: 0, names }
    }

    pub fn register_accounts(&mut self, first_index: u32, accounts: Vec<AccountRef>) {
        for (index, account) in (first_index..).zip(accounts) {
            self.accounts.insert(&index, account);
        }
    }

    /// Returns `true` if the trade has settled, and `false` if it has reached its deadline.
    pub fn start_trade(&mut self, buyer: u32, seller: u32, terms: Terms) -> Result<Reply<bool>> {
        let buyer = self.accounts.get(&buyer).ok_or("buyer is not a registered account")?;
        let seller = self.accounts.get(&seller).ok_or("seller is not a registered account")?;
        let arguments = arguments! { buyer: buyer, seller: seller, terms: terms };
        let spawn = self.spawner.spawn(self.contract_module, &arguments, Default::default()).call();
        self.trade_count += 1;
        self.names.record_name(spawn.get_local_name());
        let (reply, resolver) = defer_result();
        spawn.watch(Self::handlers().forward_trade(resolver.into_durable()));
        Ok(reply)
    }

    #[handler]
    fn forward_trade(&mut self, resolver: Resolver<bool>, spawned: Outcome<Spawned<ContractRef>>) {
        match spawned {
            Ok(Spawned { root, .. }) => {
                self.names.record_name(root.get_local_name());
                root.settle_trade().forward(resolver)
            }
            Err(rejection) => resolver.reject(rejection),
        };
    }

    pub fn get_report(&self) -> HubReport {
        HubReport {
            trade_count: self.trade_count,
            names: self.names,
            incarnation: get_incarnation(),
            module_version: MODULE_VERSION,
        }
    }
}
