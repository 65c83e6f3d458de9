//! Progress output on standard error, and the markers of a run.

use std::{sync::Arc, time::Duration};

use indicatif::{ProgressBar, ProgressFinish};
use parking_lot::Mutex;

use crate::workload::clock::Clock;

/// A named instant, such as the request to upgrade the hub.
#[derive(Clone, Debug)]
pub(crate) struct Marker {
    pub time_us: u64,
    pub label: String,
    /// Whether the report gives recovery times from this instant.
    pub is_fault: bool,
}

#[derive(Clone)]
pub(crate) struct Progress {
    clock: Clock,
    /// Hidden unless standard error is a terminal.
    spinner: ProgressBar,
    markers: Arc<Mutex<Vec<Marker>>>,
}

impl Progress {
    pub fn new(clock: Clock) -> Self {
        let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
        spinner.enable_steady_tick(Duration::from_millis(120));
        Self { clock, spinner, markers: Arc::default() }
    }

    pub fn print_line(&self, message: &str) {
        let seconds = self.clock.get_time_us() as f64 / 1e6;
        self.spinner.suspend(|| eprintln!("{seconds:6.1} s  {message}"));
    }

    /// Replaces the text beside the spinner.
    pub fn set_status(&self, status: String) {
        self.spinner.set_message(status);
    }

    pub fn add_marker(&self, label: &str, is_fault: bool) -> u64 {
        self.print_line(label);
        let time_us = self.clock.get_time_us();
        self.markers.lock().push(Marker { time_us, label: label.to_owned(), is_fault });
        time_us
    }

    /// Removes the spinner and returns the markers, oldest first.
    pub fn finish(&self) -> Vec<Marker> {
        self.spinner.finish_and_clear();
        self.markers.lock().clone()
    }
}
