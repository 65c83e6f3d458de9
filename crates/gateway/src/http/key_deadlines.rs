//! The deadlines that keep a late resend in a caller's session from running again.

use std::collections::HashMap;

use parking_lot::Mutex;
use tokio::time::Instant;
use vatwork_api::ClientRequest;
use vatwork_client::{Client, Error, Result};
use vatwork_types::{
    SessionId,
    request::Response,
    session::{SessionOperation, compute_keep_alive_interval},
};

const MAX_SESSION_COUNT: usize = 4096;

/// Each session's newest `key_deadline`, and when to replace it.
#[derive(Default)]
pub(crate) struct KeyDeadlines(Mutex<HashMap<SessionId, (u64, Instant)>>);

impl KeyDeadlines {
    pub(super) async fn get_deadline(&self, client: &Client, session: SessionId) -> Result<u64> {
        let now = Instant::now();
        if let Some(&(key_deadline, refresh_at)) = self.0.lock().get(&session)
            && now < refresh_at
        {
            return Ok(key_deadline);
        }
        let request = ClientRequest::from_operation(session, SessionOperation::KeepAlive);
        match client.send_request(request).await? {
            Response::SessionOpened { idle_timeout_s, key_deadline, .. } => {
                let refresh_at = now + compute_keep_alive_interval(idle_timeout_s);
                let mut deadlines = self.0.lock();
                if deadlines.len() >= MAX_SESSION_COUNT {
                    deadlines.clear();
                }
                deadlines.insert(session, (key_deadline, refresh_at));
                Ok(key_deadline)
            }
            response => Err(Error::from_unexpected_response(response)),
        }
    }
}
