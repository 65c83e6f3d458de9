//! `vatwork backup`, `restore` and `recount`

use std::{num::NonZeroU32, path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use indicatif::{HumanBytes, HumanCount, ProgressBar, ProgressStyle};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use vatwork_backup::{
    ArchiveSummary, AuditReport, BackupRole, Cluster, LossReport, Progress, RestoreOptions,
    recount_archive, recount_cluster, replace_shards, restore_backup, write_backup,
};
use vatwork_types::ShardId;

use super::continuous_backup::{print_directory_status, run_continuous_backup};
use crate::{
    connection::ConnectionOptions,
    output::{OutputOptions, Text, escape_controls, format_list, format_time},
};

/// See `journal/design/backup.md`.
const DEFAULT_READ_MIB_PER_S: NonZeroU32 = NonZeroU32::new(8).unwrap();

#[derive(clap::Args)]
struct RateOption {
    /// MiB to read from each node per second. A higher rate finishes sooner and delays calls more
    #[arg(long = "rate", default_value_t = DEFAULT_READ_MIB_PER_S, value_name = "MIB")]
    mib_per_s: NonZeroU32,
}

#[derive(clap::Args)]
struct TimeOption {
    /// Use a continuous backup's newest cut up to this time, such as 2027-01-10T09:30:00Z
    #[arg(long = "at", value_name = "TIME", value_parser = parse_time, requires = "path")]
    limit_time_us: Option<u64>,
}

fn parse_time(text: &str) -> Result<u64, String> {
    let time: jiff::Timestamp = text.parse().map_err(|_| {
        "expected a time in RFC 3339 with its offset, such as 2027-01-10T09:30:00Z or \
         2027-01-10T10:30:00.250+01:00"
    })?;
    Ok(time.as_microsecond().try_into().unwrap_or(0))
}

#[derive(clap::Args)]
pub struct BackupArguments {
    /// Keep the directory PATH current until SIGINT or SIGTERM, and report its lag
    #[arg(long)]
    continuous: bool,
    /// How long before the newest cut earlier cuts stay restorable, such as 0s, 30min or 2days [default: the
    /// directory's previous value, or 1h]
    #[arg(long, value_name = "DURATION", requires = "continuous")]
    retention: Option<humantime::Duration>,
    /// Release events to consumers from now on, although another directory has done so until now
    #[arg(long, requires = "continuous", conflicts_with = "secondary")]
    take_over: bool,
    /// Keep an additional copy, which releases no events to consumers and does not count for the alert
    #[arg(long, requires = "continuous")]
    secondary: bool,
    /// Only print the oldest and newest cut of the directory PATH. This needs no cluster
    #[arg(long, conflicts_with_all = ["continuous", "retention", "secondary", "take_over"])]
    status: bool,
    #[command(flatten)]
    rate: RateOption,
    #[command(flatten)]
    archive: ArchiveArguments,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// Also accept the tokens that were valid at the restored cut, unless a later cut revokes them
    #[arg(long)]
    keep_tokens: bool,
    #[command(flatten)]
    time: TimeOption,
    #[command(flatten)]
    archive: ArchiveArguments,
}

#[derive(clap::Args)]
struct ArchiveArguments {
    /// The backup file, or the directory of a continuous backup
    path: PathBuf,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Args)]
pub struct RecountArguments {
    /// A backup file, or the directory of a continuous backup [default: the running cluster]
    path: Option<PathBuf>,
    #[command(flatten)]
    time: TimeOption,
    /// Most findings of each kind to print
    #[arg(long, default_value_t = 50, value_name = "COUNT")]
    limit: usize,
    #[command(flatten)]
    rate: RateOption,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Args)]
pub struct ReplaceShardsArguments {
    /// Every shard that `cluster recover` has left unavailable
    #[arg(required = true, value_name = "SHARD", value_parser = clap::value_parser!(u32).range(1..))]
    shards: Vec<u32>,
    /// Confirm that the components of these shards will be lost
    #[arg(long, required = true)]
    accept_data_loss: bool,
    #[command(flatten)]
    rate: RateOption,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub fn run_replace_shards(arguments: ReplaceShardsArguments) -> Result<()> {
    let ReplaceShardsArguments { shards, rate, output, connection, .. } = arguments;
    let shards = shards.into_iter().map(ShardId).collect();
    let reports = run_transfer(&connection, rate.mib_per_s, async |cluster| {
        replace_shards(cluster, &shards).await
    })?;
    output.print_report(&json!({"shards": shards, "losses": reports}), |text| {
        reports.iter().for_each(|(shard, report)| describe_loss(text, *shard, report));
        text.add_line(
            "No record exists of the components, clients' messages and unsent messages that these \
             shards gained after their stale replicas' last commits.",
        );
    })
}

fn describe_loss(text: &mut Text, shard: ShardId, report: &LossReport) {
    text.add_line(format_args!("Replaced shard {shard}."));
    match report.has_stale_replica {
        true => text.add_line(format_args!("  Lost components: {}", format_list(&report.components))),
        false => text.add_line(
            "  An earlier attempt saved its messages and deleted its stale replica, so its components are unknown.",
        ),
    }
    text.add_line(format_args!(
        "  {} one-way messages may not have been delivered: see `vatwork dead-letters c{shard}.0.0`.",
        report.dead_letter_count
    ));
    for (sender, batch_count) in &report.unknown_batch_counts {
        text.add_line(format_args!(
            "  No copy exists of the last {batch_count} batches that it acknowledged to shard \
             {sender}. They may have held one-way messages."
        ));
    }
}

pub fn run_backup(arguments: BackupArguments) -> Result<()> {
    let BackupArguments { continuous, retention, take_over, secondary, status, rate, archive } =
        arguments;
    let ArchiveArguments { path, output, connection } = archive;
    if status {
        return print_directory_status(&path, &output);
    }
    if continuous {
        let role = match secondary {
            true => BackupRole::Secondary,
            false => BackupRole::Primary { takes_over: take_over },
        };
        return run_continuous_backup(
            &path,
            (role, retention.map(Into::into), rate.mib_per_s),
            &connection,
            &output,
        );
    }
    ensure!(!path.is_dir(), "path={path:?} is a directory; name a new file, or pass --continuous");
    let summary = run_transfer(&connection, rate.mib_per_s, async |cluster| {
        let mut termination = signal(SignalKind::terminate())?;
        // Dropping the unfinished backup deletes its temporary file.
        tokio::select! {
            result = write_backup(cluster, &path) => result,
            Ok(()) = tokio::signal::ctrl_c() => anyhow::bail!("interrupted; no file was written"),
            _ = termination.recv() => anyhow::bail!("terminated; no file was written"),
        }
    })?;
    let text = format!("Saved {} to {}", describe_archive(&summary), path.display());
    output.print_summary(&summary, text)
}

pub fn run_restore(arguments: RestoreArguments) -> Result<()> {
    let ArchiveArguments { path, output, connection } = arguments.archive;
    let options = RestoreOptions {
        limit_time_us: arguments.time.limit_time_us,
        keeps_tokens: arguments.keep_tokens,
    };
    let summary = run_transfer(&connection, DEFAULT_READ_MIB_PER_S, async |cluster| {
        restore_backup(cluster, &path, options).await
    })?;
    let archive = describe_archive(&summary.archive);
    output.print_report(&summary, |text| {
        text.add_line(format_args!("Restored {archive} in generation {}", summary.generation));
        if options.keeps_tokens {
            text.add_line(format_args!(
                "Kept {} tokens. Check `vatwork token list`, and repeat any revocation after {}.",
                summary.kept_token_count,
                format_time(summary.revocation_unix_time_us)
            ));
        }
    })
}

pub fn run_recount(arguments: RecountArguments) -> Result<()> {
    let limit = arguments.limit;
    let AuditReport {
        mismatches,
        mismatch_count,
        cycles,
        cycle_member_count,
        obsolete_components,
        unfinished_moves,
        row_count,
        table_row_counts,
    } = match &arguments.path {
        Some(path) => recount_archive(path, arguments.time.limit_time_us, limit)?,
        None => run_transfer(&arguments.connection, arguments.rate.mib_per_s, async |cluster| {
            recount_cluster(cluster, limit).await
        })?,
    };
    let report = json!({
        "row_count": row_count,
        "table_row_counts": table_row_counts,
        "mismatch_count": mismatch_count,
        "mismatches": mismatches,
        "cycle_member_count": cycle_member_count,
        "cycle_members": cycles,
        "obsolete_components": obsolete_components,
        "unfinished_moves": unfinished_moves,
    });
    arguments.output.print_report(&report, |text| {
        text.add_row(&[&"Rows", &HumanCount(row_count)]);
        text.add_row(&[&"Mismatches", &mismatch_count]);
        text.add_row(&[&"Kept alive only by a cycle", &cycle_member_count]);
        for (title, findings) in [
            ("MISMATCH", &mismatches),
            ("KEPT ALIVE BY A CYCLE", &cycles),
            ("SUSPENDED UNTIL AN UPGRADE", &obsolete_components),
            ("MOVING", &unfinished_moves),
        ] {
            if !findings.is_empty() {
                text.add_header(&[title]);
                findings.iter().for_each(|finding| text.add_line(finding));
            }
        }
    })?;
    ensure!(mismatch_count == 0, "the recount found mismatch_count={mismatch_count}");
    Ok(())
}

fn describe_archive(summary: &ArchiveSummary) -> String {
    format!(
        "the state of {} ({} shards, {} rows, {})",
        format_time(summary.unix_time_us),
        summary.shard_count,
        HumanCount(summary.row_count as u64),
        HumanBytes(summary.file_bytes)
    )
}

/// Runs `transfer`, showing its progress on a terminal. The timeout applies to each request.
fn run_transfer<T>(
    connection: &ConnectionOptions,
    read_mib_per_s: NonZeroU32,
    transfer: impl AsyncFnOnce(Cluster<'_>) -> Result<T>,
) -> Result<T> {
    let style = ProgressStyle::with_template("{spinner} {bytes} of rows, {bytes_per_sec}")?;
    let spinner = ProgressBar::new_spinner().with_style(style);
    let report_progress = &|progress: Progress<'_>| match progress {
        Progress::Transferred(byte_count) => spinner.inc(byte_count as u64),
        Progress::Restarted(cause) => {
            spinner.suspend(|| eprintln!("Retrying: {}", escape_controls(&cause.to_string())));
            spinner.reset();
        }
        Progress::Replacing(shard, report) if !report.components.is_empty() => {
            let components = format_list(&report.components);
            spinner.suspend(|| eprintln!("Replacing shard {shard}, which loses {components}"));
        }
        Progress::Replacing(..) => {}
        Progress::Selected { unix_time_us } => spinner.suspend(|| {
            let time = format_time(unix_time_us);
            eprintln!("Loading a cut. If this is interrupted, repeat it with --at {time}");
        }),
    };
    let request_timeout = Duration::from_secs(connection.timeout);
    connection.run_without_timeout(async |operator| {
        transfer(Cluster { operator, request_timeout, read_mib_per_s, report_progress }).await
    })
}
