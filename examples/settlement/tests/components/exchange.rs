//! The fixture: a hub, a registry, a contract and two accounts.

use settlement::{
    MemberId,
    audit::Observation,
    contract::{ContractRef, Price, Trade},
    escrow::EscrowRef,
    funds::Funds,
    hub::HubRef,
    registry::RegistryRef,
    subscription::RetryPolicy,
};
use vatwork_sdk::prelude::*;
use vatwork_testkit::TestCluster;

pub const REGISTRY: MemberId = 1;
pub const CONTRACT: MemberId = 2;
pub const BUYER: MemberId = 3;
pub const SELLER: MemberId = 4;

pub const DEPOSIT: Funds = Funds { cash: 1_000, shares: 100 };
/// The buyer's and the seller's funds before, then after, `create_trade(10, 7)`.
pub const INITIAL_FUNDS: [Funds; 2] = [DEPOSIT; 2];
pub const SETTLED_FUNDS: [Funds; 2] =
    [Funds { cash: 930, shares: 110 }, Funds { cash: 1_070, shares: 90 }];

pub const RETRY_POLICIES: [RetryPolicy; 3] =
    [RetryPolicy::Naive, RetryPolicy::OnUpgrade, RetryPolicy::DurableResolver];
/// One shard, and enough shards for each member to have its own.
pub const SHARD_COUNTS: [u32; 2] = [1, 5];

#[derive(Clone, Copy)]
pub struct Exchange {
    pub hub: HubRef,
    pub registry: RegistryRef,
    pub contract: ContractRef,
    pub buyer: EscrowRef,
    pub seller: EscrowRef,
}

#[data]
struct HubArguments {
    spawner: SpawnerRef,
    retry_policy: RetryPolicy,
}

pub fn create_exchange() -> (TestCluster, Exchange) {
    create_exchange_with(5, RetryPolicy::Naive)
}

pub fn create_exchange_with(
    shard_count: u32,
    retry_policy: RetryPolicy,
) -> (TestCluster, Exchange) {
    let mut cluster = TestCluster::new(shard_count);
    let arguments = HubArguments { spawner: cluster.get_spawner(), retry_policy };
    let hub: HubRef = cluster.spawn("settlement_hub_v1", &arguments);
    let creations = [
        hub.create_registry(cluster.upload_module("settlement_registry_v1")),
        hub.create_contract(cluster.upload_module("settlement_contract_v1"), REGISTRY)
            .erase_error(),
        hub.create_account(cluster.upload_module("settlement_escrow_v1"), REGISTRY, DEPOSIT)
            .erase_error(),
        hub.create_account(cluster.upload_module("settlement_escrow_v1"), REGISTRY, DEPOSIT)
            .erase_error(),
    ];
    let [registry, contract, buyer, seller] =
        creations.map(|call| cluster.call(call).unwrap().root);
    for account in [BUYER, SELLER] {
        cluster.call(hub.approve_contracts(account, vec![CONTRACT])).unwrap();
    }
    cluster.run_until_idle();
    let (registry, contract) = (registry.cast(), contract.cast());
    (cluster, Exchange { hub, registry, contract, buyer: buyer.cast(), seller: seller.cast() })
}

pub fn create_trade(quantity: u64, price: Price) -> Trade {
    Trade { buyer: BUYER, seller: SELLER, quantity, price, memo: None, audit_id: None }
}

/// The application error at the end of a rejection's chain of causes.
#[track_caller]
pub fn get_root_cause<E: Data>(outcome: Outcome<()>) -> E {
    let Err(Rejection::Failed(ReasonChain { reason, causes })) = outcome else {
        panic!("outcome={outcome:?}: expected a definite failure");
    };
    match causes.last().unwrap_or(&reason) {
        Reason::Failed(error) => error.decode().unwrap(),
        cause => panic!("cause={cause:?}: expected an application error"),
    }
}

impl Exchange {
    /// Each component, with the name of its version 2 module.
    pub fn list_components(self) -> [(AnyRef, &'static str); 5] {
        [
            (self.hub.cast(), "settlement_hub_v2"),
            (self.registry.cast(), "settlement_registry_v2"),
            (self.contract.cast(), "settlement_contract_v2"),
            (self.buyer.cast(), "settlement_escrow_v2"),
            (self.seller.cast(), "settlement_escrow_v2"),
        ]
    }

    /// Runs until idle, asserts that nothing is locked or has failed, and returns the buyer's and
    /// the seller's funds.
    #[track_caller]
    pub fn read_final_funds(self, cluster: &mut TestCluster) -> [Funds; 2] {
        cluster.run_until_idle();
        for (component, _) in self.list_components() {
            assert_eq!(cluster.get_dead_letters(component), []);
            assert_eq!(cluster.inspect(component).summary.trap_count, 0);
        }
        assert_eq!(cluster.audit().mismatches, Vec::<String>::new());
        [self.buyer, self.seller].map(|escrow| {
            let statement = cluster.call(escrow.get_statement(None)).unwrap();
            assert_eq!(statement.locked, Funds::default());
            statement.available
        })
    }
}

pub fn take_observations(cluster: &mut TestCluster, escrow: EscrowRef) -> Vec<Observation> {
    cluster.run_until_idle();
    let audit_log = cluster.call(escrow.get_audit_log()).unwrap();
    cluster.call(audit_log.take_observations()).unwrap()
}
