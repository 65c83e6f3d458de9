//! Samples of durable state that the load never changes, before and after the upgrades.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use anyhow::Result;
use settlement::{audit::FixedState, hub::Role};
use vatwork_checker::Event;
use vatwork_client::NoArguments;

use super::{
    controller::{Controller, REQUEST_CONCURRENCY},
    layout::HUB,
};
use crate::workload::polling::run_concurrently;

/// Records a hash of each fixed field of the hub, and of every account in the wave of upgrades.
pub async fn record_fixed_state(controller: &Controller) -> Result<()> {
    let layout = &controller.layout;
    let accounts = layout.list_upgraded_members().filter(|id| layout.get_role(*id) == Role::Escrow);
    run_concurrently(accounts.chain([HUB]), REQUEST_CONCURRENCY, async |component| {
        let FixedState { incarnation, fields } =
            controller.call_member(component, "get_fixed_state", NoArguments {}).await?;
        for (key, field) in (0..).zip(fields) {
            let value = BuildHasherDefault::<DefaultHasher>::new().hash_one(field);
            controller.record_event(Event::StateObserved { component, key, incarnation, value });
        }
        Ok(())
    })
    .await?;
    Ok(())
}
