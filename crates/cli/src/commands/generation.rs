//! `vatwork generation`

use anyhow::Result;
use serde_json::json;

use crate::connection::ComponentOptions;

pub fn run(options: ComponentOptions) -> Result<()> {
    options.run_command(async |operator, component| {
        let generation = operator.get_client().get_generation(component).await?;
        let report = json!({"component": component, "generation": generation});
        options
            .output
            .print_summary(&report, format!("component={component} generation={generation}"))
    })
}
