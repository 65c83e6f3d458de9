//! The task that keeps one session alive, frees what the application has dropped, and closes it.
//!
//! A release can race with the arrival of the same name in a result or an import. The kernel keeps
//! a name that occurs in a stored result, so it is enough that no discard and no import overlaps
//! a release: rounds run one at a time, and a release excludes imports.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use tokio::{sync::oneshot, time::timeout};
use vatwork_abi::limits::MAX_SLOT_COUNT;
use vatwork_types::{ProcessId, SessionId, session::SessionOperation};

use crate::{
    Cleanup, Client, Result, Session,
    dispatch::Timing,
    name_table::{Garbage, NameTable},
    session::SessionState,
};

/// How long less than a batch of garbage waits for a round of cleanup.
const CLEANUP_DELAY: Duration = Duration::from_secs(2);
/// Bounds how long a dropped session keeps its client's connections open.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct Maintenance {
    pub client: Client,
    pub id: SessionId,
    pub process: ProcessId,
    pub session: Weak<SessionState>,
    pub names: Arc<NameTable>,
    pub cleanup: Cleanup,
    pub keep_alive_interval: Duration,
}

impl Maintenance {
    /// `drop_signal` completes when the session's last handle is dropped.
    pub async fn run(self, drop_signal: oneshot::Receiver<()>) {
        tokio::select! {
            Err(error) = self.maintain_session() => {
                tracing::debug!(session = %self.id, %error, "session maintenance stopped");
            }
            _ = drop_signal => if self.cleanup == Cleanup::Automatic {
                let close = self.perform_operation(SessionOperation::Close, Timing::AfterAcks);
                // On failure, the session expires after its idle timeout.
                let _ = timeout(CLOSE_TIMEOUT, close).await;
            }
        }
    }

    async fn maintain_session(&self) -> Result<()> {
        loop {
            let garbage_signal = self.names.garbage_signal.notified();
            if timeout(self.keep_alive_interval, garbage_signal).await.is_ok() {
                let delay = CLEANUP_DELAY.min(self.keep_alive_interval);
                let _ = timeout(delay, self.names.batch_signal.notified()).await;
                let garbage = self.names.take_garbage();
                if self.cleanup == Cleanup::Automatic && self.free_garbage(garbage).await? {
                    continue;
                }
            }
            self.perform_operation(SessionOperation::KeepAlive, self.get_piggyback_timing())
                .await?;
        }
    }

    /// Returns whether anything was sent.
    async fn free_garbage(&self, Garbage { result_ranges, mut names }: Garbage) -> Result<bool> {
        for ranges in result_ranges.chunks(MAX_SLOT_COUNT) {
            let discard = SessionOperation::DiscardResults(ranges.to_vec());
            self.perform_operation(discard, self.get_piggyback_timing()).await?;
        }
        self.names.retain_unused_names(&mut names);
        if !names.is_empty()
            && let Some(session) = self.session.upgrade().map(Session)
        {
            let _import_exclusion = session.0.release_lock.write().await;
            self.names.retain_unused_names(&mut names);
            for names in names.chunks(MAX_SLOT_COUNT) {
                session.submit_release(names.to_vec()).await?;
            }
        }
        Ok(!result_ranges.is_empty() || !names.is_empty())
    }

    /// Sharing a frame with a command saves a packet and a commit.
    fn get_piggyback_timing(&self) -> Timing {
        Timing::WithNextRequest { max_delay: Duration::from_secs(1).min(self.keep_alive_interval) }
    }

    async fn perform_operation(&self, operation: SessionOperation, timing: Timing) -> Result<()> {
        self.client.perform_operation(self.id, self.process, operation, timing).await.map(drop)
    }
}
