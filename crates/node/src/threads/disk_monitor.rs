//! Reports the free space of the data directory to the host.

use std::{io, path::PathBuf, thread, time::Duration};

use vatwork_storage::rocks::measure_disk_space;

use crate::threads::event::{Event, EventSender};

const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(250);

/// A file system can block a measurement, so it has its own thread, which ends with the process.
pub(crate) fn start_disk_monitor(data_directory: PathBuf, events: EventSender) -> io::Result<()> {
    let mut reported = measure_disk_space(&data_directory)?;
    events.send(Event::DiskMeasured(reported));
    let report_measurements = move || {
        loop {
            thread::sleep(MEASUREMENT_INTERVAL);
            // An unchanged value is reported too, because the compaction backlog may have changed.
            reported = measure_disk_space(&data_directory).unwrap_or(reported);
            events.send(Event::DiskMeasured(reported));
        }
    };
    thread::Builder::new().name("disk-monitor".to_owned()).spawn(report_measurements).map(drop)
}
