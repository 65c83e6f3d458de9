//! `vatwork call`

use std::time::Duration;

use anyhow::{Result, anyhow};
use serde::Serialize;
use serde_json::json;
use vatwork_abi::{Reason, Rejection};
use vatwork_api::json::{JsonBody, JsonRejection, TranscodeError};
use vatwork_client::{
    Cleanup, Error, Operator, Reference, SessionOptions, generate_single_use_key,
};
use vatwork_types::{
    ComponentId, TraceId,
    session::{Command, DEFAULT_COMMAND_LINE_SESSION, RequestOptions, format_command_line_key},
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

/// The JSON form of a failure. A call that was not sent has no `trace`.
#[derive(Serialize)]
struct FailureReport<E> {
    error: E,
    trace: Option<TraceId>,
}

#[derive(Clone, Copy)]
enum Progress {
    ReadingInput,
    /// Connecting, opening the session and importing the target.
    Preparing,
    Submitted(TraceId),
}

/// A result is always printed as JSON, and with `--json` so is a failure.
pub fn run(mut arguments: Arguments) -> Result<()> {
    if arguments.idempotency_key.is_some() {
        arguments.session.get_or_insert_with(|| DEFAULT_COMMAND_LINE_SESSION.into());
    }
    let mut progress = Progress::ReadingInput;
    let outcome = arguments.perform_call(&mut progress);
    let trace = match progress {
        Progress::Submitted(trace) => Some(trace),
        _ => None,
    };
    let (error, is_outcome_unknown, printed) = match outcome {
        Ok(Ok(result)) => {
            return match arguments.output.print_summary(&result, &result) {
                Err(error) if !crate::is_broken_pipe(&error) => {
                    Err(error.context("the call took effect, but its result could not be printed"))
                }
                printed => printed,
            };
        }
        Ok(Err((rejection, upgraded_component))) => {
            let error = JsonRejection::new(&rejection).with_upgraded_component(upgraded_component);
            let hint = match rejection.reason {
                Reason::NoSuchMethod { .. } | Reason::InvalidArguments { .. } => {
                    "; `vatwork inspect` lists a component's methods and parameters"
                }
                _ => "",
            };
            let message = format!("{error}{hint}");
            let printed = arguments.output.print_report(&FailureReport { error, trace }, |_| ());
            (anyhow!(message), rejection.is_outcome_unknown(), printed)
        }
        Err(cause) => {
            let is_unknown = match progress {
                Progress::ReadingInput => false,
                // The key has not been looked up, so an earlier call with it may have run.
                Progress::Preparing => arguments.idempotency_key.is_some(),
                Progress::Submitted(_) => {
                    cause.downcast_ref().is_none_or(Error::is_outcome_unknown)
                }
            };
            let error = json!({"kind": "no_result", "message": format!("{cause:#}"), "outcome_unknown": is_unknown});
            let printed = arguments.output.print_report(&FailureReport { error, trace }, |_| ());
            (cause, is_unknown, printed)
        }
    };
    let error = match printed {
        Ok(()) => error,
        Err(cause) => anyhow!("{error:#}; the report could not be printed: {cause:#}"),
    };
    Err(if is_outcome_unknown {
        anyhow!("the call may have taken effect: {error:#}")
    } else {
        error
    })
}

/// A result, or a rejection with the component whose upgrade marker it holds.
type CallOutcome = Result<JsonBody, (Rejection, Option<ComponentId>)>;

impl Arguments {
    fn perform_call(&self, progress: &mut Progress) -> Result<CallOutcome> {
        let value = match input::read_call_arguments(&self.arguments) {
            Err(ref error)
                if let Some(error @ TranscodeError::DuplicateKey { .. }) = error.downcast_ref() =>
            {
                let reason = Reason::InvalidArguments { message: error.to_string() };
                return Ok(Err((reason.into(), None)));
            }
            result => result?,
        };
        if self.session.is_none() {
            let mut texts = value.slots.iter().chain([&self.target]);
            texts.try_for_each(|text| input::refuse_local_name(text))?;
        }
        *progress = Progress::Preparing;
        let call = async |operator: &Operator| {
            let target = self.import_target(operator).await?;
            let session = target.get_session();
            let value = operator.resolve_references(session, value).await?;
            let command = self.build_command(&target, session.extract_names(&value)?);
            // Processes that share a session cannot share its sequence numbers.
            let key = self.idempotency_key.clone();
            let key = key.or_else(|| self.session.is_some().then(generate_single_use_key));
            let options = RequestOptions { is_sequential: true, ..RequestOptions::default() };
            let pending = session.submit_raw_command_with(options, key, command);
            *progress = Progress::Submitted(pending.get_trace());
            if self.show_trace {
                eprintln!("trace={}", pending.get_trace());
            }
            let outcome = pending.await?;
            let client = operator.get_client();
            let upgraded_component = client.identify_upgrade(session.get_id(), &outcome).await;
            anyhow::Ok(match outcome {
                Ok(value) => Ok(self.render_result(&value)?),
                Err(rejection) => Err((rejection, upgraded_component)),
            })
        };
        let connection = &self.connection;
        connection.run_without_timeout(async |operator| {
            let result = connection.apply_timeout(call(operator)).await;
            result.map_err(|error| match operator.get_client().get_statistics().last_overload {
                Some(overload) => {
                    anyhow!("{error:#}; the last refusal for overload had {overload}")
                }
                None => error,
            })
        })
    }

    async fn import_target(&self, operator: &Operator) -> Result<Reference> {
        let session = match &self.session {
            Some(name) => {
                let options = SessionOptions {
                    shard: None,
                    key: Some(format_command_line_key(name)),
                    idle_timeout: NAMED_SESSION_IDLE_TIMEOUT,
                    cleanup: Cleanup::Manual,
                    sheds_load: false,
                };
                operator.get_client().join_session(options).await?
            }
            None => {
                let component = resolve_component(operator, &self.target).await?;
                operator
                    .get_pool()
                    .get_session(operator.get_client().find_host(component).await?)
                    .await?
            }
        };
        match self.target.parse() {
            Ok(local_name) => Ok(session.restore_reference(local_name)),
            Err(_) => Ok(session.import_root(&self.target).await?),
        }
    }

    fn build_command(&self, target: &Reference, arguments: vatwork_abi::Value) -> Command {
        let (target, method) = (target.get_name(), self.method.clone());
        match self.one_way {
            true => Command::Send { target, method, arguments },
            false => Command::Call { target, method, arguments, names_promise: false },
        }
    }

    fn render_result(&self, value: &vatwork_abi::Value) -> Result<JsonBody> {
        if self.session.is_none() && !value.slots.is_empty() {
            eprintln!("note: the references in this result are released; --session keeps them");
        }
        Ok(JsonBody::from_value(value)?)
    }
}
