//! Structured log records on standard error.

use std::{
    backtrace::Backtrace,
    io::{self, IsTerminal, Write},
    sync::LazyLock,
    thread,
};

use tracing::{Level, Metadata};
use tracing_subscriber::{
    Layer, filter::Targets, fmt::MakeWriter, layer::SubscriberExt, util::SubscriberInitExt,
};

use super::log_queue::LogQueue;
use crate::{LogFormat, LogLevel};

static LOG_QUEUE: LazyLock<LogQueue> = LazyLock::new(LogQueue::default);

#[derive(Clone, Copy)]
struct RecordWriter {
    /// An error can be the last record before the process ends.
    is_error: bool,
}

impl MakeWriter<'_> for RecordWriter {
    type Writer = Self;

    fn make_writer(&self) -> Self {
        *self
    }

    fn make_writer_for(&self, metadata: &Metadata<'_>) -> Self {
        Self { is_error: *metadata.level() == Level::ERROR }
    }
}

impl Write for RecordWriter {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        LOG_QUEUE.push_record(record);
        if self.is_error {
            flush_log();
        }
        Ok(record.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Call it before the process ends or is replaced. It waits for a limited time.
pub(crate) fn flush_log() {
    LOG_QUEUE.flush_records();
}

fn run_log_writer() {
    loop {
        if let dropped_count @ 1.. = LOG_QUEUE.write_records(&mut io::stderr()) {
            tracing::warn!(dropped_count, "standard error was too slow for some log records");
        }
    }
}

/// Installs the process's logger, and makes a panic on any thread abort the process.
pub(crate) fn install_logger(level: LogLevel, format: LogFormat) {
    let level = match level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
        LogLevel::Trace => Level::TRACE,
    };
    let filter = Targets::new().with_target("vatwork", level).with_default(level.min(Level::WARN));
    let writer_thread = thread::Builder::new().name("log".into()).spawn(run_log_writer);
    writer_thread.expect("cannot start the thread that writes log records");
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(RecordWriter { is_error: false })
        .log_internal_errors(false);
    let layer = match format {
        LogFormat::Text => layer.with_ansi(io::stderr().is_terminal()).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(layer).with(filter).init();
    std::panic::set_hook(Box::new(|panic| {
        tracing::error!(%panic, backtrace = %Backtrace::capture(), "stopping after a panic");
        std::process::abort();
    }));
}
