//! Operations that were refused for overload and wait to be started again.

use std::{collections::BTreeMap, time::Duration};

use crate::workload::Random;

const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Operation {
    /// Its latency runs from here, through every refusal.
    pub due_us: u64,
    /// The state from which the worker draws the operation, so that a retry repeats it.
    pub random: Random,
    pub refusal_count: u32,
}

#[derive(Default)]
pub(crate) struct RetryQueue {
    /// By retry time and serial number.
    operations: BTreeMap<(u64, u64), Operation>,
    pushed_count: u64,
}

impl RetryQueue {
    pub fn len(&self) -> usize {
        self.operations.len()
    }

    /// The delay starts at `retry_hint`, and doubles with each refusal of the operation.
    pub fn push_operation(&mut self, now_us: u64, retry_hint: Duration, mut operation: Operation) {
        let delay = (retry_hint * (1 << operation.refusal_count.min(16))).min(MAX_RETRY_DELAY);
        operation.refusal_count += 1;
        self.pushed_count += 1;
        self.operations.insert((now_us + delay.as_micros() as u64, self.pushed_count), operation);
    }

    /// `u64::MAX` if the queue is empty.
    pub fn get_next_time_us(&self) -> u64 {
        self.operations.first_key_value().map_or(u64::MAX, |((time_us, _), _)| *time_us)
    }

    pub fn pop_due_operation(&mut self, now_us: u64) -> Option<Operation> {
        let entry = self.operations.first_entry()?;
        (entry.key().0 <= now_us).then(|| entry.remove())
    }
}
