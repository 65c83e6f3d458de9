//! A node of the format version after this build's, for the tests of binary upgrades.
//!
//! In that version nearly every row and every peer message has another encoding, which the current
//! build cannot decode, and which stops this one if it is applied twice or not at all.

#[path = "../../src/commands/node.rs"]
#[expect(dead_code, reason = "`run` starts the current build")]
mod node;

use clap::Parser;
use vatwork_node::BuildFormats;
use vatwork_types::format::{Conversion, FormatVersion, GroupFormat, ReversibleConversion};

const NEXT_VERSION: FormatVersion = FormatVersion(FormatVersion::CURRENT.0 + 1);
const SCRAMBLING: ReversibleConversion = ReversibleConversion {
    version: NEXT_VERSION,
    upgrade: scramble_bytes,
    downgrade: restore_bytes,
};
/// Those before hold the version and the modules, which followers read too.
const FIRST_CONVERTED_SHARD_TABLE: u8 = 3;

#[derive(Parser)]
enum CommandLine {
    #[command(subcommand)]
    Node(node::Command),
}

fn compute_checksum(bytes: &[u8]) -> [u8; 4] {
    let sum = bytes.iter().fold(1_u32, |sum, &byte| sum.wrapping_mul(31).wrapping_add(byte.into()));
    sum.to_le_bytes()
}

fn scramble_bytes(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().rev().map(|byte| !byte).chain(compute_checksum(bytes)).collect()
}

fn restore_bytes(bytes: &[u8]) -> Vec<u8> {
    let (scrambled, checksum) = bytes.split_last_chunk().expect("the bytes have the older version");
    let restored = Vec::from_iter(scrambled.iter().rev().map(|byte| !byte));
    assert_eq!(compute_checksum(&restored), *checksum, "the bytes have the older version");
    restored
}

fn scramble_tables(format: GroupFormat, tables: impl Iterator<Item = u8>) -> GroupFormat {
    let added = tables.map(|table| Conversion::from_reversible(table, SCRAMBLING));
    let conversions = Vec::from_iter(format.conversions.iter().copied().chain(added)).leak();
    GroupFormat { conversions, ..format }
}

/// A copy in a data directory has no version in common with the current build.
fn is_incompatible() -> bool {
    std::env::current_exe().unwrap().with_file_name("store").exists()
}

fn main() -> anyhow::Result<()> {
    let current = BuildFormats::CURRENT;
    let control_tables = (b'a'..=b'z').filter(|&table| [table] != current.control_rows.version_key);
    let formats = BuildFormats {
        oldest_version: if is_incompatible() { NEXT_VERSION } else { current.oldest_version },
        newest_version: NEXT_VERSION,
        shard_rows: scramble_tables(current.shard_rows, FIRST_CONVERTED_SHARD_TABLE..64),
        control_rows: scramble_tables(current.control_rows, control_tables),
        peer_messages: [current.peer_messages, &[SCRAMBLING]].concat().leak(),
        ..current
    };
    let CommandLine::Node(command) = CommandLine::parse();
    node::run_with_formats(command, formats)
}
