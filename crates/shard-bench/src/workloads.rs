//! The workloads of `vatwork bench`, reduced to what one leader's thread does.

use rand_distr::{Distribution, Zipf};
use rustix::time::ClockId;
use settlement::{MemberId, funds::Funds, hub::HubRef, subscription::RetryPolicy};
use vatwork_sdk::prelude::*;
use vatwork_types::session::Capability;

use crate::{
    cluster::{Cluster, FIRST_SHARD},
    measure_cpu_time,
    node::read_cpu_time,
};

const WAITER_SHARD_COUNT: u32 = 80;
const ACCOUNT_COUNT: usize = 5000;
const CONTRACT_COUNT: usize = 1000;
const WAITERS_PER_ACCOUNT: usize = 40;
const PERMITS_PER_ACCOUNT: u32 = 200;
const CALL_COUNT: usize = 200_000;
const CALLS_PER_ROUND: usize = 64;
const PAYLOAD_BYTES: usize = 200;
const ENTRY_COUNT: usize = 1_000_000;
const ENTRIES_PER_CALL: usize = 1000;

#[interface]
trait Counter {
    fn add(&self, payload: String) -> Vec<(u32, u64, u32)>;
}

#[interface]
trait Service {
    fn add(&self, payload: String, sequence: Option<u32>) -> Vec<(u32, u64, u32)>;
    fn append_entries(&self, count: u64);
}

#[data]
struct CounterArguments {
    successor: Option<CounterRef>,
}

#[data]
struct HubArguments {
    spawner: SpawnerRef,
    retry_policy: RetryPolicy,
}

fn scale_count(count: usize, scale: f64) -> usize {
    (count as f64 * scale).ceil() as usize
}

fn place_in(shard: u32) -> SpawnOptions {
    SpawnOptions { placement: Placement::Shard(shard), ..SpawnOptions::default() }
}

/// Each run upgrades the hub, and is measured until every waiter has subscribed again.
pub fn measure_storms(run_count: u64, scale: f64) {
    let mut cluster = Cluster::start(1, WAITER_SHARD_COUNT);
    let Deployment { hub, admin, accounts, .. } =
        deploy_settlement(&mut cluster, scale, WAITERS_PER_ACCOUNT);
    let (module, notifier) =
        (cluster.upload_module("settlement_hub_v2"), cluster.run_call(hub.get_exit_notifier()));
    let waiter_count = (accounts.len() * WAITERS_PER_ACCOUNT) as u64;
    let get_statistics = |cluster: &Cluster| {
        cluster.measured_node.run_job(|node| node.get_kernel(FIRST_SHARD).get_statistics())
    };
    for run_number in 1..=run_count {
        cluster.run_call(admin.upgrade(module, &(), UpgradeOptions::default()));
        measure_cpu_time(&mut cluster, "waiter", waiter_count, |cluster| {
            while get_statistics(cluster).retry_count < run_number * waiter_count {
                (0..10).for_each(|_| cluster.run_round());
            }
        });
        measure_cpu_time(&mut cluster, "cleaned_waiter", waiter_count, |cluster| {
            while get_statistics(cluster).pending_sweep_count > 0 {
                (0..10).for_each(|_| cluster.run_round());
            }
        });
        let expected_count = (run_number + 1) * waiter_count;
        assert_eq!(cluster.run_call(notifier.count_subscriptions()), expected_count);
    }
}

/// Each run adds to the references that the hub has exported, so a growing cost shows between runs.
pub fn measure_references(run_count: u64, scale: f64) {
    let mut cluster = Cluster::start(1, WAITER_SHARD_COUNT);
    let Deployment { hub, accounts, .. } = deploy_settlement(&mut cluster, scale, 0);
    let reference_count = accounts.len() as u64 * u64::from(PERMITS_PER_ACCOUNT);
    let issue_permits =
        |account: &MemberId| hub.issue_permits(*account, PERMITS_PER_ACCOUNT, false);
    for _ in 0..run_count {
        measure_cpu_time(&mut cluster, "reference", reference_count, |cluster| {
            cluster.run_calls(1, accounts.iter().map(issue_permits));
        });
    }
}

/// Each run terminates a share of the contracts, and the hub resolves their waiters' promises.
pub fn measure_exits(run_count: u64, scale: f64) {
    let mut cluster = Cluster::start(1, WAITER_SHARD_COUNT);
    let Deployment { hub, accounts, contracts, .. } =
        deploy_settlement(&mut cluster, scale, WAITERS_PER_ACCOUNT);
    for share in contracts.chunks(CONTRACT_COUNT.div_ceil(run_count as usize)) {
        let waiter_count = accounts.len() * WAITERS_PER_ACCOUNT * share.len() / CONTRACT_COUNT;
        measure_cpu_time(&mut cluster, "waiter", waiter_count as u64, |cluster| {
            for contract in share {
                cluster.run_call(hub.terminate_contract(*contract, "closed".to_owned()));
                (0..waiter_count / share.len() / 32).for_each(|_| cluster.run_round());
            }
        });
    }
}

pub fn measure_compilations(run_count: u64) {
    let wasm = vatwork_testkit::read_module("settlement_hub_v2");
    for _ in 0..run_count {
        let start_time = read_cpu_time(ClockId::ProcessCPUTime);
        vatwork_engine::describe_module(&wasm).expect("the hub's module is valid");
        let cpu_ms = (read_cpu_time(ClockId::ProcessCPUTime) - start_time).as_millis();
        println!("per compilation: cpu_ms={cpu_ms} module_bytes={}", wasm.len());
    }
}

struct Deployment {
    hub: HubRef,
    admin: AdminRef,
    accounts: Vec<MemberId>,
    contracts: Vec<MemberId>,
}

fn deploy_settlement(cluster: &mut Cluster, scale: f64, waiters_per_account: usize) -> Deployment {
    let [hub_module, registry_module, contract_module, escrow_module] =
        ["hub", "registry", "contract", "escrow"]
            .map(|role| cluster.upload_module(&format!("settlement_{role}_v1")));
    let spawner: SpawnerRef = cluster.import_capability(Capability::Spawner);
    let arguments = HubArguments { spawner, retry_policy: RetryPolicy::Naive };
    let spawned = cluster.run_call(spawner.spawn(hub_module, &arguments, place_in(FIRST_SHARD.0)));
    let hub: HubRef = spawned.root;
    let registry = cluster.run_call(hub.create_registry(registry_module)).id;
    let create_contract = |_| hub.create_contract(contract_module, registry);
    let mut contracts = cluster.run_calls(16, (0..CONTRACT_COUNT + 1).map(create_contract));
    // With one proof stored, each retry has to look for its contract's proof.
    let terminated = contracts.pop().expect("there are contracts").id;
    cluster.run_call(hub.terminate_contract(terminated, "unused".to_owned()));
    let create_account = |_| hub.create_account(escrow_module, registry, Funds::default());
    let accounts =
        cluster.run_calls(16, (0..scale_count(ACCOUNT_COUNT, scale)).map(create_account));
    let mut contract_ids = contracts.iter().map(|contract| contract.id).cycle();
    let approvals = accounts.iter().map(|account| {
        hub.approve_contracts(account.id, contract_ids.by_ref().take(waiters_per_account).collect())
    });
    cluster.run_calls(1, approvals);
    (0..1000).for_each(|_| cluster.run_round());
    let [accounts, contracts] =
        [accounts, contracts].map(|members| members.iter().map(|member| member.id).collect());
    Deployment { hub, admin: spawned.admin, accounts, contracts }
}

/// Calls chains of `chain_length` counters, each link in another shard, with a Zipf distribution.
pub fn measure_calls(run_count: u64, scale: f64, chain_count: usize, chain_length: u32) {
    let mut cluster = Cluster::start(chain_length, 0);
    let module = cluster.upload_module("bench_counter");
    let spawner: SpawnerRef = cluster.import_capability(Capability::Spawner);
    let mut heads = vec![None; chain_count];
    for shard in (1..=chain_length).rev() {
        let spawn_counter = |successor| {
            spawner.spawn::<CounterRef>(module, &CounterArguments { successor }, place_in(shard))
        };
        let spawned = cluster.run_calls(16, heads.into_iter().map(spawn_counter));
        heads = spawned.into_iter().map(|counter| Some(counter.root)).collect();
    }
    let heads: Vec<CounterRef> = heads.into_iter().flatten().collect();
    let ranks = Zipf::new(chain_count as f64, 0.99).expect("chain_count is at least 1");
    let create_call =
        |_| heads[ranks.sample(&mut rand::rng()) as usize - 1].add("x".repeat(PAYLOAD_BYTES));
    let (call_count, chain_length) =
        (scale_count(CALL_COUNT, scale) / chain_length as usize, chain_length as usize);
    for _ in 0..run_count {
        measure_cpu_time(&mut cluster, "message", (call_count * chain_length) as u64, |cluster| {
            let calls = (0..call_count).map(create_call);
            let results = cluster.run_calls(CALLS_PER_ROUND / chain_length, calls);
            assert!(results.iter().all(|receipts| receipts.len() == chain_length));
        });
    }
}

/// Calls the hub of `fan-in`, which updates a random one of a million entries each time.
pub fn measure_large_hub(run_count: u64, scale: f64) {
    let mut cluster = Cluster::start(1, 0);
    let module = cluster.upload_module("bench_service");
    let spawner: SpawnerRef = cluster.import_capability(Capability::Spawner);
    let hub: ServiceRef =
        cluster.run_call(spawner.spawn(module, &(), place_in(FIRST_SHARD.0))).root;
    let append_entries = |_| hub.append_entries(ENTRIES_PER_CALL as u64);
    cluster
        .run_calls(1, (0..scale_count(ENTRY_COUNT / ENTRIES_PER_CALL, scale)).map(append_entries));
    for _ in 0..run_count {
        measure_cpu_time(&mut cluster, "message", CALL_COUNT as u64, |cluster| {
            let create_call = |_| hub.add("x".repeat(PAYLOAD_BYTES), None);
            cluster.run_calls(CALLS_PER_ROUND, (0..CALL_COUNT).map(create_call));
        });
    }
}
