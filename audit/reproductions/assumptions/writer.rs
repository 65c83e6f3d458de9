//! Rewrites its root record at a fixed interval, which appends that record to its shard's log each time.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Writer {
    write_count: u64,
    padding: String,
}

#[object]
impl Writer {
    pub fn start_writing(&mut self, record_bytes: u64, interval_us: u64) {
        self.padding = "x".repeat(record_bytes as usize);
        self.write_record(interval_us);
    }

    #[timer]
    fn write_record(&mut self, interval_us: u64) {
        self.write_count += 1;
        set_unordered_timer(
            Duration::from_micros(interval_us),
            Self::handlers().write_record(interval_us),
        );
    }

    pub fn get_write_count(&self) -> u64 {
        self.write_count
    }
}

component!(Writer);
