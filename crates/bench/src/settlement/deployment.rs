//! Set-up: the hub creates its members, their subscriptions and their permits.

use anyhow::{Result, ensure};
use futures::try_join;
use serde::{Deserialize, Serialize};
use serde_json::json;
use settlement::{
    MemberId,
    funds::{Asset, Funds},
    hub::Role,
    subscription::RetryPolicy,
};
use vatwork_abi::ModuleHash;
use vatwork_checker::{Event, Version};
use vatwork_client::{Operator, Placement, Reference, SpawnOptions};
use vatwork_types::{ComponentId, session::Capability};

use super::{
    MarketPlacement, SettlementOptions,
    controller::Controller,
    fixed_state::record_fixed_state,
    layout::{HUB, Layout},
    permits,
    subscriptions::verify_promise_tables,
};
use crate::{
    HubPlacement, Interface,
    workload::{
        Context, LoadOptions, SessionPlacement, map_concurrently, polling::run_concurrently,
    },
};

/// Enough that only the trades that are meant to be refunded lack funds.
const DEPOSIT: Funds = Funds { cash: 100_000_000_000, shares: 1_000_000_000 };
const APPROVAL_CONCURRENCY: usize = 64;

#[derive(Serialize, Deserialize)]
pub struct Deployment {
    /// Indexed by `MemberId`.
    pub(super) components: Vec<ComponentId>,
    pub(super) options: SettlementOptions,
}

/// One version of the four modules.
pub struct Modules {
    pub hub: ModuleHash,
    registry: ModuleHash,
    contract: ModuleHash,
    escrow: ModuleHash,
}

impl Modules {
    pub async fn upload_version(context: &Context, version: u32) -> Result<Self> {
        let upload_module = async |component| {
            context.upload_module(&format!("settlement_{component}_v{version}")).await
        };
        let (hub, registry, contract, escrow) = try_join!(
            upload_module("hub"),
            upload_module("registry"),
            upload_module("contract"),
            upload_module("escrow")
        )?;
        Ok(Self { hub, registry, contract, escrow })
    }

    pub fn get_module(&self, role: Role) -> ModuleHash {
        match role {
            Role::Registry => self.registry,
            Role::Contract => self.contract,
            Role::Escrow => self.escrow,
        }
    }
}

pub async fn deploy_components(
    context: &Context,
    options: SettlementOptions,
    hub_placement: HubPlacement,
) -> Result<(Deployment, Controller)> {
    let LoadOptions { scale, interface, sessions, .. } = *context.options;
    ensure!(
        interface == Interface::Grpc && sessions == SessionPlacement::TargetShard,
        "the settlement workload supports only --interface grpc and --sessions target-shard"
    );
    let layout = Layout::new(scale, options.cross_market > 0.0)?;
    let operator = Operator::new(&context.client);
    let v1_modules = Modules::upload_version(context, 1).await?;
    if options.upload_early {
        Modules::upload_version(context, 2).await?;
    }
    let placement = context.choose_hub_placement(hub_placement, "settlement-hub").await?;
    let hub = spawn_hub(context, &operator, v1_modules.hub, placement, options).await?;
    let mut controller = Controller {
        context: context.clone(),
        options,
        hub_placement,
        layout: layout.clone(),
        operator,
        components: vec![hub],
        permit_samples: Vec::new(),
        hub_upgrade: None,
        hub_termination: None,
    };

    context.report_progress(format!("Creating {} components", layout.list_components().len()));
    for members in [layout.registries.clone(), layout.contracts.start..layout.accounts.end] {
        let components = create_members(&controller, &v1_modules, members).await?;
        controller.components.extend(components);
    }
    context.report_progress(format!("Opening {} promises", 2 * layout.approval_count));
    run_concurrently(layout.accounts.clone(), APPROVAL_CONCURRENCY, async |account| {
        if let Some(contract) = layout.get_foreign_contract(account) {
            let registry = layout.get_market_member(contract, Role::Registry, 0);
            let arguments = json!({"account": account, "registry": registry});
            controller.call_member::<()>(HUB, "list_account", arguments).await?;
        }
        let contracts: Vec<_> = layout.list_approved_contracts(account).collect();
        let arguments = json!({"account": account, "contracts": contracts});
        controller.call_member::<()>(HUB, "approve_contracts", arguments).await
    })
    .await?;
    context.report_progress(format!("Exporting {} references", layout.permit_count));
    controller.permit_samples = permits::issue_permits(&controller).await?;

    context.report_progress("Verifying the kernel's table sizes");
    controller.wait_until_idle().await?;
    verify_promise_tables(&controller, layout.contracts).await?;
    permits::verify_permit_tables(&controller).await?;
    permits::probe_permits(&controller, &controller.permit_samples, 1).await?;
    record_initial_state(&controller);
    record_fixed_state(&controller).await?;
    Ok((Deployment { components: controller.components.clone(), options }, controller))
}

async fn spawn_hub(
    context: &Context,
    operator: &Operator,
    module: ModuleHash,
    placement: Placement,
    options: SettlementOptions,
) -> Result<ComponentId> {
    #[derive(Serialize)]
    struct HubArguments {
        spawner: Reference,
        retry_policy: RetryPolicy,
        colocates_markets: bool,
    }

    let shard = match operator.resolve_placement(placement).await? {
        Some(shard) => shard,
        None => context.client.get_topology().choose_shard()?,
    };
    let session = operator.get_pool().get_session(shard).await?;
    let spawner = session.import(Capability::Spawner).await?;
    let colocates_markets = options.placement == MarketPlacement::Near;
    let arguments = HubArguments { spawner, retry_policy: options.retry.into(), colocates_markets };
    let options = SpawnOptions {
        labels: [("role".to_owned(), "hub".to_owned())].into(),
        placement,
        session: Some(session),
    };
    Ok(operator.spawn(module, &arguments, options).await?.component)
}

/// The hub numbers its members in the order of these calls, which must agree with the layout.
async fn create_members(
    controller: &Controller,
    modules: &Modules,
    members: impl Iterator<Item = MemberId>,
) -> Result<Vec<ComponentId>> {
    #[derive(Deserialize)]
    struct CreatedMember {
        id: MemberId,
        root: Reference,
    }

    let hub = controller.get_root(HUB).await?;
    map_concurrently(members, |member| {
        let role = controller.layout.get_role(member);
        let module = modules.get_module(role);
        let registry = controller.layout.get_market_member(member, Role::Registry, 0);
        let (method, arguments) = match role {
            Role::Registry => ("create_registry", json!({"module": module})),
            Role::Contract => ("create_contract", json!({"module": module, "registry": registry})),
            Role::Escrow => (
                "create_account",
                json!({"module": module, "registry": registry, "deposit": DEPOSIT}),
            ),
        };
        let reply = hub.call(method, &arguments);
        async move {
            let CreatedMember { id, root } = reply.await?;
            ensure!(id == member, "the hub gave id={id} to the call for member={member}");
            Ok(root.identify().await?)
        }
    })
    .await
}

fn record_initial_state(controller: &Controller) {
    for component in controller.layout.list_components() {
        let version = Version { incarnation: 1, module: 1 };
        controller.record_event(Event::Started { component, version });
    }
    for account in controller.layout.accounts.clone() {
        for asset in Asset::ALL {
            let amount = DEPOSIT[asset];
            controller.record_event(Event::Deposited { account, asset: asset as u32, amount });
        }
    }
}
