//! The task that keeps one session alive, frees what the application has dropped, and closes it.
//!
//! A release can race with the arrival of the same name in a result or an import. The kernel keeps
//! a name that occurs in a numbered result, that a keyed result has returned, or that was imported
//! while it was held. It is thus enough that no discard overlaps a release: rounds run one at a time.
//! An import whose name is released before the application receives it is repeated.

use std::{
    convert::Infallible,
    mem,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until, timeout},
};
use vatwork_abi::{LocalName, limits::MAX_SLOT_COUNT};
use vatwork_api::ClientRequest;
use vatwork_types::{
    ProcessId, SessionId,
    session::{CommandId, RequestOptions, SessionOperation},
};

use crate::{
    Cleanup, Client, Result, Session,
    dispatch::Timing,
    generate_trace,
    name_table::{Garbage, NameTable},
    pending::decode_done,
    session::{OpenedSession, SessionState},
};

/// How long less than a batch of garbage waits for a round of cleanup.
const CLEANUP_DELAY: Duration = Duration::from_secs(2);
/// Bounds the cleanup of a dropped session, which otherwise expires after its idle timeout.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct Maintenance {
    pub client: Client,
    pub id: SessionId,
    pub process: ProcessId,
    pub session: Weak<SessionState>,
    pub names: Arc<NameTable>,
    pub cleanup: Cleanup,
    /// Other processes, now or later, may use the session's idempotency keys and imports.
    pub has_key: bool,
    pub first_sequence: u64,
    pub keep_alive_interval: Duration,
}

impl Maintenance {
    /// `drop_signal` yields the next sequence number when the session's last handle is dropped.
    pub async fn run(self, drop_signal: oneshot::Receiver<u64>) {
        let mut unreleased_names = Vec::new();
        // A round of cleanup can wait for a busy target, so keep-alives must not wait for it.
        let maintenance = async {
            tokio::try_join!(self.keep_alive(), self.collect_garbage(&mut unreleased_names))
        };
        tokio::select! {
            Err(error) = maintenance => {
                tracing::debug!(session = %self.id, %error, "session maintenance stopped");
            }
            Ok(next_sequence) = drop_signal => if self.cleanup == Cleanup::Automatic {
                let cleanup = self.free_session(next_sequence, unreleased_names);
                let _ = timeout(CLOSE_TIMEOUT, cleanup).await;
            }
        }
    }

    /// The interval starts at the request, so a late response is followed by a fresh `key_deadline`.
    async fn keep_alive(&self) -> Result<Infallible> {
        let mut request_time = Instant::now();
        loop {
            sleep_until(request_time + self.keep_alive_interval).await;
            request_time = Instant::now();
            let request = ClientRequest::from_operation(self.id, SessionOperation::KeepAlive);
            let response =
                self.client.perform_request(request, self.get_piggyback_timing()).await?;
            let opened = OpenedSession::from_response(response, self.process)?;
            if let Some(session) = self.session.upgrade() {
                session.key_deadline.fetch_max(opened.key_deadline, Relaxed);
            }
        }
    }

    /// If this is cancelled, `unreleased_names` has the candidates of the unfinished round.
    async fn collect_garbage(&self, unreleased_names: &mut Vec<LocalName>) -> Result<Infallible> {
        loop {
            self.names.garbage_signal.notified().await;
            let delay = CLEANUP_DELAY.min(self.keep_alive_interval);
            let _ = timeout(delay, self.names.batch_signal.notified()).await;
            let Garbage { result_ranges, names } = self.names.take_garbage();
            if self.cleanup == Cleanup::Manual {
                continue;
            }
            unreleased_names.extend(names);
            for ranges in result_ranges.chunks(MAX_SLOT_COUNT) {
                let discard = SessionOperation::DiscardResults(ranges.to_vec());
                self.perform_operation(discard, self.get_piggyback_timing()).await?;
            }
            self.release_names(unreleased_names).await?;
        }
    }

    /// Empties `names`, unless the session's last handle has been dropped.
    async fn release_names(&self, names: &mut Vec<LocalName>) -> Result<()> {
        self.names.retain_unused_names(names);
        if !names.is_empty()
            && let Some(session) = self.session.upgrade().map(Session)
        {
            for (options, command) in self.names.create_releases(mem::take(names)) {
                session.enqueue_command(options, None, Ok(command), decode_done).await?;
            }
        }
        self.names.finish_releases();
        Ok(())
    }

    /// Closes the session. If it has a key, this frees only what the numbered commands left.
    async fn free_session(&self, mut next_sequence: u64, mut names: Vec<LocalName>) -> Result<()> {
        if !self.has_key {
            return self.perform_operation(SessionOperation::Close, Timing::AfterAcks).await;
        }
        let discard_results = |sequences| {
            let discard = SessionOperation::DiscardResults(vec![sequences]);
            self.perform_operation(discard, Timing::AfterAcks)
        };
        if next_sequence > self.first_sequence {
            discard_results(self.first_sequence..next_sequence).await?;
        }
        names.extend(self.names.take_garbage().names);
        self.names.retain_unused_names(&mut names);
        for (options, command) in self.names.create_releases(names) {
            let (id, trace) = (CommandId::Sequence(next_sequence), generate_trace());
            let options = RequestOptions { process: self.process, ..options };
            let release = SessionOperation::Submit { id, trace, command };
            self.client
                .send_request(ClientRequest::with_options(self.id, options, release))
                .await?;
            discard_results(next_sequence..next_sequence + 1).await?;
            next_sequence += 1;
        }
        Ok(())
    }

    /// Sharing a frame with a command saves a packet and a commit.
    fn get_piggyback_timing(&self) -> Timing {
        Timing::WithNextRequest { max_delay: Duration::from_secs(1).min(self.keep_alive_interval) }
    }

    async fn perform_operation(&self, operation: SessionOperation, timing: Timing) -> Result<()> {
        self.client.perform_operation(self.id, self.process, operation, timing).await.map(drop)
    }
}
