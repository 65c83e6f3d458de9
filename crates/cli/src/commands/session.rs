//! `vatwork session`

use anyhow::Result;
use serde_json::json;
use vatwork_types::{SessionId, ShardId, TokenId};

use crate::{connection::ConnectionOptions, output::OutputOptions};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the sessions of all tokens, with what they store
    List(ListArguments),
    /// End a session. Its saved messages are still delivered
    Close(CloseArguments),
}

#[derive(clap::Args)]
pub struct ListArguments {
    /// Only the sessions that this token was the last to use
    #[arg(long, value_name = "ID")]
    token: Option<u64>,
    /// Only the sessions in this shard
    #[arg(long)]
    shard: Option<u32>,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Args)]
pub struct CloseArguments {
    /// The ID that `session list` shows
    session: SessionId,
    /// Also free the results of its idempotency keys, so that a repeated call gets a conflict
    #[arg(long)]
    discard_keys: bool,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::List(arguments) => list_sessions(arguments),
        Command::Close(arguments) => close_session(arguments),
    }
}

fn list_sessions(ListArguments { token, shard, output, connection }: ListArguments) -> Result<()> {
    connection.run_command(async |operator| {
        let mut sessions = match shard {
            Some(shard) => operator.list_shard_sessions(ShardId(shard)).await?,
            None => operator.list_sessions().await?,
        };
        sessions.retain(|summary| token.is_none_or(|token| summary.token == TokenId(token)));
        let tokens = operator.get_cluster_map().await?.tokens;
        output.print_report(&sessions, |text| {
            text.add_header(&[
                "ID",
                "STATUS",
                "TOKEN",
                "LABEL",
                "IDLE",
                "TIMEOUT",
                "RESULTS",
                "REFERENCES",
                "BYTES",
                "KEY",
            ]);
            for summary in &sessions {
                text.add_row(&[
                    &summary.session,
                    &if summary.has_ended { "ended" } else { "open" },
                    &summary.token,
                    &tokens.get(&summary.token).map_or("-", |record| &record.label),
                    &format_args!("{} s", summary.idle_s),
                    &format_args!("{} s", summary.idle_timeout_s),
                    &summary.result_count,
                    &summary.reference_count,
                    &summary.byte_count,
                    &summary.key,
                ]);
            }
        })
    })
}

fn close_session(
    CloseArguments { session, discard_keys, output, connection }: CloseArguments,
) -> Result<()> {
    connection.run_command(async |operator| {
        operator.close_session(session, discard_keys).await?;
        output.print_summary(&json!({"session": session}), format_args!("Closed session {session}"))
    })
}
