//! Removes a key only once no repeat from within its retention can still arrive. See
//! `journal/design/keys-in-transit.md`.
//!
//! A session acknowledges a keyed message before its target has seen the claim, so the target can refuse nothing but a
//! repeat. It must therefore keep the row for as long as a repeat is in transit. Before it removes rows, it *surveys*
//! the claims: each shard lists those that wait for a promise or a move, behind the ones that it has already sent.
//!
//! Invariant: a row is removed only if a complete survey, which began at most [`SURVEY_VALIDITY`] earlier, lacks its
//! hash. A session admits no message older than [`MAX_SUBMISSION_AGE`], and a row outlasts its retention by the sum of
//! both. So each repeat from within the retention was admitted before that survey began, and has arrived or is listed.
//!
//! A key's retention in shard 2 ends at 12:00. Shard 1 acknowledges a repeat at 11:59, for a promise that is pending.
//!
//! 1. At 13:00 the row is due. The answer of shard 1 lists its hash, so the row stays for another hour, and so on.
//! 2. At 17:30 the promise resolves, and shard 2 refuses the repeat. At 18:00 no shard lists the hash.

use std::{collections::BTreeSet, time::Duration};

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use vatwork_types::{ComponentId, MonotonicTime, ShardId, keys::KeyHash};

use super::{ALARM_HOLDER, EXPIRY_MARGIN, KEY_TASK, KeySignal, StoredKey, get_retention};
use crate::{
    Kernel,
    channels::frame::Item,
    storage::{
        KeyRange,
        rows::Alarm,
        schema::{UnsentClaimKey, UsedKeyKey},
    },
};

const SURVEY_VALIDITY: Duration = Duration::from_secs(10 * 60);
/// Of a keyed message whose target's shard cannot look up its key before the acknowledgement.
pub const MAX_SUBMISSION_AGE: Duration = EXPIRY_MARGIN.saturating_sub(SURVEY_VALIDITY);
/// While rows are due, the next survey begins this long after the previous one.
const SURVEY_INTERVAL: Duration = Duration::from_secs(5 * 60);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Also the delay of a row whose hash is listed.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);
const PAGE_CLAIM_COUNT: usize = 256;

/// Unique within a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurveyId {
    epoch: u64,
    start_time_us: u64,
}

/// Part of one shard's answer.
#[derive(Debug, Serialize, Deserialize)]
pub struct ClaimPage {
    survey: SurveyId,
    hashes: Vec<KeyHash>,
    /// The rows of `unsent_claims` that are yet to be listed.
    remaining: KeyRange,
}

struct Survey {
    id: SurveyId,
    start_time: MonotonicTime,
    /// The shards whose last page has yet to arrive, including this one.
    pending_shards: BTreeSet<ShardId>,
    hashes: FxHashSet<KeyHash>,
}

/// Volatile: a new leader begins another survey.
#[derive(Default)]
pub struct Surveys {
    running: Option<Survey>,
    complete: Option<Survey>,
    /// The rows of this shard's `unsent_claims` that `running` has yet to read.
    local_remaining: KeyRange,
    /// When the first survey after `complete` began.
    wait_start_time: Option<MonotonicTime>,
}

impl Kernel {
    /// The alarm of the row has fired.
    pub(crate) fn expire_used_key(&mut self, scope: ComponentId, hash: KeyHash) {
        self.begin_survey_if_due();
        let (now, surveys) = (self.now.monotonic, &self.keys.surveys);
        let is_valid = |survey: &&Survey| now.duration_since(survey.start_time) <= SURVEY_VALIDITY;
        let delay = match surveys.complete.as_ref().filter(is_valid) {
            Some(survey) if !survey.hashes.contains(&hash) => {
                return self.remove_used_key(scope, hash);
            }
            Some(_) => MAX_RETRY_DELAY,
            // The delay doubles during an outage, which bounds the writes for each row.
            None => (now.duration_since(surveys.wait_start_time.unwrap_or(now)))
                .clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY),
        };
        if self.store.get(UsedKeyKey(scope, hash)).is_some() {
            let alarm = self.schedule_alarm(ALARM_HOLDER, delay, Alarm::RemoveUsedKey(scope, hash));
            self.store.get_mut(UsedKeyKey(scope, hash)).expect("it was just read").alarm = alarm;
        }
    }

    fn remove_used_key(&mut self, scope: ComponentId, hash: KeyHash) {
        if let Some(StoredKey { key, .. }) = self.store.remove(UsedKeyKey(scope, hash)) {
            self.adjust_key_count(key.client, -1);
            self.raise_key_horizon(key.add_duration_s(get_retention(&key).as_secs()));
        }
    }

    /// Also replaces a survey that is unanswered, because the replacement of a shard drops its queries.
    fn begin_survey_if_due(&mut self) {
        let (start_time, surveys) = (self.now.monotonic, &self.keys.surveys);
        let newest = surveys.running.as_ref().or(surveys.complete.as_ref());
        if newest.is_some_and(|survey| start_time < survey.start_time + SURVEY_INTERVAL) {
            return;
        }
        let id =
            SurveyId { epoch: self.names.get_epoch(), start_time_us: self.get_service_time_us() };
        let (mut pending_shards, claims) =
            (self.lifecycle.get_shards().clone(), KeyRange::from_prefix::<UnsentClaimKey>(()));
        pending_shards.remove(&self.shard);
        for peer in &pending_shards {
            self.send_key_signal(*peer, KeySignal::ClaimQuery(id, claims.clone()));
        }
        pending_shards.insert(self.shard);
        let surveys = &mut self.keys.surveys;
        surveys.running =
            Some(Survey { id, start_time, pending_shards, hashes: Default::default() });
        surveys.local_remaining = claims;
        surveys.wait_start_time.get_or_insert(start_time);
        self.wake_task(KEY_TASK);
    }

    /// Uses the rest of a step. Returns whether claims of this shard are left to read.
    pub(super) fn survey_local_claims(&mut self) -> bool {
        while let Some(id) = self.keys.surveys.running.as_ref().map(|survey| survey.id)
            && !self.keys.surveys.local_remaining.is_empty()
        {
            if !self.has_step_budget() {
                return true;
            }
            let page = self.read_claim_page(id, self.keys.surveys.local_remaining.clone());
            self.keys.surveys.local_remaining = page.remaining.clone();
            self.receive_claim_page(self.shard, page);
        }
        false
    }

    fn read_claim_page(&mut self, survey: SurveyId, mut remaining: KeyRange) -> ClaimPage {
        let rows = self.store.scan_bounded_page::<UnsentClaimKey>(&mut remaining, PAGE_CLAIM_COUNT);
        ClaimPage { survey, hashes: rows.iter().map(|(_, claim)| claim.hash).collect(), remaining }
    }

    pub(super) fn answer_claim_query(&mut self, peer: ShardId, survey: SurveyId, range: KeyRange) {
        let table = KeyRange::from_prefix::<UnsentClaimKey>(());
        let page =
            self.read_claim_page(survey, KeyRange { start: range.start.max(table.start), ..table });
        let is_last = page.remaining.is_empty();
        let item = Item::Keys(Box::new(KeySignal::ClaimPage(page)));
        match is_last {
            true => self.send_behind_session_flows(peer, item),
            false => self.send_item(peer, item),
        }
    }

    pub(super) fn receive_claim_page(&mut self, shard: ShardId, page: ClaimPage) {
        let surveys = &mut self.keys.surveys;
        let Some(survey) = surveys.running.as_mut().filter(|survey| survey.id == page.survey)
        else {
            return;
        };
        survey.hashes.extend(page.hashes);
        if page.remaining.is_empty() {
            survey.pending_shards.remove(&shard);
            if survey.pending_shards.is_empty() {
                (surveys.complete, surveys.wait_start_time) = (surveys.running.take(), None);
            }
        } else if shard != self.shard {
            self.send_key_signal(shard, KeySignal::ClaimQuery(page.survey, page.remaining));
        }
    }
}
