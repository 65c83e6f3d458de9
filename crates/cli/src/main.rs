//! The `vatwork` command.

mod commands;
mod connection;
mod input;
mod output;
mod runtime;

use std::{io, process::ExitCode};

use clap::Parser;
use vatwork_client::Error;

#[global_allocator]
static ALLOCATOR: vatwork_allocator::Jemalloc = vatwork_allocator::Jemalloc;

/// Runs WebAssembly components on a replicated cluster and upgrades them in place.
#[derive(Parser)]
#[command(name = "vatwork", version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    match commands::run(CommandLine::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        // Exit as SIGPIPE would: the reader, such as `head`, has closed standard output.
        Err(error) if is_broken_pipe(&error) => ExitCode::from(141),
        Err(error) => {
            let message = format!("error: {:#}", note_unknown_outcome(error));
            // The prefix keeps a component's text from passing for a line of this program.
            let lines: Vec<_> = message.lines().map(output::escape_controls).collect();
            eprintln!("{}", lines.join("\n  | "));
            ExitCode::FAILURE
        }
    }
}

/// Adds a note if the cluster's answer leaves the outcome of a request unknown.
fn note_unknown_outcome(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(cause @ (Error::Rejected(_) | Error::Refused(_))) if cause.is_outcome_unknown() => {
            error.context("the request may have taken effect")
        }
        _ => error,
    }
}

/// Every other I/O error has context, so a bare one comes from standard output.
fn is_broken_pipe(error: &anyhow::Error) -> bool {
    let bare_error = error.chain().next().and_then(|error| error.downcast_ref::<io::Error>());
    bare_error.is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}
