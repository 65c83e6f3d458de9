//! Lets [`Session::close`](crate::Session::close) report messages that were never saved.

use parking_lot::Mutex;

use crate::Error;

/// Counts the errors of a session's unacknowledged messages that the application has not received.
#[derive(Default)]
pub(crate) struct UnreadRefusals(Mutex<(usize, Option<Error>)>);

impl UnreadRefusals {
    /// Keeps the first `error`, unless a later one has an unknown outcome.
    pub fn record_refusal(&self, error: &Error) {
        let (unread_count, reported_error) = &mut *self.0.lock();
        if *unread_count == 0 || error.is_outcome_unknown() {
            *reported_error = Some(error.clone());
        }
        *unread_count += 1;
    }

    pub fn record_read(&self) {
        let (unread_count, reported_error) = &mut *self.0.lock();
        *unread_count -= 1;
        if *unread_count == 0 {
            *reported_error = None;
        }
    }

    pub fn take_error(&self) -> Option<Error> {
        self.0.lock().1.take()
    }
}
