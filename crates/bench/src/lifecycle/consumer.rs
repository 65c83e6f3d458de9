//! With `--stream`, builds a ledger from the settled trades' events while the load runs.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context as _, Result};
use bench_lifecycle::{
    account::{AccountReport, Funds},
    stream::SettledTrade,
};
use serde_json::json;
use tokio::{
    sync::oneshot::{self, error::TryRecvError},
    task::JoinHandle,
};
use vatwork_checker::Event;
use vatwork_types::ComponentId;

use super::{deployment::DEPOSIT, stream_reader::read_page};
use crate::workload::{
    Context, Figures, LatencySummary, collect_figures, recorder::compare_values,
};

const READ_WAIT: Duration = Duration::from_millis(500);

pub struct TradeEvent {
    pub component: ComponentId,
    pub unix_time_us: u64,
    pub trade: SettledTrade,
}

pub struct Page {
    pub events: Vec<TradeEvent>,
    pub cursor: String,
    pub is_at_end: bool,
}

#[derive(Clone)]
struct LedgerAccount {
    balance: Funds,
    event_count: u64,
    /// Events whose `sequence` did not follow its predecessor's, as after a loss or a repetition.
    out_of_sequence_count: u64,
    last_sequence: u64,
}

pub struct Ledger {
    accounts: Vec<LedgerAccount>,
    /// From each event's delivery, by its node's clock, to its arrival.
    lags_us: Vec<u32>,
}

impl Ledger {
    pub fn new(account_count: usize) -> Self {
        let account = LedgerAccount {
            balance: DEPOSIT,
            event_count: 0,
            out_of_sequence_count: 0,
            last_sequence: 0,
        };
        Self { accounts: vec![account; account_count], lags_us: Vec::new() }
    }

    pub fn apply_trade(
        &mut self,
        SettledTrade { sequence, buyer, seller, cash, shares }: SettledTrade,
    ) {
        let buyer = &mut self.accounts[buyer as usize];
        buyer.event_count += 1;
        buyer.out_of_sequence_count += u64::from(sequence != buyer.last_sequence + 1);
        buyer.last_sequence = sequence;
        buyer.balance =
            Funds { cash: buyer.balance.cash - cash, shares: buyer.balance.shares + shares };
        let seller = &mut self.accounts[seller as usize].balance;
        *seller = Funds { cash: seller.cash + cash, shares: seller.shares - shares };
    }

    /// Compares each account with its final report.
    pub fn compare_accounts(&self, reports: &[AccountReport]) -> impl Iterator<Item = Event> {
        self.accounts.iter().zip(reports).enumerate().map(|(index, (account, report))| {
            compare_values(
                &format!("ledger account={index}: (balance, event_count, out_of_sequence_count)"),
                (account.balance, account.event_count, account.out_of_sequence_count),
                (report.available, report.event_count, 0),
            )
        })
    }

    pub fn compute_figures(mut self) -> Figures {
        let lag = LatencySummary::from_samples(&mut self.lags_us);
        collect_figures([
            ("stream_event_count", json!(self.lags_us.len())),
            ("stream_lag_p50_ms", json!(lag.map(|lag| lag.p50_ms))),
            ("stream_lag_p99_ms", json!(lag.map(|lag| lag.p99_ms))),
            ("stream_lag_max_ms", json!(lag.map(|lag| lag.max_ms))),
        ])
    }
}

pub struct Consumer {
    stop_sender: oneshot::Sender<()>,
    task: JoinHandle<Result<Ledger>>,
}

impl Consumer {
    /// Must precede the first trade.
    pub async fn start(context: &Context, accounts: Vec<ComponentId>) -> Result<Self> {
        let client = context.connect_client().await?;
        let mut cursor = read_page(&client, None, Duration::ZERO).await?.cursor;
        let (stop_sender, mut stop_receiver) = oneshot::channel();
        let task = tokio::spawn(async move {
            let mut ledger = Ledger::new(accounts.len());
            loop {
                let is_stopping = stop_receiver.try_recv() != Err(TryRecvError::Empty);
                let wait = if is_stopping { Duration::ZERO } else { READ_WAIT };
                let page = read_page(&client, Some(cursor), wait).await?;
                let now_us = UNIX_EPOCH.elapsed()?.as_micros() as u64;
                for TradeEvent { component, unix_time_us, trade } in page.events {
                    // Another run on the same cluster appends to the same stream.
                    if accounts.get(trade.buyer as usize) == Some(&component) {
                        ledger.apply_trade(trade);
                        ledger.lags_us.push(
                            now_us.saturating_sub(unix_time_us).try_into().unwrap_or(u32::MAX),
                        );
                    }
                }
                if is_stopping && page.is_at_end {
                    return Ok(ledger);
                }
                cursor = page.cursor;
            }
        });
        Ok(Self { stop_sender, task })
    }

    /// Returns the ledger once it has every event that precedes this call.
    pub async fn finish(self) -> Result<Ledger> {
        drop(self.stop_sender);
        self.task.await?.context("cannot read the stream")
    }
}
