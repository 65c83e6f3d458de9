//! `vatwork call`

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use vatwork_abi::{LocalName, Outcome, Reason};
use vatwork_api::json::{JsonBody, JsonRejection, TranscodeError};
use vatwork_client::{Cleanup, Operator, Reference, SessionOptions, generate_single_use_key};
use vatwork_types::{
    TraceId,
    session::{Command, RequestOptions},
};

use crate::{
    connection::{ConnectionOptions, resolve_component},
    input,
    output::OutputOptions,
};

const NAMED_SESSION_IDLE_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(clap::Args)]
pub struct Arguments {
    /// A component's name or ID, or with --session a local name such as object:3.17
    target: String,
    /// One of the methods that `vatwork inspect` lists
    method: String,
    /// A JSON object keyed by parameter name, @FILE, or - for standard input
    #[arg(default_value = "{}")]
    arguments: String,
    /// Send a one-way message, and return once it is saved
    #[arg(long)]
    one_way: bool,
    /// Use this named session, which holds the references in results until it is idle for 24 hours
    #[arg(long, value_name = "NAME")]
    session: Option<String>,
    /// Repeating the call with this key returns the first result; implies --session default
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// Print the ID for `vatwork trace` on standard error
    #[arg(long)]
    show_trace: bool,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub fn run(mut arguments: Arguments) -> Result<()> {
    if arguments.idempotency_key.is_some() {
        arguments.session.get_or_insert_with(|| "default".into());
    }
    let value =
        match input::read_call_arguments(&arguments.arguments, arguments.idempotency_key.is_some())
        {
            Err(ref error)
                if let Some(error @ TranscodeError::DuplicateKey { .. }) = error.downcast_ref() =>
            {
                let reason = Reason::InvalidArguments { message: error.to_string() };
                return arguments.print_outcome(None, Err(reason.into()));
            }
            result => result?,
        };
    for text in value.slots.iter().chain([&arguments.target]) {
        ensure!(
            arguments.session.is_some() || text.parse::<LocalName>().is_err(),
            "local name {text} is valid only in the --session that received it"
        );
    }
    arguments.connection.run_command(async |operator| {
        let target = arguments.import_target(operator).await?;
        let session = target.get_session();
        let value = input::resolve_references(operator, session, value).await?;
        let command = arguments.build_command(&target, session.extract_names(&value)?);
        // Processes that share a session cannot share its sequence numbers.
        let key = arguments.idempotency_key.clone();
        let key = key.or_else(|| arguments.session.is_some().then(generate_single_use_key));
        let options = RequestOptions { is_sequential: true, ..RequestOptions::default() };
        let pending = session.submit_raw_command_with(options, key, command);
        if arguments.show_trace {
            eprintln!("trace={}", pending.get_trace());
        }
        arguments.print_outcome(Some(pending.get_trace()), pending.await?)
    })
}

impl Arguments {
    async fn import_target(&self, operator: &Operator) -> Result<Reference> {
        let session = match &self.session {
            Some(name) => {
                let options = SessionOptions {
                    shard: None,
                    key: Some(format!("cli {name}")),
                    idle_timeout: NAMED_SESSION_IDLE_TIMEOUT,
                    cleanup: Cleanup::Manual,
                    sheds_load: false,
                };
                operator.get_client().join_session(options).await?
            }
            None => {
                let component = resolve_component(operator, &self.target).await?;
                operator.get_pool().get_session(component.shard).await?
            }
        };
        match self.target.parse() {
            Ok(local_name) => Ok(session.restore_reference(local_name)),
            Err(_) => input::import_root(&session, &self.target).await,
        }
    }

    fn build_command(&self, target: &Reference, arguments: vatwork_abi::Value) -> Command {
        let (target, method) = (target.get_name(), self.method.clone());
        match self.one_way {
            true => Command::Send { target, method, arguments },
            false => Command::Call { target, method, arguments, names_promise: false },
        }
    }

    /// A result is always JSON. `--json` also prints a rejection as JSON. A call that was not sent has
    /// no `trace`.
    fn print_outcome(&self, trace: Option<TraceId>, outcome: Outcome) -> Result<()> {
        #[derive(Serialize)]
        struct RejectionReport<'a> {
            error: JsonRejection<'a, LocalName>,
            trace: Option<TraceId>,
        }
        let value = match &outcome {
            Ok(value) => value,
            Err(rejection) => {
                let report = RejectionReport { error: JsonRejection::new(rejection), trace };
                self.output.print_report(&report, |_| ())?;
                let hint = match rejection.reason {
                    Reason::NoSuchMethod { .. } | Reason::InvalidArguments { .. } => {
                        "; `vatwork inspect` lists a component's methods and parameters"
                    }
                    _ => "",
                };
                bail!("{}{hint}", report.error);
            }
        };
        if self.session.is_none() && !value.slots.is_empty() {
            eprintln!("note: the references in this result are released; --session keeps them");
        }
        let result = JsonBody::from_value(value)?;
        self.output.print_summary(&result, &result)
    }
}
