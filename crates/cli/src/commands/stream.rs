//! `vatwork stream`

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use vatwork_client::{StreamEvent, StreamMember, StreamOptions, StreamPage, StreamStart};
use vatwork_types::ShardId;

use crate::{
    connection::ConnectionOptions,
    output::{OutputOptions, format_list, format_time},
};

/// How long each read of `--follow` waits for an event, unless `--timeout` is short.
const FOLLOW_WAIT: Duration = Duration::from_secs(5);
/// A running continuous backup releases an event sooner than this, so `--follow` then warns.
const MAX_WITHHELD_AGE: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a stream's events, and the cursor that continues after them
    ///
    /// With --json, each line is a page with its events and its cursor. Otherwise each line is an
    /// event, and cursors go to standard error.
    Read(ReadArguments),
}

#[derive(clap::Args)]
pub struct ReadArguments {
    /// The stream's name
    name: String,
    /// Continue after this cursor, instead of starting at the oldest retained event
    #[arg(long)]
    cursor: Option<String>,
    /// Start after the newest event
    #[arg(long, conflicts_with = "cursor")]
    from_end: bool,
    /// Keep printing new events
    #[arg(long, short)]
    follow: bool,
    /// Print only the events that the continuous backup holds
    #[arg(long)]
    backed_up: bool,
    /// If events after the cursor are no longer retained, continue without them
    #[arg(long)]
    skip_expired: bool,
    /// If a restore has undone events before the cursor, continue in the restored history
    #[arg(long)]
    allow_rewind: bool,
    /// Read one of COUNT shares of the stream; INDEX starts at 0
    #[arg(long, value_name = "INDEX/COUNT", value_parser = parse_member)]
    member: Option<StreamMember>,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

fn parse_member(text: &str) -> Result<StreamMember> {
    let (index, count) = text.split_once('/').context("expected INDEX/COUNT, such as 0/4")?;
    Ok(StreamMember { index: index.trim().parse()?, count: count.trim().parse()? })
}

pub fn run(Command::Read(arguments): Command) -> Result<()> {
    let ReadArguments { name, follow, output, connection, .. } = &arguments;
    let mut options = StreamOptions {
        cursor: arguments.cursor.clone(),
        start: if arguments.from_end { StreamStart::End } else { StreamStart::Oldest },
        only_backed_up: arguments.backed_up,
        skips_expired: arguments.skip_expired,
        allows_rewind: arguments.allow_rewind,
        member: arguments.member,
        ..StreamOptions::default()
    };
    connection.run_without_timeout(async |operator| {
        let (mut unavailable_partitions, mut reported_time_us) = (Vec::new(), None);
        loop {
            let read = operator.get_client().read_stream(name, &options);
            let page = connection.apply_timeout(read).await?;
            let is_last = !follow && !page.has_more;
            if is_last || options.cursor.as_ref() != Some(&page.cursor) {
                print_page(&page, output, is_last || (*follow && !page.events.is_empty()))?;
            }
            if let Some(time_us) = page.withheld_unix_time_us
                && (is_last || is_overdue(time_us))
                && reported_time_us.replace(time_us) != Some(time_us)
            {
                eprintln!(
                    "warning: events since {} are withheld until `vatwork backup --continuous` holds them",
                    format_time(time_us)
                );
            }
            let message = describe_unavailable_partitions(&page.unavailable_partitions);
            if is_last {
                ensure!(
                    page.unavailable_partitions.is_empty(),
                    "{message}; continue with the cursor"
                );
                return Ok(());
            }
            if page.unavailable_partitions.iter().any(|id| !unavailable_partitions.contains(id)) {
                eprintln!("warning: {message}");
            }
            (options.cursor, unavailable_partitions) =
                (Some(page.cursor), page.unavailable_partitions);
            if *follow {
                options.wait = FOLLOW_WAIT.min(Duration::from_secs(connection.timeout) / 4);
            }
        }
    })
}

/// `partitions` can include the control group, which has no events.
fn describe_unavailable_partitions(partitions: &[ShardId]) -> String {
    let mut shards = partitions.to_vec();
    shards.retain(|shard| *shard != ShardId::CONTROL);
    let mut causes = Vec::new();
    if !shards.is_empty() {
        causes.push(format!(
            "partitions={} are unavailable, so their events are missing until they return",
            format_list(&shards)
        ));
    }
    if partitions.contains(&ShardId::CONTROL) {
        let cause = "the control group is unavailable, so the events of a new shard may be missing";
        causes.push(cause.to_owned());
    }
    causes.join("; ")
}

fn is_overdue(withheld_unix_time_us: u64) -> bool {
    let time = UNIX_EPOCH + Duration::from_micros(withheld_unix_time_us);
    time.elapsed().is_ok_and(|age| age > MAX_WITHHELD_AGE)
}

fn print_page(page: &StreamPage, output: &OutputOptions, prints_cursor: bool) -> Result<()> {
    if !page.reset_partitions.is_empty() {
        let shards = format_list(&page.reset_partitions);
        eprintln!("warning: the cursor has skipped events or was rewound in partitions={shards}");
    }
    output.print_report(page, |text| {
        for event in &page.events {
            let body = event.to_json_body().map_or_else(|error| error.to_string(), |body| body.to_string());
            let StreamEvent { id, component, incarnation, trace, .. } = event;
            let time = format_time(event.unix_time_us);
            text.add_line(format_args!(
                "{time} id={id} component={component} incarnation={incarnation} trace={trace} {body}"
            ));
        }
    })?;
    if prints_cursor && !output.json {
        eprintln!("cursor: {}", page.cursor);
    }
    Ok(())
}
