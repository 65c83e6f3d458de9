//! The cell through which the driver task hands one request's responses to its caller.

use std::{
    future::poll_fn,
    sync::{Arc, Weak},
    task::{Context, Poll, Waker},
};

use parking_lot::Mutex;
use vatwork_abi::LocalName;
use vatwork_types::{ShardId, request::Response};

use crate::{
    Error, Result, chains::ChainStatus, followed_root::Follower, name_table::NameTable,
    unread_refusals::UnreadRefusals,
};

#[derive(Default)]
pub(crate) struct Reply {
    state: Mutex<ReplyState>,
    /// The table and sequence number of a command whose stored result is discarded once neither
    /// the driver nor the caller holds this cell.
    cleanup: Option<(Arc<NameTable>, u64)>,
}

#[derive(Default)]
struct ReplyState {
    is_acknowledged: bool,
    promise: Option<LocalName>,
    /// The last response, until the caller takes it.
    result: Option<Result<Response>>,
    /// The names in the last response.
    result_names: Vec<LocalName>,
    waker: Option<Waker>,
    /// Of a message's session, until the caller has received an error.
    unread_refusals: Option<Arc<UnreadRefusals>>,
    /// Of a message in a chain, until it is saved.
    chain: Option<Arc<ChainStatus>>,
    follower: Option<Weak<Follower>>,
}

impl ReplyState {
    fn set_result(&mut self, result: Result<Response>) {
        self.chain.take_if(|_| self.is_acknowledged);
        self.chain.iter().for_each(|chain| chain.record_refusal());
        if let Some(unread_refusals) = &self.unread_refusals {
            match &result {
                Err(error) if !self.is_acknowledged => unread_refusals.record_refusal(error),
                _ => self.unread_refusals = None,
            }
        }
        self.result = Some(result);
    }

    fn read_error(&mut self) -> Option<Error> {
        let error = self.result.as_ref()?.as_ref().err()?.clone();
        if let Some(unread_refusals) = self.unread_refusals.take() {
            unread_refusals.record_read();
        }
        self.chain.take().inspect(|chain| chain.record_read());
        Some(error)
    }
}

impl Reply {
    pub fn new(cleanup: Option<(Arc<NameTable>, u64)>) -> Arc<Self> {
        Self::with_refusal_tracking(cleanup, None, None)
    }

    /// Like [`Self::new`]. An error before the ack counts in `unread_refusals` and `chain` until it is read.
    pub fn with_refusal_tracking(
        cleanup: Option<(Arc<NameTable>, u64)>,
        unread_refusals: Option<Arc<UnreadRefusals>>,
        chain: Option<Arc<ChainStatus>>,
    ) -> Arc<Self> {
        let state = ReplyState { unread_refusals, chain, ..ReplyState::default() };
        Arc::new(Self { state: Mutex::new(state), cleanup })
    }

    /// `follower` learns the host that the ack names, unless that has already arrived.
    pub fn set_follower(&self, follower: Weak<Follower>) {
        self.state.lock().follower = Some(follower);
    }

    pub fn is_acknowledged(&self) -> bool {
        self.state.lock().is_acknowledged
    }

    /// Waits until the command is saved, and returns its promise's name if it asked for one.
    pub async fn wait_for_ack(&self) -> Result<Option<LocalName>> {
        poll_fn(|context| {
            self.poll_state(context, |state| match state.is_acknowledged {
                true => Some(Ok(state.promise)),
                false => state.read_error().map(Err),
            })
        })
        .await
    }

    /// A response is returned once; an error is returned every time.
    pub fn poll_result(&self, context: &Context<'_>) -> Poll<Result<Response>> {
        self.poll_state(context, |state| {
            state.read_error().map(Err).or_else(|| state.result.take())
        })
    }

    fn poll_state<T>(
        &self,
        context: &Context<'_>,
        read: impl FnOnce(&mut ReplyState) -> Option<T>,
    ) -> Poll<T> {
        let mut state = self.state.lock();
        if let Some(value) = read(&mut state) {
            return Poll::Ready(value);
        }
        state.waker = Some(context.waker().clone());
        Poll::Pending
    }

    fn update_state(&self, update: impl FnOnce(&mut ReplyState)) {
        let mut state = self.state.lock();
        update(&mut state);
        if let Some(waker) = state.waker.take() {
            drop(state);
            waker.wake();
        }
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        if let Some((names, sequence)) = &self.cleanup {
            let state = self.state.get_mut();
            names.finish_command(*sequence, state.result_names.drain(..).chain(state.promise));
        }
    }
}

/// The driver's end of a [`Reply`]. Dropping it fails the request with [`Error::Closed`].
pub(crate) struct ReplySender(Option<Arc<Reply>>);

impl ReplySender {
    pub fn new(reply: &Arc<Reply>) -> Self {
        Self(Some(reply.clone()))
    }

    pub fn send_ack(&self, promise: Option<LocalName>, host: Option<ShardId>) {
        let Some(reply) = &self.0 else { return };
        reply.update_state(|state| {
            if let Some((follower, host)) = state.follower.take().zip(host) {
                Follower::handle_remote_host(&follower, host);
            }
            state.is_acknowledged = true;
            state.promise = state.promise.or(promise);
        });
    }

    /// The chain of a message that is not known to be saved.
    pub fn find_chain(&self) -> Option<Arc<ChainStatus>> {
        let state = self.0.as_ref()?.state.lock();
        state.chain.clone().filter(|_| !state.is_acknowledged)
    }

    /// Like [`Self::send_result`], but the stored result is not discarded before that is called too.
    pub fn send_early_error(&self, error: Error) {
        let Some(reply) = &self.0 else { return };
        reply.update_state(|state| state.set_result(Err(error)));
    }

    pub fn send_result(mut self, result: Result<Response>) {
        let Some(reply) = self.0.take() else { return };
        reply.update_state(|state| {
            if state.result.is_some() {
                return;
            }
            state.is_acknowledged |= result.is_ok();
            match &result {
                Ok(Response::Settled(Ok(value))) => state.result_names.extend(&value.slots),
                Ok(Response::Settled(Err(error))) => state.result_names.extend(error.iter_slots()),
                _ => {}
            }
            state.set_result(result);
        });
    }
}

impl Drop for ReplySender {
    fn drop(&mut self) {
        if let Some(reply) = self.0.take() {
            reply.update_state(|state| _ = state.result.get_or_insert(Err(Error::Closed)));
        }
    }
}
