//! `vatwork tag`

use anyhow::Result;
use serde_json::json;
use vatwork_abi::ModuleHash;

use crate::{connection::ConnectionOptions, input::ModuleSource, output::OutputOptions};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make later spawns and deployments with a tag get a module; existing components are unchanged
    Set {
        #[command(flatten)]
        options: TagOptions,
        /// A .wasm file, an uploaded module's hash, or tag:NAME
        module: String,
    },
    /// Delete a tag; later spawns with it are refused
    Delete(TagOptions),
    /// List the tags and their modules
    List {
        #[command(flatten)]
        output: OutputOptions,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
}

#[derive(clap::Args)]
pub struct TagOptions {
    /// Up to 28 characters from a-z, 0-9, '.', '_' and '-'
    tag: String,
    #[command(flatten)]
    output: OutputOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Set { options: TagOptions { tag, output, connection }, module } => {
            let (handle, source) = (ModuleHash::from_tag(&tag)?, ModuleSource::read(&module)?);
            connection.run_command(async |operator| {
                let module = source.store_module(operator).await?;
                operator.set_module_tag(&tag, Some(module)).await?;
                let report = json!({"tag": tag, "module": module, "handle": handle});
                output.print_summary(&report, format_args!("Tag {tag} names module {module:.12}"))
            })
        }
        Command::Delete(TagOptions { tag, output, connection }) => {
            connection.run_command(async |operator| {
                operator.set_module_tag(&tag, None).await?;
                output.print_summary(&json!({"tag": tag}), format_args!("Deleted tag {tag}"))
            })
        }
        Command::List { output, connection } => connection.run_command(async |operator| {
            let tags = operator.list_module_tags().await?;
            output.print_report(&tags, |text| {
                text.add_header(&["TAG", "MODULE"]);
                tags.iter().for_each(|(tag, module)| text.add_row(&[tag, module]));
            })
        }),
    }
}
