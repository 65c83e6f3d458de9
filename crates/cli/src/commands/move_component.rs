//! `vatwork move`

use anyhow::{Result, anyhow};
use serde::Serialize;
use vatwork_client::{ComponentId, Error, MoveArguments, MoveReport, ServiceError};

use crate::connection::{ComponentOptions, ConnectionOptions, resolve_component};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    component: ComponentOptions,
    /// The destination
    #[arg(long)]
    shard: u32,
    /// Refuse the move if it would stop the component for longer than this
    #[arg(long, value_name = "DURATION", default_value = "250ms")]
    max_pause: humantime::Duration,
    /// Let automatic placement move the component again; also for its current shard
    #[arg(long)]
    no_pin: bool,
}

#[derive(Serialize)]
struct Report {
    component: ComponentId,
    #[serde(flatten)]
    report: MoveReport,
}

pub fn run(Arguments { component: target, shard, max_pause, no_pin }: Arguments) -> Result<()> {
    let max_pause_ms = Some(max_pause.as_millis().try_into().unwrap_or(u64::MAX));
    let ComponentOptions { name, output, connection } = target;
    let connection = ConnectionOptions {
        timeout: connection.timeout.saturating_add(max_pause.as_secs()),
        ..connection
    };
    connection.run_command(async |operator| {
        let component = resolve_component(operator, &name).await?;
        let arguments = MoveArguments { shard, max_pause_ms, pin: !no_pin };
        let report = operator.move_component(component, arguments).await.map_err(|error| explain_refusal(&name, error))?;
        let MoveReport { previous_shard, pause_us, .. } = report;
        let summary = match previous_shard == shard {
            true => format!("{name} is already in shard {shard}"),
            false => format!("Moved {name} from shard {previous_shard} to shard {shard}, with a pause of {:.1} ms", pause_us as f64 / 1e3),
        };
        output.print_summary(&Report { component, report }, summary)
    })
}

fn explain_refusal(name: &str, error: Error) -> anyhow::Error {
    let advice = match error {
        Error::Service(ServiceError::PauseTooLong { estimated_ms, .. }) => {
            // The component can grow until the next attempt.
            format!("; to accept that, pass --max-pause {}ms", estimated_ms.saturating_mul(2))
        }
        Error::Service(ServiceError::UnknownShard { .. }) => {
            "; `vatwork cluster status` lists the shards".to_owned()
        }
        Error::Service(ServiceError::MoveAborted { .. }) => {
            "; it runs as before, and the command can be repeated".to_owned()
        }
        Error::Service(_) => String::new(),
        error => return error.into(),
    };
    anyhow!("{name} was not moved: {error}{advice}")
}
