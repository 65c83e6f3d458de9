//! Tells a peer which messages and results for its components wait in [flow queues](super::flows), so that
//! a due timer there can follow them.
//!
//! A report enters the channel with the commit that changes the queue, so it overtakes the queued items and
//! follows those that have left. That commit's frame has an early copy, because the channel's segments can
//! take several frames. The receiver keeps reports in memory, and stores only how long its timers may wait.
//! All times are service times, so a pause of the receiver is no stall of its peer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use vatwork_types::ShardId;

use super::{
    flows::{Destination, Flow},
    frame::Item,
};
use crate::{
    Kernel,
    identity::HolderId,
    storage::{rows::QueueBounds, schema::BacklogWaitEndKey},
};

/// Timers stop waiting for a peer that has reported no progress for this long.
const STALL_TIMEOUT_US: u64 = 3_000_000;
/// The longest interval between two reports to a peer whose queues advance, and the resolution of
/// [`BacklogWaitEndKey`].
const REPORT_INTERVAL_US: u64 = 500_000;
/// The most early copies in one frame.
const MAX_EARLY_REPORT_COUNT: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BacklogReport {
    sender: HolderId,
    destination: Destination,
    /// The indexes in the queue. They restart only after an empty report.
    items: QueueBounds,
}

impl BacklogReport {
    fn new(Flow { sender, destination, .. }: Flow, items: QueueBounds) -> Self {
        Self { sender, destination, items }
    }
}

/// The end of a peer's queue, as of the report with this `arrival_number`.
struct ReportedEnd {
    arrival_number: u64,
    index: u64,
}

#[derive(Default)]
pub struct BacklogReports {
    /// The flows whose peer awaits an empty report.
    reported_flows: FxHashSet<Flow>,
    /// The flows that the next batch reports.
    changed_flows: BTreeSet<Flow>,
    /// When each peer was last sent a report.
    report_times_us: FxHashMap<ShardId, u64>,
    /// By target component, the ends that each peer's flows have yet to reach. No map or queue is empty.
    awaited_ends: FxHashMap<HolderId, BTreeMap<Flow, VecDeque<ReportedEnd>>>,
    arrival_times_us: FxHashMap<ShardId, u64>,
    arrival_count: u64,
    /// Until this time, an earlier leader's timers could still have waited for a backlog.
    pub(super) inherited_wait_end_us: u64,
}

/// The component whose inbox the items for `destination` reach.
fn find_target(destination: Destination) -> Option<HolderId> {
    match destination {
        Destination::Component(target) | Destination::Results(target) => {
            (!target.is_session).then_some(target)
        }
        _ => None,
    }
}

impl BacklogReports {
    /// The queue of `flow` has gained a foreground item.
    pub(super) fn record_growth(&mut self, flow: Flow) {
        self.changed_flows.extend(find_target(flow.destination).map(|_| flow));
    }

    /// The previous leader may have reported the queue of `flow`.
    pub(super) fn inherit_flow(&mut self, flow: Flow) {
        self.record_growth(flow);
        self.reported_flows.extend(self.changed_flows.get(&flow));
    }

    pub(super) fn repeat_reports(&mut self, peer: ShardId) {
        self.changed_flows.extend(self.reported_flows.iter().filter(|flow| flow.peer == peer));
    }

    /// A queue for `peer` has had a turn. It may have sent only a chunk, or belong to a flow without reports.
    pub(super) fn record_turn(&mut self, peer: ShardId, now_us: u64) {
        let report_time_us = self.report_times_us.entry(peer).or_default();
        if *report_time_us + REPORT_INTERVAL_US <= now_us {
            *report_time_us = now_us;
            self.repeat_reports(peer);
        }
    }

    /// Every report so far has an arrival number below this.
    pub fn get_arrival_end(&self) -> u64 {
        self.arrival_count
    }

    /// If items for `target` that were reported before `arrival_end` are still on their way, returns when
    /// their peer counts as stalled. Forgets the flows of stalled peers.
    pub fn find_stall_time(
        &mut self,
        target: HolderId,
        arrival_end: u64,
        now_us: u64,
    ) -> Option<u64> {
        let flows = self.awaited_ends.get_mut(&target)?;
        let get_stall_time = |flow: &Flow| self.arrival_times_us[&flow.peer] + STALL_TIMEOUT_US;
        flows.retain(|flow, _| now_us < get_stall_time(flow));
        let earlier = flows.iter().find(|(_, ends)| ends[0].arrival_number < arrival_end);
        let stall_time = earlier.map(|(flow, _)| get_stall_time(flow));
        if flows.is_empty() {
            self.awaited_ends.remove(&target);
        }
        stall_time
    }
}

impl Kernel {
    pub(super) fn load_backlog_wait_end(&mut self) {
        let end_us = self.store.get(BacklogWaitEndKey(())).copied();
        self.channels.reports.inherited_wait_end_us = end_us.unwrap_or(0);
    }

    /// Makes a later leader poll for the reports again, however overdue its timers are.
    fn extend_backlog_wait(&mut self, now_us: u64) {
        let stall_time_us = now_us + STALL_TIMEOUT_US;
        if self.store.get(BacklogWaitEndKey(())).is_none_or(|end_us| *end_us < stall_time_us) {
            *self.store.get_slot(BacklogWaitEndKey(())) = Some(stall_time_us + REPORT_INTERVAL_US);
        }
    }

    /// The head has left the queue of `flow`.
    pub(super) fn report_flow_progress(&mut self, flow: Flow, is_empty: bool) {
        let BacklogReports { reported_flows, changed_flows, .. } = &mut self.channels.reports;
        if !is_empty {
            return changed_flows.extend(reported_flows.get(&flow));
        }
        changed_flows.remove(&flow);
        if reported_flows.remove(&flow) {
            self.append_item(flow.peer, &Item::Backlog(BacklogReport::new(flow, 0..0)), None);
        }
    }

    pub(super) fn report_changed_flows(&mut self) {
        let now_us = self.get_service_time_us();
        for flow in std::mem::take(&mut self.channels.reports.changed_flows) {
            self.channels.reports.report_times_us.insert(flow.peer, now_us);
            self.channels.reports.reported_flows.insert(flow);
            let items = self.store.get(flow.to_key()).expect("a backlog has a row").items.clone();
            let report = BacklogReport::new(flow, items);
            let sequence = self.get_channel_mut(flow.peer).outbox.end;
            let early_reports = &mut self.channels.get_signals_mut(flow.peer).early_reports;
            if early_reports.len() < MAX_EARLY_REPORT_COUNT {
                early_reports.push((sequence, report.clone()));
            }
            self.append_item(flow.peer, &Item::Backlog(report), None);
        }
    }

    /// The items before `report` in the channel may still be missing, so only its end is of use.
    pub(super) fn receive_early_report(
        &mut self,
        peer: ShardId,
        sequence: u64,
        report: BacklogReport,
    ) {
        if sequence >= self.get_channel_mut(peer).next_inbound_sequence {
            let items = 0..report.items.end;
            self.receive_backlog_report(peer, BacklogReport { items, ..report });
        }
    }

    pub(super) fn receive_backlog_report(&mut self, peer: ShardId, report: BacklogReport) {
        let BacklogReport { sender, destination, items } = report;
        let Some(target) = find_target(destination) else { return };
        let now_us = self.get_service_time_us();
        if self.has_waiting_timers() {
            self.extend_backlog_wait(now_us);
        }
        let (reports, flow) = (&mut self.channels.reports, Flow { sender, peer, destination });
        reports.arrival_times_us.insert(peer, now_us);
        let flows = reports.awaited_ends.entry(target).or_default();
        let ends = flows.entry(flow).or_default();
        let reached_count =
            ends.partition_point(|end| items.is_empty() || end.index <= items.start);
        ends.drain(..reached_count);
        if items.is_empty() {
            flows.remove(&flow);
        } else if ends.back().is_none_or(|end| end.index < items.end) {
            ends.push_back(ReportedEnd { arrival_number: reports.arrival_count, index: items.end });
            reports.arrival_count += 1;
        }
        if flows.is_empty() {
            reports.awaited_ends.remove(&target);
        }
        if reached_count > 0 {
            self.resume_held_timers(target);
        }
    }
}
