//! The storage quota. The model collects no garbage and so does not know a component's usage: it
//! permits a trap wherever one can occur, and bounds what one delivery may add.

use vatwork_abi::{Event, Syscall, SyscallResult, Value};

use super::{Model, messages::Message};
use crate::program::{Execution, Step};

/// The least that a queued message counts for besides its body.
const MIN_ROW_BYTES: usize = 64;
/// The most that a record of the random program, or an event besides its body, counts for.
const MAX_ROW_BYTES: usize = 1024;

impl Model {
    /// The quota traps only a client's call that has run to its end. Any other event waits.
    pub(super) fn may_trap_at_quota(&self, message: &Message, step: Step) -> bool {
        self.quota_bytes.is_some()
            && self.finished_steps.contains(&step.id)
            && message.reply.is_some()
            && !self.components.contains_key(&message.sender)
    }

    /// The messages of a committed delivery cannot exceed the quota plus what the delivery freed.
    pub(super) fn check_quota(&self, execution: &Execution) {
        let (Some(quota_bytes), Some(input)) = (self.quota_bytes, execution.get_input()) else {
            return;
        };
        let get_message_bytes = |arguments: &Value| MIN_ROW_BYTES + arguments.body.len();
        let (mut sent_bytes, mut max_freed_bytes) = (0, MAX_ROW_BYTES + input.body.len());
        for (syscall, result) in &execution.syscalls {
            match syscall {
                Syscall::Send { arguments, .. } if *result != SyscallResult::Stale => {
                    sent_bytes += get_message_bytes(arguments)
                }
                Syscall::WriteObject { .. }
                | Syscall::Revoke { .. }
                | Syscall::PutEntry { .. }
                | Syscall::RemoveEntry { .. }
                | Syscall::CancelTimer { .. } => max_freed_bytes += MAX_ROW_BYTES,
                _ => {}
            }
        }
        assert!(
            sent_bytes <= quota_bytes as usize + max_freed_bytes
                || matches!(execution.event, Event::Start { .. }),
            "execution={} committed sent_bytes={sent_bytes} despite quota_bytes={quota_bytes}",
            execution.id
        );
    }
}
