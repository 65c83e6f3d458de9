//! Makes the messages to a target fail from a refusal on, until the application has read one of those errors.
//!
//! The shard refuses the rest of a [chain](vatwork_types::session::RequestOptions::chain_start). It never sees a message
//! that the client refuses, as when the arguments do not encode, so the client refuses the ones behind that.

use std::{
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use rustc_hash::FxHashMap;
use vatwork_abi::LocalName;
use vatwork_types::session::get_order_group;

const MIN_PRUNED_TARGET_COUNT: usize = 64;

/// Shared with the replies of the chain's messages.
#[derive(Default)]
pub(crate) struct ChainStatus {
    is_refused: AtomicBool,
    is_read: AtomicBool,
    /// The dispatcher's serial number of the first message that the cluster has refused, or 0.
    refused_serial_number: AtomicU64,
}

impl ChainStatus {
    pub fn record_refusal(&self) {
        self.is_refused.store(true, SeqCst);
    }

    /// Only the dispatcher calls this.
    pub fn record_refused_request(&self, serial_number: u64) {
        if !self.has_refusal_before(serial_number) {
            self.refused_serial_number.store(serial_number, SeqCst);
        }
    }

    pub fn has_refusal_before(&self, serial_number: u64) -> bool {
        (1..serial_number).contains(&self.refused_serial_number.load(SeqCst))
    }

    pub fn record_read(&self) {
        self.is_read.store(true, SeqCst);
    }
}

/// Whether a new message can depend on one that has `status`: that is unanswered, or refused and unread.
fn is_open(status: &mut Arc<ChainStatus>) -> bool {
    let is_answered = Arc::get_mut(status).is_some();
    !status.is_read.load(SeqCst) && (!is_answered || status.is_refused.load(SeqCst))
}

#[derive(Default)]
struct TargetChains {
    /// 0 until the chain has a numbered message.
    start: u64,
    sent: Arc<ChainStatus>,
    /// Of the messages that the client has refused.
    unsent: Arc<ChainStatus>,
}

/// The chains of one session, by order group.
#[derive(Default)]
pub(crate) struct Chains {
    targets: FxHashMap<Option<NonZeroU32>, TargetChains>,
    /// The number of targets that the last pruning kept.
    retained_count: usize,
}

impl Chains {
    fn get_target(&mut self, target: LocalName) -> &mut TargetChains {
        if self.targets.len() > (2 * self.retained_count).max(MIN_PRUNED_TARGET_COUNT) {
            self.targets
                .retain(|_, chains| is_open(&mut chains.sent) || is_open(&mut chains.unsent));
            self.retained_count = self.targets.len();
        }
        self.targets.entry(get_order_group(target)).or_default()
    }

    /// Adds a message to a chain, and returns that chain's start. `None` if the client must refuse it. A keyed message
    /// has no `sequence`.
    pub fn add_message(
        &mut self,
        target: LocalName,
        sequence: Option<u64>,
    ) -> Option<(u64, Arc<ChainStatus>)> {
        let chains = self.get_target(target);
        if is_open(&mut chains.unsent) {
            return None;
        }
        if !is_open(&mut chains.sent) {
            chains.start = 0;
            restart_chain(&mut chains.sent);
        }
        if chains.start == 0 {
            chains.start = sequence.unwrap_or(0);
        }
        Some((chains.start, chains.sent.clone()))
    }

    pub fn has_unread_refusal(&self, target: LocalName) -> bool {
        let statuses =
            self.targets.get(&get_order_group(target)).map(|chains| [&chains.sent, &chains.unsent]);
        statuses
            .into_iter()
            .flatten()
            .any(|status| status.is_refused.load(SeqCst) && !status.is_read.load(SeqCst))
    }

    pub fn add_unsent_message(&mut self, target: LocalName) -> Arc<ChainStatus> {
        let status = &mut self.get_target(target).unsent;
        if !is_open(status) {
            restart_chain(status);
        }
        status.clone()
    }
}

fn restart_chain(status: &mut Arc<ChainStatus>) {
    match Arc::get_mut(status) {
        Some(unshared) => *unshared = ChainStatus::default(),
        None => *status = Arc::default(),
    }
}
