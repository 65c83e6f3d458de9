//! Hands log records to one thread, so that an output that accepts no writes blocks no other.

use std::{
    io::Write,
    mem,
    sync::{Condvar, Mutex, MutexGuard},
    time::Duration,
};

/// Records beyond this are dropped and counted.
const MAX_QUEUED_BYTES: usize = 4 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct LogQueue {
    state: Mutex<QueueState>,
    change: Condvar,
}

#[derive(Default)]
struct QueueState {
    records: Vec<Vec<u8>>,
    queued_bytes: usize,
    accepted_count: u64,
    written_count: u64,
    dropped_count: u64,
    /// A flush has timed out, and the output has yet to accept the records that it awaited.
    is_stalled: bool,
}

impl LogQueue {
    pub fn push_record(&self, record: &[u8]) {
        let mut state = self.lock_state();
        if state.queued_bytes >= MAX_QUEUED_BYTES {
            state.dropped_count += 1;
            return;
        }
        state.queued_bytes += record.len();
        state.accepted_count += 1;
        state.records.push(record.to_vec());
        self.change.notify_all();
    }

    /// Waits until the records so far are written, unless the output is stalled.
    pub fn flush_records(&self) {
        let state = self.lock_state();
        let count = state.accepted_count;
        let is_pending = |state: &mut QueueState| !state.is_stalled && state.written_count < count;
        let wait = self.change.wait_timeout_while(state, FLUSH_TIMEOUT, is_pending);
        let (mut state, result) = wait.expect("no holder of the lock panics");
        state.is_stalled |= result.timed_out();
    }

    /// Waits for records and writes them. Returns how many were dropped since the previous call.
    pub fn write_records(&self, output: &mut impl Write) -> u64 {
        let wait = self.change.wait_while(self.lock_state(), |state| state.records.is_empty());
        let records = {
            let mut state = wait.expect("no holder of the lock panics");
            state.queued_bytes = 0;
            mem::take(&mut state.records)
        };
        for record in &records {
            // There is nowhere to report a failure, such as a full disk.
            let _ = output.write_all(record);
        }
        let mut state = self.lock_state();
        state.written_count += records.len() as u64;
        state.is_stalled &= !state.records.is_empty();
        self.change.notify_all();
        mem::take(&mut state.dropped_count)
    }

    fn lock_state(&self) -> MutexGuard<'_, QueueState> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_output_drops_the_excess_and_blocks_no_flush() {
        let (queue, record) = (LogQueue::default(), vec![b'x'; MAX_QUEUED_BYTES / 4]);
        for _ in 0..1000 {
            queue.push_record(&record);
            queue.flush_records();
        }
        let mut output = Vec::new();
        assert_eq!(queue.write_records(&mut output), 996);
        assert_eq!(output.len(), MAX_QUEUED_BYTES);
        assert!(!queue.lock_state().is_stalled);
    }
}
