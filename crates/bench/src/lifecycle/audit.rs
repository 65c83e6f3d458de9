//! Reads every component's summary into the history, and computes the workload's figures.

use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use bench_lifecycle::{
    account::{AccountReport, Funds},
    evidence::{LegDigest, NameLog, ProofLog},
    hub::HubReport,
};
use serde::de::DeserializeOwned;
use serde_json::json;
use vatwork_checker::{Actor, Event, Version};
use vatwork_client::{NoArguments, Operator};
use vatwork_types::ComponentId;

use super::{
    deployment::{Controller, DEPOSIT, Deployment},
    traffic::{MISSED_DEADLINE_CLASS, TRADE_CLASS},
};
use crate::workload::{
    Context, Figures, LatencySummary, Timeline, collect_figures, map_concurrently,
    recorder::compare_values,
};

/// A contract counts as never exiting if no account has received a proof for this long.
const PROOF_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub async fn audit_run(
    context: &Context,
    deployment: &Deployment,
    Controller { operator, mut upgrade_times, consumer, .. }: Controller,
    timeline: &Timeline,
) -> Result<Figures> {
    let Deployment { components, options, shape } = deployment;
    let hubs: Vec<HubReport> = read_reports(&operator, deployment.get_hubs()).await?;
    let trade_count: u64 = hubs.iter().map(|hub| hub.trade_count).sum();
    let accounts = &components[..shape.account_count as usize];
    let accounts = wait_for_proofs(&operator, accounts, 2 * trade_count).await?;
    list_final_events(&accounts, &hubs)
        .into_iter()
        .for_each(|event| context.recorder.record(event));

    let period_us = timeline.get_range_us();
    let missed = timeline.summarize(&[MISSED_DEADLINE_CLASS], period_us.clone());
    let missed_deadline_count = missed.map_or(0, |summary| summary.sample_count);
    if !options.allow_missed_deadlines {
        context.recorder.check_value("missed_deadline_count", missed_deadline_count, 0);
    }
    let ordinary_classes = [TRADE_CLASS, MISSED_DEADLINE_CLASS];
    let latency = timeline.summarize(&ordinary_classes, period_us.clone());
    let timely_count = timeline.count_class_completions(&[TRADE_CLASS]) as f64;
    let mut figures = collect_figures([
        ("trade_count", json!(trade_count)),
        ("missed_deadline_count", json!(missed_deadline_count)),
        (
            "goodput_per_second",
            json!((timely_count * 1e6 / (period_us.end - period_us.start) as f64).round()),
        ),
        ("trade_p50_ms", json!(latency.map(|latency| latency.p50_ms))),
        ("trade_worst_p99_ms", json!(timeline.get_worst_p99_ms(&ordinary_classes, period_us))),
        ("hub_upgrade_count", json!(upgrade_times.hubs_us.len())),
        ("account_upgrade_count", json!(upgrade_times.accounts_us.len())),
    ]);
    figures.extend(serde_json::from_value::<Figures>(json!(shape))?);
    if let Some(consumer) = consumer {
        let ledger = consumer.finish().await?;
        ledger.compare_accounts(&accounts).for_each(|event| context.recorder.record(event));
        figures.extend(ledger.compute_figures());
    }
    for (name, samples_us) in [
        ("proof_latency", &mut expand_histograms(&accounts, |report| &report.proof_latencies)),
        ("timer_lateness", &mut expand_histograms(&accounts, |report| &report.timer_latenesses)),
        ("hub_upgrade", &mut upgrade_times.hubs_us),
        ("account_upgrade", &mut upgrade_times.accounts_us),
    ] {
        let summary = LatencySummary::from_samples(samples_us);
        figures.insert(format!("{name}_p50_ms"), json!(summary.map(|summary| summary.p50_ms)));
        figures.insert(format!("{name}_p99_ms"), json!(summary.map(|summary| summary.p99_ms)));
    }

    let terminate = async |component: &ComponentId| {
        Ok(operator.terminate(*component, "the benchmark has finished").await?)
    };
    map_concurrently(components, terminate).await?;
    operator.get_pool().close_sessions().await?;
    Ok(figures)
}

async fn read_reports<R: DeserializeOwned>(
    operator: &Operator,
    components: &[ComponentId],
) -> Result<Vec<R>> {
    map_concurrently(components, async |component| {
        let root = operator.get_pool().get_root(*component).await?;
        let report = root.call("get_report", &NoArguments {}).await;
        report.with_context(|| format!("cannot read the report of component={component}"))
    })
    .await
}

/// Returns the reports once they have `expected_count` proofs, or have stopped receiving them.
async fn wait_for_proofs(
    operator: &Operator,
    accounts: &[ComponentId],
    expected_count: u64,
) -> Result<Vec<AccountReport>> {
    let (mut previous_count, mut progress_time) = (0, Instant::now());
    loop {
        let reports: Vec<AccountReport> = read_reports(operator, accounts).await?;
        let count = count_proofs(&reports);
        if count > previous_count {
            (previous_count, progress_time) = (count, Instant::now());
        }
        if count >= expected_count || progress_time.elapsed() > PROOF_TIMEOUT {
            return Ok(reports);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn count_proofs(accounts: &[AccountReport]) -> u64 {
    accounts.iter().map(|account| account.proofs.count).sum()
}

/// Yields the checker's number of each asset, with its amount.
pub fn to_asset_amounts(funds: Funds) -> impl Iterator<Item = (u32, u64)> {
    (0..).zip([funds.cash, funds.shares])
}

pub fn list_final_events(accounts: &[AccountReport], hubs: &[HubReport]) -> Vec<Event> {
    let describe_component = |component, incarnation, module, names: NameLog| {
        let (version, NameLog { count, out_of_order_count, .. }) =
            (Version { incarnation, module }, names);
        [
            Event::VersionObserved { component, version, is_final: true },
            Event::NamesIssued { holder: component, count, out_of_order_count },
        ]
    };
    let mut events = Vec::new();
    for (account, report) in (0..).zip(accounts) {
        let AccountReport { incarnation, module_version, names, .. } = *report;
        events.extend(describe_component(account, incarnation, module_version, names));
        let LegDigest { count, hash_sum } = report.finished_legs;
        events.push(Event::LegsFinished { account, count, hash_sum });
        let ProofLog { count, early_count, invalid_count } = report.proofs;
        events.push(Event::ProofsReceived { observer: account, count, early_count, invalid_count });
        for ((asset, amount), (_, deposit)) in
            to_asset_amounts(report.available).zip(to_asset_amounts(DEPOSIT))
        {
            events.push(Event::Deposited { account, asset, amount: deposit });
            events.push(Event::ClosingBalance { account, asset, amount });
        }
        let name = format!("account={account}: (open_leg_count, invalid_message_count)");
        events.push(compare_values(
            &name,
            (report.open_leg_count, report.invalid_message_count),
            (0, 0),
        ));
    }
    for (hub, report) in (accounts.len() as Actor..).zip(hubs) {
        let HubReport { incarnation, module_version, names, .. } = *report;
        events.extend(describe_component(hub, incarnation, module_version, names));
    }
    // Every contract has exited, and both of its accounts know.
    let trade_count: u64 = hubs.iter().map(|hub| hub.trade_count).sum();
    events.push(compare_values("proof_count", count_proofs(accounts), 2 * trade_count));
    events
}

/// Returns one latency for each sample of the accounts' histograms.
fn expand_histograms(
    accounts: &[AccountReport],
    select: fn(&AccountReport) -> &Vec<(u64, u64)>,
) -> Vec<u32> {
    let expand_bucket = |&(latency_us, count): &(u64, u64)| {
        std::iter::repeat_n(latency_us.try_into().unwrap_or(u32::MAX), count as usize)
    };
    accounts.iter().flat_map(select).flat_map(expand_bucket).collect()
}
