//! `vatwork cluster certificates`

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use vatwork_launcher::ClusterDirectory;
use vatwork_types::NodeId;

pub const REVOCATION_STEPS: &str = "The new ca.pem and client.toml refuse that node. Give ca.pem to \
    every client, and copy it to each node's machine before its next start.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give every node a new key and a certificate from the newest authority
    Renew {
        /// Days until the certificates expire [default: never]
        #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..=36_500))]
        days: Option<u64>,
        #[command(flatten)]
        directory: DirectoryOption,
    },
    /// Create a certificate authority, and trust it beside the current ones
    AddAuthority(DirectoryOption),
    /// Trust only the newest authority, which revokes every certificate of the others
    RemoveOldAuthorities(DirectoryOption),
    /// Reissue ca.pem so that it refuses the certificate of a removed node
    Revoke {
        #[command(flatten)]
        directory: DirectoryOption,
        /// The removed node's ID
        node: u32,
    },
}

#[derive(clap::Args)]
pub struct DirectoryOption {
    /// The directory that `cluster init` or `cluster up` wrote
    #[arg(value_name = "DIRECTORY")]
    path: PathBuf,
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Renew { days, directory } => {
            let validity = days.map(|day_count| Duration::from_hours(24 * day_count));
            ClusterDirectory::new(directory.path).renew_certificates(validity)?;
            print_node_steps("node.pem and node-key.pem");
        }
        Command::AddAuthority(directory) => {
            ClusterDirectory::new(directory.path).add_authority()?;
            print_node_steps("ca.pem");
            println!("Give every client the new ca.pem too, and only then run `renew`.");
        }
        Command::RemoveOldAuthorities(directory) => {
            ClusterDirectory::new(directory.path).remove_old_authorities()?;
            print_node_steps("ca.pem");
            println!("Give every client the new ca.pem too.");
        }
        Command::Revoke { directory, node } => {
            ClusterDirectory::new(directory.path).revoke_node(NodeId(node))?;
            println!("{REVOCATION_STEPS}");
        }
    }
    Ok(())
}

fn print_node_steps(file_names: &str) {
    println!("Copy each node's new {file_names} to its machine, and restart the nodes in turn.");
}
