//! Set-up: spawns the accounts and the hubs, and gives every account's reference to every hub.

use anyhow::{Result, ensure};
use bench_lifecycle::{account::Funds, contract::Terms};
use futures::{future::try_join_all, try_join};
use serde::{Deserialize, Serialize};
use serde_json::json;
use vatwork_abi::{ModuleHash, services::UpgradeOptions};
use vatwork_checker::{Actor, Event, Version};
use vatwork_client::{NoArguments, Operator, Placement, Reference, SpawnOptions};
use vatwork_types::{ComponentId, session::Capability};

use super::{LifecycleOptions, Shape, consumer::Consumer, upgrades::UpgradeTimes};
use crate::{
    HubPlacement, Interface,
    workload::{Context, map_concurrently},
};

/// Exceeds the volume of any run, so that no lock fails.
pub const DEPOSIT: Funds = Funds { cash: 1 << 50, shares: 1 << 44 };
/// The number of accounts that one call registers with a hub.
const BATCH_SIZE: u32 = 500;
/// The limit on the references that the set-up passes to the hubs.
const MAX_REGISTRATION_COUNT: u64 = 10_000_000;

#[derive(Serialize, Deserialize)]
pub struct Deployment {
    /// The accounts, and then the hubs.
    pub(super) components: Vec<ComponentId>,
    pub(super) options: LifecycleOptions,
    pub(super) shape: Shape,
}

impl Deployment {
    pub(super) fn get_hubs(&self) -> &[ComponentId] {
        &self.components[self.shape.account_count as usize..]
    }
}

pub struct Controller {
    pub(super) operator: Operator,
    /// Versions 1 and 2.
    pub(super) account_modules: [ModuleHash; 2],
    pub(super) hub_modules: [ModuleHash; 2],
    pub(super) upgrade_times: UpgradeTimes,
    pub(super) consumer: Option<Consumer>,
}

#[derive(Serialize)]
struct HubArguments {
    spawner: Reference,
    contract_module: ModuleHash,
}

#[derive(Serialize)]
struct ContractArguments {
    buyer: Reference,
    seller: Reference,
    terms: Terms,
}

#[derive(Serialize)]
struct Registration {
    first_index: u32,
    accounts: Vec<Reference>,
}

pub async fn deploy_components(
    context: &Context,
    options: LifecycleOptions,
    hub_placement: HubPlacement,
) -> Result<(Deployment, Controller)> {
    let shape = Shape::new(&options, &context.options);
    let Shape { hub_count, account_count, .. } = shape;
    ensure!(
        context.options.interface == Interface::Grpc,
        "workload=lifecycle requires --interface grpc"
    );
    ensure!(
        u64::from(hub_count) * u64::from(account_count) <= MAX_REGISTRATION_COUNT,
        "hubs={hub_count} times accounts={account_count} exceeds {MAX_REGISTRATION_COUNT}"
    );
    let upload = async |name| context.upload_module(&format!("bench_lifecycle_{name}")).await;
    let (account_v1, account_v2, hub_v1, hub_v2, contract_module) = try_join!(
        upload("account_v1"),
        upload("account_v2"),
        upload("hub_v1"),
        upload("hub_v2"),
        upload("contract_v1")
    )?;

    context.report_progress(format!("Spawning {hub_count} hubs and {account_count} accounts"));
    let operator = Operator::new(&context.client);
    let shard = context.client.get_topology().choose_shard()?;
    let session = operator.get_pool().get_session(shard).await?;
    let get_spawn_options = |role: &str, placement, index| SpawnOptions {
        labels: [("role".to_owned(), role.to_owned())].into(),
        placement: context.restrict_placement(placement, index),
        session: Some(session.clone()),
    };
    let placement = context.choose_hub_placement(hub_placement, "lifecycle-hubs").await?;
    let spawner = session.import(Capability::Spawner).await?;
    let arguments = HubArguments { spawner, contract_module };
    let hubs = map_concurrently(0..hub_count, async |index| {
        Ok(operator.spawn(hub_v1, &arguments, get_spawn_options("hub", placement, index)).await?)
    })
    .await?;

    let mut components = Vec::new();
    for first_index in (0..account_count).step_by(BATCH_SIZE as usize) {
        let indexes = first_index..account_count.min(first_index + BATCH_SIZE);
        let accounts = map_concurrently(indexes, async |index| {
            let options = get_spawn_options("account", Placement::Any, index);
            let arguments = json!({"deposit": DEPOSIT, "index": index});
            Ok(operator.spawn(account_v1, &arguments, options).await?)
        })
        .await?;
        components.extend(accounts.iter().map(|account| account.component));
        let accounts = accounts.into_iter().map(|account| account.root).collect();
        let registration = Registration { first_index, accounts };
        try_join_all(
            hubs.iter().map(|hub| hub.root.call::<()>("register_accounts", &registration)),
        )
        .await?;
    }
    // Each of these waits for its module's compilation, which would otherwise extend into the measured period.
    let account = session.import(Capability::Root(components[0])).await?;
    let arguments =
        ContractArguments { buyer: account.clone(), seller: account, terms: Terms::default() };
    let spawn_options = get_spawn_options("contract", Placement::Any, 0);
    let contract = operator.spawn(contract_module, &arguments, spawn_options).await?;
    operator.terminate(contract.component, "its module is compiled").await?;
    for (component, module) in [(components[0], account_v2), (hubs[0].component, hub_v2)] {
        let options = UpgradeOptions { dry_run: true, ..UpgradeOptions::default() };
        operator.upgrade(component, Some(module), &NoArguments {}, options).await?;
    }
    let consumer = match options.has_stream {
        true => Some(Consumer::start(context, components.clone()).await?),
        false => None,
    };
    components.extend(hubs.iter().map(|hub| hub.component));

    for component in 0..components.len() as Actor {
        let version = Version { incarnation: 1, module: 1 };
        context.recorder.record(Event::Started { component, version });
    }
    let controller = Controller {
        operator,
        account_modules: [account_v1, account_v2],
        hub_modules: [hub_v1, hub_v2],
        upgrade_times: UpgradeTimes::default(),
        consumer,
    };
    Ok((Deployment { components, options, shape }, controller))
}
