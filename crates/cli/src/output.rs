//! Reports on standard output. Text from components never reaches a terminal unescaped.

use std::{
    fmt::Display,
    io::{self, Write},
};

use anyhow::Result;
use serde::Serialize;
use tabwriter::TabWriter;
pub use vatwork_backup::format_time;

#[derive(clap::Args)]
pub struct OutputOptions {
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

impl OutputOptions {
    /// Prints `report` as one line of JSON, or else what `describe` writes.
    pub fn print_report(
        &self,
        report: &impl Serialize,
        describe: impl FnOnce(&mut Text),
    ) -> Result<()> {
        let mut text = Text::default();
        match self.json {
            true => text.add_line(serde_json::to_string(report)?),
            false => describe(&mut text),
        }
        text.print()
    }

    /// Like [`Self::print_report`], for a description of one line.
    pub fn print_summary(&self, report: &impl Serialize, summary: impl Display) -> Result<()> {
        self.print_report(report, |text| text.add_line(summary))
    }
}

/// Lines, and rows whose columns are aligned with those of adjacent rows.
#[derive(Default)]
pub struct Text(String);

impl Text {
    pub fn add_line(&mut self, line: impl Display) {
        self.add_row(&[&line]);
    }

    pub fn add_row(&mut self, cells: &[&dyn Display]) {
        let cells: Vec<_> = cells.iter().map(|cell| escape_controls(&cell.to_string())).collect();
        self.0.push_str(cells.join("\t").trim_end());
        self.0.push('\n');
    }

    /// Starts a table, apart from what precedes it.
    pub fn add_header(&mut self, columns: &[&str]) {
        if !self.0.is_empty() {
            self.0.push('\n');
        }
        self.0.push_str(&columns.join("\t"));
        self.0.push('\n');
    }

    /// Uses one write, so that a reader which exits after the first line causes no error, unless the
    /// text exceeds the pipe's capacity.
    fn print(self) -> Result<()> {
        let (mut aligned_text, mut stdout) = (Vec::new(), io::stdout().lock());
        let mut writer = TabWriter::new(&mut aligned_text);
        writer.write_all(self.0.as_bytes())?;
        writer.flush()?;
        stdout.write_all(&aligned_text)?;
        Ok(stdout.flush()?)
    }
}

/// Writes each control character as `\uXXXX`, which also keeps a line of JSON valid.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character.is_control() {
            true => escaped.push_str(&format!("\\u{:04x}", u32::from(character))),
            false => escaped.push(character),
        }
    }
    escaped
}

pub fn format_list(elements: impl IntoIterator<Item = impl Display>) -> String {
    elements.into_iter().map(|element| element.to_string()).collect::<Vec<_>>().join(", ")
}
