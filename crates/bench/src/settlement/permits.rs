//! The references that the hub exports: issuing them, and checking what a sample of them reaches.

use anyhow::{Context as _, Result, ensure};
use rand::{Rng, SeedableRng};
use serde_json::json;
use settlement::{MemberId, audit::ObjectIdentity};
use vatwork_abi::{Incarnation, LocalName, Reason};
use vatwork_checker::{Event, Name};
use vatwork_client::{Error, NoArguments, Reference};

use super::{
    HubReferences,
    controller::{Controller, REQUEST_CONCURRENCY},
    layout::HUB,
    lifecycle::record_termination,
};
use crate::workload::{Random, polling::run_concurrently};

const BATCH_SIZE: u64 = 320;
const BATCH_CONCURRENCY: usize = 96;
const SAMPLED_BATCH_COUNT: usize = 2_000;

#[derive(Clone, Copy)]
pub struct PermitSample {
    account: MemberId,
    serial: u64,
    issued_in: Incarnation,
}

/// Something that has a name in the hub's reference table.
pub enum HubEntry {
    Permit { serial: u64 },
    MemberRoot(MemberId),
}

/// Issues all permits. Returns the whole first batch, whose names a restarted counter would
/// repeat first, and a random permit from each of many other batches.
pub async fn issue_permits(controller: &Controller) -> Result<Vec<PermitSample>> {
    let layout = &controller.layout;
    let requests = layout.accounts.clone().flat_map(|account| {
        let total = layout.get_account_share(account, layout.permit_count);
        let offsets = (0..total).step_by(BATCH_SIZE as usize);
        offsets.map(move |offset| (account, BATCH_SIZE.min(total - offset)))
    });
    let batches = run_concurrently(requests, BATCH_CONCURRENCY, async |(account, count)| {
        issue_batch(controller, account, count, 1).await
    })
    .await?;

    let mut random = Random::seed_from_u64(controller.context.options.seed);
    let step = batches.len().div_ceil(SAMPLED_BATCH_COUNT);
    let mut batches = batches.into_iter();
    let mut samples: Vec<_> = batches.next().into_iter().flatten().collect();
    for mut batch in batches.step_by(step) {
        samples.extend(batch.nth(random.random_range(0..batch.len())));
    }
    Ok(samples)
}

async fn issue_batch(
    controller: &Controller,
    account: MemberId,
    count: u64,
    issued_in: Incarnation,
) -> Result<impl ExactSizeIterator<Item = PermitSample> + use<>> {
    let arguments =
        json!({"account": account, "count": count, "is_durable": is_durable(controller)});
    let first_serial: u64 = controller.call_member(HUB, "issue_permits", arguments).await?;
    let serials = (0..count as usize).map(move |index| first_serial + index as u64);
    Ok(serials.map(move |serial| PermitSample { account, serial, issued_in }))
}

fn is_durable(controller: &Controller) -> bool {
    controller.options.hub_references == HubReferences::Durable
}

/// Checks in the kernel's tables that the hub exports the permits and that the accounts hold them.
pub async fn verify_permit_tables(controller: &Controller) -> Result<()> {
    let permit_count = controller.layout.permit_count;
    let tables = controller.inspect_member(HUB).await?.tables;
    let object_count = if is_durable(controller) {
        tables.durable_object_count
    } else {
        tables.transient_object_count
    };
    let accounts = controller.layout.accounts.clone();
    let import_count =
        controller.sum_counts(accounts, |details| details.tables.import_count).await?;
    ensure!(
        object_count.min(import_count) >= permit_count,
        "the hub has object_count={object_count} and the accounts have \
         import_count={import_count}: expected at least permit_count={permit_count} in both"
    );
    Ok(())
}

/// Issues permits in the hub's second incarnation, then calls both those and the old sample.
pub async fn probe_permits_after_upgrade(controller: &Controller) -> Result<()> {
    if is_durable(controller) {
        verify_permit_tables(controller).await?;
    }
    let mut samples = controller.permit_samples.clone();
    for account in controller.layout.accounts.clone().take(8) {
        samples.extend(issue_batch(controller, account, BATCH_SIZE, 2).await?);
    }
    probe_permits(controller, &samples, 2).await
}

/// Gets each permit from the account that holds it, and records what a call to it reaches.
pub async fn probe_permits(
    controller: &Controller,
    samples: &[PermitSample],
    hub_incarnation: Incarnation,
) -> Result<()> {
    let probe = async |sample| probe_permit(controller, sample, hub_incarnation).await;
    run_concurrently(samples.iter().copied(), REQUEST_CONCURRENCY, probe).await?;
    Ok(())
}

async fn probe_permit(
    controller: &Controller,
    PermitSample { account, serial, issued_in }: PermitSample,
    hub_incarnation: Incarnation,
) -> Result<()> {
    let store = controller.get_object(account, "get_permit_store").await?;
    let permit: Option<Reference> = store.call("find_permit", &json!({"serial": serial})).await?;
    let permit =
        permit.with_context(|| format!("account={account} lacks permit serial={serial}"))?;
    let is_durable = is_durable(controller);
    let reached_serial = match permit.call::<ObjectIdentity>("get_identity", &NoArguments {}).await
    {
        Ok(ObjectIdentity { serial, name }) => {
            record_hub_name(controller, &name, HubEntry::Permit { serial })?;
            Ok(serial)
        }
        Err(Error::Rejected(rejection)) => {
            match rejection.reason {
                Reason::Abandoned { incarnation, .. } => {
                    controller.record_event(Event::ObjectAbandoned {
                        owner: HUB,
                        created_in: issued_in,
                        is_durable,
                        incarnation,
                    });
                }
                Reason::Terminated { .. } => record_termination(&controller.context, account, HUB),
                _ => {}
            }
            Err(rejection.reason.get_kind_name())
        }
        Err(error) => return Err(error.into()),
    };
    let is_valid = is_durable || issued_in == hub_incarnation;
    let expected = if is_valid { Ok(serial) } else { Err("abandoned") };
    controller.check_value("the serial that a permit reached", reached_serial, expected);
    Ok(())
}

pub fn record_hub_name(controller: &Controller, name: &str, entry: HubEntry) -> Result<()> {
    let LocalName { epoch, counter, .. } = name.parse()?;
    let identity = match entry {
        HubEntry::Permit { serial } => serial,
        HubEntry::MemberRoot(member) => u64::MAX - u64::from(member),
    };
    controller.record_event(Event::NameBound {
        holder: HUB,
        name: Name { epoch, counter },
        identity,
    });
    Ok(())
}
