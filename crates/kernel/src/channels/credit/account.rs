//! Decides which deliveries of one sender wait for credit, and for how long.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use vatwork_types::{ComponentId, MonotonicTime};

use super::{QueueSize, Sink, WaitChain};
use crate::{
    storage::rows::Lane,
    tuning::{
        CYCLE_CREDIT_COUNTS, CYCLE_CREDIT_PERIOD, MAX_CREDIT_REVIEW_INTERVAL,
        MAX_CYCLE_CREDIT_LENGTH, MAX_HANDLER_CYCLE_CREDIT_LENGTH, MAX_OVERDRAFT_DELAY,
        MIN_CREDIT_REVIEW_INTERVAL, OVERDRAFT_PERIOD, QUEUE_REPORT_LIFETIME,
    },
};

/// What a delivery takes out of its lane, which held `lane_length` events.
#[derive(Clone, Copy)]
pub struct Consumption {
    pub lane: Lane,
    pub lane_length: u64,
    pub byte_count: u64,
}

impl Consumption {
    /// The part of `byte_count` that a delivery needs credit for. A lane that is at least half as long
    /// as the sink pays only for growth. A cycle always has such a lane, so it keeps its speed.
    fn count_charged_bytes(self, byte_count: u64, size: QueueSize) -> u64 {
        let is_long = 2 * self.lane_length >= size.length;
        byte_count.saturating_sub(self.byte_count * u64::from(is_long))
    }
}

/// The state of a sink that has exceeded its credit.
struct Balance {
    /// The part of the backlog that this shard cannot measure, and when that report expires.
    report: (QueueSize, MonotonicTime),
    /// The largest message that the sink is known to have been sent.
    message_bytes: u64,
    /// The overdraft so far is paid for at this time.
    paid_time: MonotonicTime,
    use_time: MonotonicTime,
    /// Oldest first, each with the bytes that its discarded delivery added.
    held_lanes: VecDeque<(Consumption, u64)>,
    /// When the sink first waited for a lane that waited for it, since it had its ordinary credit.
    cycle_time: Option<MonotonicTime>,
    /// The most events that each credit of a cycle covers.
    cycle_credit_length: u64,
}

impl Balance {
    /// The part of `size` that the credit of a cycle does not cover.
    fn subtract_cycle_credit(
        &self,
        size: QueueSize,
        credit_bytes: u64,
        now: MonotonicTime,
    ) -> QueueSize {
        let Some(cycle_time) = self.cycle_time else { return size };
        let period_count =
            now.duration_since(cycle_time).div_duration_f64(CYCLE_CREDIT_PERIOD) as u64;
        let credit_count =
            (CYCLE_CREDIT_COUNTS.start() + period_count).min(*CYCLE_CREDIT_COUNTS.end());
        // Credits that cover no event would leave the cycle with one delivery in each `MAX_OVERDRAFT_DELAY`.
        let cycle_bytes = credit_bytes
            .clamp(self.message_bytes, self.message_bytes.saturating_mul(self.cycle_credit_length))
            .saturating_mul(credit_count);
        let covered_bytes = cycle_bytes / size.weight.max(1);
        QueueSize { byte_count: size.byte_count.saturating_sub(covered_bytes), ..size }
    }

    fn add_report(&self, measured: QueueSize, now: MonotonicTime) -> QueueSize {
        let (reported, expiry) = self.report;
        if now < expiry { reported + measured } else { measured }
    }
}

/// The rate of the overdraft falls as the backlog grows, so that grows with the root of the time.
fn compute_paid_time(
    paid_time: MonotonicTime,
    byte_count: u64,
    size: QueueSize,
    credit_bytes: u64,
) -> MonotonicTime {
    if size == QueueSize::EXHAUSTED {
        return paid_time + OVERDRAFT_PERIOD;
    }
    let [growth, backlog] = [byte_count.saturating_mul(size.weight), size.get_weighted_bytes()]
        .map(|bytes| bytes as f64 / credit_bytes.max(1) as f64);
    let delay_s = OVERDRAFT_PERIOD.as_secs_f64() * growth * backlog;
    paid_time + Duration::from_secs_f64(delay_s.min(MAX_OVERDRAFT_DELAY.as_secs_f64()))
}

pub struct Account {
    owner: ComponentId,
    credit_bytes: u64,
    balances: BTreeMap<Sink, Balance>,
    held_lanes: BTreeSet<Lane>,
    /// Lanes whose head has to follow that of a held lane.
    dependent_lanes: Vec<Lane>,
    /// The next delivery of these lanes commits whatever it sends, so none is discarded twice.
    released_lanes: BTreeSet<Lane>,
    /// When a sink last had credit. Reviews become rarer from then on.
    credit_time: MonotonicTime,
    review_time: MonotonicTime,
}

impl Account {
    pub fn new(owner: ComponentId, credit_bytes: u64, now: MonotonicTime) -> Self {
        let (balances, held_lanes, dependent_lanes, released_lanes) = Default::default();
        let mut account = Self {
            owner,
            credit_bytes,
            balances,
            held_lanes,
            dependent_lanes,
            released_lanes,
            credit_time: now,
            review_time: now,
        };
        account.schedule_review(now);
        account
    }

    pub fn has_balance(&self, sink: &Sink) -> bool {
        self.balances.contains_key(sink)
    }

    pub fn has_held_lanes(&self) -> bool {
        !self.held_lanes.is_empty()
    }

    /// `sink` has been sent a message of `message_bytes`, and has no credit.
    pub fn open_balance(&mut self, sink: Sink, message_bytes: u64, now: MonotonicTime) {
        let balance = self.balances.entry(sink).or_insert_with(|| Balance {
            report: (QueueSize::EMPTY, now),
            message_bytes,
            paid_time: now,
            use_time: now,
            held_lanes: VecDeque::new(),
            cycle_time: None,
            cycle_credit_length: match sink {
                Sink::Notifications => MAX_HANDLER_CYCLE_CREDIT_LENGTH,
                _ => MAX_CYCLE_CREDIT_LENGTH,
            },
        });
        balance.message_bytes = balance.message_bytes.max(message_bytes);
    }

    pub fn record_report(&mut self, sink: Sink, size: QueueSize, now: MonotonicTime) {
        if size.get_weighted_bytes() > self.credit_bytes {
            self.open_balance(sink, size.byte_count / size.length.max(1), now);
        }
        if let Some(balance) = self.balances.get_mut(&sink) {
            balance.report = (size, now + QUEUE_REPORT_LIFETIME);
        }
    }

    /// Returns whether a delivery that adds `demands` to their sinks can commit. If not, its lane
    /// is held. `measure_queue` returns the part of a sink's backlog that is in this shard.
    pub fn admit_delivery(
        &mut self,
        consumption: Consumption,
        demands: &BTreeMap<Sink, u64>,
        now: MonotonicTime,
        mut measure_queue: impl FnMut(Sink, u64) -> QueueSize,
    ) -> bool {
        let is_released = self.released_lanes.remove(&consumption.lane);
        let mut payments = Vec::new();
        for (&sink, &byte_count) in demands {
            let Some(balance) = self.balances.get_mut(&sink) else { continue };
            let size = balance.add_report(measure_queue(sink, balance.message_bytes), now);
            let size = balance.subtract_cycle_credit(size, self.credit_bytes, now);
            balance.use_time = now;
            let growth_bytes = consumption.count_charged_bytes(byte_count, size);
            if growth_bytes == 0 || size.get_weighted_bytes() <= self.credit_bytes {
                continue;
            }
            let can_overdraw = balance.held_lanes.is_empty()
                && balance.paid_time <= now + MAX_CREDIT_REVIEW_INTERVAL;
            if !is_released && !can_overdraw {
                balance.held_lanes.push_back((consumption, byte_count));
                self.held_lanes.insert(consumption.lane);
                return false;
            }
            let start_time = balance.paid_time.max(now);
            payments
                .push((sink, compute_paid_time(start_time, growth_bytes, size, self.credit_bytes)));
        }
        for (sink, paid_time) in payments {
            self.balances.get_mut(&sink).expect("it was just read").paid_time = paid_time;
        }
        true
    }

    /// Returns whether `lane` has to wait because `preceding_lane` is held.
    pub fn hold_dependent_lane(&mut self, lane: Lane, preceding_lane: Lane) -> bool {
        let is_held = self.held_lanes.contains(&preceding_lane);
        self.dependent_lanes.extend(is_held.then_some(lane));
        is_held
    }

    /// A report for [`Sink::Forwarded`] comes with a balance for the sink that it stands for. No query
    /// renews it, so it ends once all of those have credit.
    pub fn review_forwarded_report(
        &mut self,
        now: MonotonicTime,
        mut measure_queue: impl FnMut(Sink, u64) -> QueueSize,
    ) {
        let Some(mut forwarded) = self.balances.remove(&Sink::Forwarded) else { return };
        let sizes = self.balances.iter().map(|(&sink, balance)| {
            balance.add_report(measure_queue(sink, balance.message_bytes), now).get_weighted_bytes()
        });
        if sizes.max().is_some_and(|byte_count| byte_count <= self.credit_bytes) {
            forwarded.report = (QueueSize::EMPTY, now);
        }
        self.balances.insert(Sink::Forwarded, forwarded);
    }

    /// Marks the sinks that wait for their own held lanes, and returns the chain of each held lane.
    pub fn detect_cycles(
        &mut self,
        now: MonotonicTime,
        mut measure_queue: impl FnMut(Sink, u64) -> QueueSize,
    ) -> BTreeMap<Lane, WaitChain> {
        let mut chains = BTreeMap::new();
        for (&sink, balance) in &mut self.balances {
            let size = balance.add_report(measure_queue(sink, balance.message_bytes), now);
            balance.cycle_time.take_if(|_| size.get_weighted_bytes() <= self.credit_bytes);
            for &(Consumption { lane, .. }, _) in &balance.held_lanes {
                let chain = WaitChain::from_lane(self.owner, lane);
                if size.wait_chain.contains(chain) {
                    balance.cycle_time.get_or_insert(now);
                }
                chains.insert(lane, chain.merge_chain(size.wait_chain));
            }
        }
        chains
    }

    /// Returns the lanes that can run again, and closes the balances that have no more effect.
    pub fn release_lanes(
        &mut self,
        now: MonotonicTime,
        mut measure_queue: impl FnMut(Sink, u64) -> QueueSize,
    ) -> Vec<Lane> {
        let (credit_bytes, mut lanes) = (self.credit_bytes, Vec::new());
        self.balances.retain(|&sink, balance| {
            let size = balance.add_report(measure_queue(sink, balance.message_bytes), now);
            let exceeds_credit = size.get_weighted_bytes() > credit_bytes;
            let mut size = balance.subtract_cycle_credit(size, credit_bytes, now);
            if size.get_weighted_bytes() <= credit_bytes {
                (self.credit_time, balance.paid_time) = (now, now);
            }
            let (mut paid_time, was_held) =
                (balance.paid_time.max(now), !balance.held_lanes.is_empty());
            balance.held_lanes.retain(|&(consumption, byte_count)| {
                let lane_length = measure_queue(Sink::Lane(self.owner, consumption.lane), 0).length;
                let is_free = Consumption { lane_length, ..consumption }
                    .count_charged_bytes(byte_count, size)
                    == 0;
                if is_free {
                    lanes.push(consumption.lane);
                    self.credit_time = now;
                }
                !is_free
            });
            while paid_time <= now + MAX_CREDIT_REVIEW_INTERVAL
                && let Some((Consumption { lane, .. }, byte_count)) = balance.held_lanes.pop_front()
            {
                if size.get_weighted_bytes() > credit_bytes {
                    paid_time = compute_paid_time(paid_time, byte_count, size, credit_bytes);
                }
                size.byte_count = size.byte_count.saturating_add(byte_count);
                lanes.push(lane);
            }
            let end_time = balance.paid_time.max(balance.use_time + QUEUE_REPORT_LIFETIME);
            was_held || (exceeds_credit && now < end_time)
        });
        for lane in &lanes {
            self.held_lanes.remove(lane);
            self.released_lanes.insert(*lane);
        }
        if !lanes.is_empty() {
            lanes.append(&mut self.dependent_lanes);
        }
        lanes
    }

    /// If a review is due, schedules the next one and returns each sink with its message size.
    pub fn begin_review(&mut self, now: MonotonicTime) -> Vec<(Sink, u64)> {
        if now < self.review_time {
            return Vec::new();
        }
        self.schedule_review(now);
        self.balances.iter().map(|(sink, balance)| (*sink, balance.message_bytes)).collect()
    }

    /// Reviews are aligned, so that the queries of all senders share frames.
    fn schedule_review(&mut self, now: MonotonicTime) {
        let interval = (now.duration_since(self.credit_time) / 4)
            .clamp(MIN_CREDIT_REVIEW_INTERVAL, MAX_CREDIT_REVIEW_INTERVAL);
        let interval_us = 1 << interval.as_micros().ilog2();
        self.review_time = MonotonicTime((now.0 + 1).next_multiple_of(interval_us));
    }

    /// `None` if the account has no more effect.
    pub fn get_review_time(&self) -> Option<MonotonicTime> {
        (!self.balances.is_empty()).then_some(self.review_time)
    }

    pub fn into_held_lanes(self) -> impl Iterator<Item = Lane> {
        self.held_lanes.into_iter().chain(self.dependent_lanes)
    }
}

#[cfg(test)]
mod tests {
    use vatwork_types::{Epoch, ShardId};

    use super::*;
    use crate::identity::{HolderId, Sender};

    const CREDIT_BYTES: u64 = 10_000;
    const START: MonotonicTime = MonotonicTime(0);
    const OWNER: ComponentId = ComponentId { shard: ShardId(1), epoch: Epoch(1), counter: 1 };
    const SINK: Sink = Sink::Forwarded;

    fn create_lane(counter: u64) -> Lane {
        Lane::Messages(Sender {
            shard: ShardId(1),
            holder: HolderId { counter, ..HolderId::KERNEL },
        })
    }

    fn create_size(byte_count: u64) -> QueueSize {
        QueueSize::new(byte_count / 1000, byte_count)
    }

    fn create_meter(backlog_bytes: u64) -> impl FnMut(Sink, u64) -> QueueSize {
        move |sink, _| create_size(if sink == SINK { backlog_bytes } else { 1000 })
    }

    fn create_account() -> Account {
        let mut account = Account::new(OWNER, CREDIT_BYTES, START);
        account.open_balance(SINK, 1000, START);
        account
    }

    /// A delivery that consumes 1,000 bytes and sends as many to a sink that holds `backlog_bytes`.
    fn forward_message(
        account: &mut Account,
        (lane, lane_length): (Lane, u64),
        backlog_bytes: u64,
        now: MonotonicTime,
    ) -> bool {
        let consumption = Consumption { lane, lane_length, byte_count: 1000 };
        account.admit_delivery(
            consumption,
            &[(SINK, 1000)].into(),
            now,
            create_meter(backlog_bytes),
        )
    }

    #[test]
    fn backlog_that_never_drains_grows_with_the_root_of_the_time() {
        let (mut account, mut backlog_bytes, mut now) = (create_account(), 11_000, START);
        let backlogs = [50, 200].map(|end_s| {
            while now < START + Duration::from_secs(end_s) {
                while !account.has_held_lanes()
                    && forward_message(&mut account, (create_lane(0), 1), backlog_bytes, now)
                {
                    backlog_bytes += 1000;
                }
                now = account.get_review_time().unwrap();
                account.begin_review(now);
                account.release_lanes(now, create_meter(backlog_bytes));
            }
            backlog_bytes / CREDIT_BYTES
        });
        assert_eq!(backlogs, [10, 20]);
    }

    #[test]
    fn lanes_are_released_in_order_as_far_as_the_credit_reaches_and_then_commit() {
        let mut account = create_account();
        let verdicts = [0, 1, 2, 3, 4, 5, 6]
            .map(|lane| forward_message(&mut account, (create_lane(lane), 1), 50_000, START));
        assert_eq!(verdicts, [true, false, false, false, false, false, false]);
        assert!(account.hold_dependent_lane(Lane::Timers, create_lane(6)));
        assert!(!account.hold_dependent_lane(Lane::Notifications, create_lane(0)));
        assert_eq!(account.release_lanes(START, create_meter(50_000)), []);

        // The last two overdraw.
        let lanes = account.release_lanes(START, create_meter(9000));
        assert_eq!(
            lanes,
            [create_lane(1), create_lane(2), create_lane(3), create_lane(4), Lane::Timers]
        );
        let verdicts =
            [1, 1].map(|lane| forward_message(&mut account, (create_lane(lane), 1), 50_000, START));
        assert_eq!(verdicts, [true, false]);
    }

    #[test]
    fn lane_half_as_long_as_its_sink_forwards_without_limit() {
        let mut account = create_account();
        assert!((0..1000).all(|_| forward_message(
            &mut account,
            (create_lane(0), 25),
            50_000,
            START
        )));
        assert!(!(0..2).all(|_| forward_message(
            &mut account,
            (create_lane(0), 24),
            50_000,
            START
        )));
    }

    #[test]
    fn report_that_is_not_repeated_expires_with_its_account() {
        let mut account = Account::new(OWNER, CREDIT_BYTES, START);
        account.record_report(SINK, create_size(500_000), START);
        assert!(!(0..2).all(|_| forward_message(&mut account, (create_lane(0), 1), 0, START)));
        let expiry = START + QUEUE_REPORT_LIFETIME;
        assert_eq!(account.release_lanes(expiry, |_, _| QueueSize::EMPTY), [create_lane(0)]);
        assert_eq!(account.release_lanes(expiry, |_, _| QueueSize::EMPTY), []);
        assert_eq!(account.get_review_time(), None);
    }
}
