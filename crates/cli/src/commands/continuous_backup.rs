//! `vatwork backup --continuous` and `vatwork backup --status`

use std::{
    cell::RefCell,
    convert::Infallible,
    num::NonZeroU32,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use indicatif::HumanBytes;
use serde::Serialize;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::Notify,
    time::{sleep, timeout},
};
use vatwork_backup::{
    BackupEvent, BackupRole, Cluster, ContinuousBackup, DirectoryStatus, Progress,
    get_directory_status, get_unix_time_us,
};
use vatwork_client::{Client, ClientConfig, Error, Operator};

use crate::{
    connection::ConnectionOptions,
    output::{OutputOptions, escape_controls, format_time},
};

const TEXT_REPORT_INTERVAL: Duration = Duration::from_secs(10);
const JSON_REPORT_INTERVAL: Duration = Duration::from_secs(1);
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A cut that is dated further ahead would hide a lag.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(5);

#[derive(Default, Serialize)]
struct LagReport {
    /// Of the directory's newest cut. `None` while it has no intact one.
    unix_time_us: Option<u64>,
    lag_ms: Option<u64>,
    /// Since the command started.
    cut_count: u64,
    transferred_bytes: u64,
    /// Why the latest attempt has failed.
    delay_cause: Option<String>,
    /// The lag is at least the time since then, whatever the wall clock does.
    #[serde(skip)]
    commit_time: Option<Instant>,
}

#[derive(Default)]
struct LagReporter {
    report: RefCell<LagReport>,
    /// Requests a report before the next interval.
    first_cut: Notify,
}

impl LagReporter {
    fn record_event(&self, event: BackupEvent<'_>) {
        let mut report = self.report.borrow_mut();
        match event {
            BackupEvent::Opened { unix_time_us } => report.unix_time_us = Some(unix_time_us),
            BackupEvent::Committed { unix_time_us } => {
                if report.cut_count == 0 {
                    self.first_cut.notify_one();
                }
                (report.unix_time_us, report.delay_cause) = (Some(unix_time_us), None);
                report.cut_count += 1;
                report.commit_time = Some(Instant::now());
            }
            BackupEvent::Delayed(error) => report.delay_cause = Some(format!("{error:#}")),
            BackupEvent::Damaged(error) => {
                let cause = escape_controls(&format!("{error:#}"));
                eprintln!("Copying every row again, because the directory is damaged: {cause}");
                report.unix_time_us = None;
            }
        }
    }

    async fn print_reports(&self, output: &OutputOptions) -> Infallible {
        let interval = if output.json { JSON_REPORT_INTERVAL } else { TEXT_REPORT_INTERVAL };
        loop {
            let _ = timeout(interval, self.first_cut.notified()).await;
            self.print_report(output);
        }
    }

    fn print_report(&self, output: &OutputOptions) {
        let mut report = self.report.borrow_mut();
        let min_lag_ms = report.commit_time.map_or(0, |time| time.elapsed().as_millis() as u64);
        report.lag_ms = report.unix_time_us.map(|time_us| get_age_ms(time_us).max(min_lag_ms));
        let state = match report.unix_time_us.zip(report.lag_ms) {
            Some((time_us, lag_ms)) => describe_cut(time_us, lag_ms),
            None => "No cut is saved yet".to_owned(),
        };
        let cause = report.delay_cause.as_ref().map(|cause| format!("; retrying: {cause}"));
        let (byte_count, cause) = (HumanBytes(report.transferred_bytes), cause.unwrap_or_default());
        // A closed standard output must not stop the backup.
        let _ = output.print_summary(&*report, format_args!("{state}; read {byte_count}{cause}"));
    }
}

fn get_age_ms(unix_time_us: u64) -> u64 {
    get_unix_time_us().saturating_sub(unix_time_us) / 1000
}

fn describe_cut(unix_time_us: u64, lag_ms: u64) -> String {
    let age_s = lag_ms as f64 / 1000.0;
    format!("The newest cut is of {}, {age_s:.1} s ago", format_time(unix_time_us))
}

/// Succeeds once a signal has stopped it.
pub fn run_continuous_backup(
    path: &Path,
    (role, retention, read_mib_per_s): (BackupRole, Option<Duration>, NonZeroU32),
    connection: &ConnectionOptions,
    output: &OutputOptions,
) -> Result<()> {
    let (config, reporter) = (connection.load_config()?, LagReporter::default());
    let report_event = &|event: BackupEvent<'_>| reporter.record_event(event);
    let report_progress = &|progress: Progress<'_>| {
        if let Progress::Transferred(byte_count) = progress {
            reporter.report.borrow_mut().transferred_bytes += byte_count as u64;
        }
    };
    let request_timeout = Duration::from_secs(connection.timeout);
    let copy_cuts = async {
        let mut backup = ContinuousBackup::open(path, retention, report_event)?;
        let operator = &Operator::new(&connect_client(&config, report_event).await?);
        backup
            .run(Cluster { operator, request_timeout, read_mib_per_s, report_progress }, role)
            .await
    };
    crate::runtime::block_on(async {
        let mut termination = signal(SignalKind::terminate())?;
        let mut interruption = signal(SignalKind::interrupt())?;
        tokio::select! {
            Err(error) = copy_cuts => return Err(error),
            never = reporter.print_reports(output) => match never {},
            _ = termination.recv() => {}
            _ = interruption.recv() => {}
        }
        reporter.print_report(output);
        Ok(())
    })
    .with_context(|| format!("cannot back up to directory={path:?}"))
}

/// Waits for the cluster without a limit.
async fn connect_client(
    config: &ClientConfig,
    report_event: &dyn Fn(BackupEvent<'_>),
) -> Result<Client> {
    loop {
        match Client::connect(config).await {
            Err(error @ Error::Unreachable(_)) => report_event(BackupEvent::Delayed(&error.into())),
            result => return Ok(result?),
        }
        sleep(CONNECT_RETRY_INTERVAL).await;
    }
}

pub fn print_directory_status(path: &Path, output: &OutputOptions) -> Result<()> {
    #[derive(Serialize)]
    struct Report {
        #[serde(flatten)]
        status: DirectoryStatus,
        lag_ms: u64,
    }
    let status = get_directory_status(path)?;
    ensure!(
        status.newest_unix_time_us <= get_unix_time_us() + MAX_CLOCK_SKEW.as_micros() as u64,
        "the newest cut is dated {}, which is in the future, so its lag is unknown; check the clocks \
         of this machine and of the cluster",
        format_time(status.newest_unix_time_us)
    );
    let report = Report { status, lag_ms: get_age_ms(status.newest_unix_time_us) };
    output.print_report(&report, |text| {
        text.add_line(describe_cut(status.newest_unix_time_us, report.lag_ms));
        text.add_line(format_args!("The oldest is of {}", format_time(status.oldest_unix_time_us)));
        let DirectoryStatus { file_count, file_bytes, .. } = status;
        text.add_line(format_args!("They take {} in {file_count} files", HumanBytes(file_bytes)));
    })
}
