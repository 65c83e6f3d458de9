//! The outputs of the unsealed batch, and when it must be committed.

use std::time::Duration;

use vatwork_types::{MonotonicTime, state_machine::Output};

/// Identifies an output, so that it can be withdrawn while its batch is unsealed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OutputId {
    batch_number: u64,
    index: usize,
}

pub(crate) struct OpenBatch {
    number: u64,
    /// `None` is a withdrawn output.
    outputs: Vec<Option<Output>>,
    /// The batch is to be committed even if it has no outputs.
    is_commit_due: bool,
    commit_deadline: Option<MonotonicTime>,
}

impl OpenBatch {
    pub(super) fn new(now: MonotonicTime) -> Self {
        Self { number: 1, outputs: Vec::new(), is_commit_due: false, commit_deadline: Some(now) }
    }

    pub fn get_number(&self) -> u64 {
        self.number
    }

    pub fn get_next_output_id(&self) -> OutputId {
        OutputId { batch_number: self.number, index: self.outputs.len() }
    }

    pub fn push_output(&mut self, output: Output) {
        self.outputs.push(Some(output));
    }

    /// Does nothing if the batch of `id` is sealed.
    pub fn withdraw_output(&mut self, id: OutputId) {
        if id.batch_number == self.number {
            self.outputs[id.index] = None;
        }
    }

    /// The batch's writes no longer wait to share another commit.
    pub fn request_commit(&mut self) {
        self.is_commit_due = true;
    }

    pub(super) fn has_outputs(&self) -> bool {
        !self.outputs.is_empty()
    }

    pub(super) fn get_deadline(&self) -> Option<MonotonicTime> {
        self.commit_deadline
    }

    pub(super) fn set_deadline(&mut self, deadline: MonotonicTime) {
        self.commit_deadline = Some(deadline);
    }

    pub(super) fn expire_deadline(&mut self, now: MonotonicTime) {
        self.is_commit_due |= self.commit_deadline.take_if(|time| *time <= now).is_some();
    }

    /// Whether writes without an output are due. The first call of a batch starts their `delay`.
    pub(super) fn poll_lazy_commit(&mut self, now: MonotonicTime, delay: Duration) -> bool {
        *self.commit_deadline.get_or_insert(now + delay) <= now || self.is_commit_due
    }

    pub(super) fn cancel_commit(&mut self) {
        (self.is_commit_due, self.commit_deadline) = (false, None);
    }

    /// Opens the next batch, and returns the number and outputs of this one.
    pub(super) fn seal(&mut self) -> (u64, Vec<Output>) {
        self.cancel_commit();
        self.number += 1;
        (self.number - 1, self.outputs.drain(..).flatten().collect())
    }
}
