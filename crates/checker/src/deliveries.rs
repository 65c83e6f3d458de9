//! G1 and G5: exactly-once delivery in per-sender order, and the same across an upgrade.
//!
//! A failure at a target that had an upgrade attempt counts against both guarantees.

use rustc_hash::FxHashMap;

use crate::{Actor, Event, Guarantee, MessageId, Version, report::Findings, versions::Versions};

#[derive(Clone, Copy, PartialEq, Eq)]
struct Delivery {
    position: u32,
    sender: Actor,
    sequence: u32,
    /// Index into `Deliveries::versions`.
    version_index: u32,
}

#[derive(Clone, Copy)]
struct SentCounts {
    acknowledged: u64,
    submitted: u64,
}

#[derive(Default)]
struct Stream {
    sent: Option<SentCounts>,
    /// The message count and the out-of-order count of the target's own summary.
    received: Option<(u32, u32)>,
    /// For each unconfirmed sequence number, whether it may have been delivered.
    unconfirmed: FxHashMap<u32, bool>,
}

#[derive(Default)]
struct Target {
    deliveries: Vec<Delivery>,
    streams: FxHashMap<Actor, Stream>,
    final_count: Option<u32>,
}

#[derive(Default)]
pub(crate) struct Deliveries {
    targets: FxHashMap<Actor, Target>,
    versions: Vec<Version>,
    version_indexes: FxHashMap<Version, u32>,
}

impl Deliveries {
    pub fn observe(&mut self, event: &Event) {
        match *event {
            Event::Delivered {
                message: MessageId { sender, target, sequence },
                position,
                version,
            } => {
                let version_index = *self.version_indexes.entry(version).or_insert_with(|| {
                    self.versions.push(version);
                    self.versions.len() as u32 - 1
                });
                let delivery = Delivery { position, sender, sequence, version_index };
                self.targets.entry(target).or_default().deliveries.push(delivery);
            }
            Event::StreamSent { sender, target, count, unacknowledged_count } => {
                let acknowledged = u64::from(count);
                let submitted = acknowledged + u64::from(unacknowledged_count);
                self.get_stream(sender, target).sent = Some(SentCounts { acknowledged, submitted });
            }
            Event::StreamReceived { sender, target, count, out_of_order_count } => {
                self.get_stream(sender, target).received = Some((count, out_of_order_count));
            }
            Event::Unconfirmed { message, may_be_delivered } => {
                let stream = self.get_stream(message.sender, message.target);
                stream.unconfirmed.insert(message.sequence, may_be_delivered);
            }
            Event::DeliveryCount { target, count } => {
                self.targets.entry(target).or_default().final_count = Some(count);
            }
            _ => {}
        }
    }

    fn get_stream(&mut self, sender: Actor, target: Actor) -> &mut Stream {
        self.targets.entry(target).or_default().streams.entry(sender).or_default()
    }

    pub fn check(self, component_versions: &mut Versions, findings: &mut Findings) {
        for (actor, mut target) in self.targets {
            let is_upgraded = component_versions.has_upgrade_attempt(actor);
            let mut check = TargetCheck { actor, is_upgraded, versions: &self.versions, findings };

            radsort::sort_by_key(&mut target.deliveries, |delivery| delivery.position);
            target.deliveries.dedup();
            check.check_positions(&target);
            check.check_version_order(&target.deliveries, component_versions);

            // The sort is stable, so each stream stays in delivery order.
            radsort::sort_by_key(&mut target.deliveries, |delivery| delivery.sender);
            for deliveries in target.deliveries.chunk_by(|left, right| left.sender == right.sender)
            {
                let sender = deliveries[0].sender;
                let stream = target.streams.remove(&sender).unwrap_or_default();
                check.check_stream(sender, &stream, deliveries);
            }
            for (sender, stream) in &target.streams {
                check.check_stream(*sender, stream, &[]);
            }
        }
    }
}

struct TargetCheck<'a> {
    actor: Actor,
    is_upgraded: bool,
    versions: &'a [Version],
    findings: &'a mut Findings,
}

impl TargetCheck<'_> {
    fn get_guarantees(&self) -> &'static [Guarantee] {
        if self.is_upgraded { &[Guarantee::G1, Guarantee::G5] } else { &[Guarantee::G1] }
    }

    fn add_evidence(&mut self, count: u64) {
        for &guarantee in self.get_guarantees() {
            self.findings.add_evidence(guarantee, count);
        }
    }

    fn require(&mut self, holds: bool, describe: impl Fn() -> String) {
        let target = self.actor;
        for &guarantee in self.get_guarantees() {
            self.findings.require(guarantee, holds, || format!("target={target}: {}", describe()));
        }
    }

    /// A repeated position shows that the target lost a confirmed delivery. A position that no
    /// message accounts for shows that it processed a message twice.
    fn check_positions(&mut self, target: &Target) {
        for [first, second] in target.deliveries.array_windows() {
            self.require(first.position != second.position, || {
                format!(
                    "position={} was reported for sender={} sequence={} and sender={} sequence={}",
                    first.position, first.sender, first.sequence, second.sender, second.sequence
                )
            });
        }
        let last_position = target.deliveries.last().map_or(0, |delivery| delivery.position);
        let count = target.final_count.unwrap_or(last_position);
        self.require(count >= last_position, || {
            format!("final delivery count={count} is below confirmed position={last_position}")
        });
        let unconfirmed = target.streams.values().flat_map(|stream| stream.unconfirmed.values());
        let message_count = target.deliveries.len()
            + unconfirmed.filter(|may_be_delivered| **may_be_delivered).count();
        self.require(count as usize <= message_count, || {
            format!("delivery count={count} exceeds message_count={message_count}")
        });
    }

    /// G4: the old version never runs after the new one.
    fn check_version_order(&mut self, deliveries: &[Delivery], component_versions: &mut Versions) {
        let mut newest = 0;
        for run in deliveries.chunk_by(|left, right| left.version_index == right.version_index) {
            let version = self.versions[run[0].version_index as usize];
            component_versions.add_observations(self.actor, version, run.len() as u64);
            self.findings.require(Guarantee::G4, version.incarnation >= newest, || {
                format!(
                    "component={}: incarnation={} ran at position={}, after incarnation={newest}",
                    self.actor, version.incarnation, run[0].position
                )
            });
            newest = newest.max(version.incarnation);
        }
    }

    /// `deliveries` is in delivery order.
    fn check_stream(&mut self, sender: Actor, stream: &Stream, deliveries: &[Delivery]) {
        self.check_stream_order(sender, deliveries);
        let sent = stream.sent.unwrap_or(SentCounts { acknowledged: 0, submitted: 0 });
        let is_acknowledged = |sequence: u32| (1..=sent.acknowledged).contains(&sequence.into());
        let exempt_count = stream.unconfirmed.keys().filter(|key| is_acknowledged(**key)).count();
        let expected_count = sent.acknowledged - exempt_count as u64;

        let mut delivered_count = 0;
        for &Delivery { sequence, .. } in deliveries {
            let may_be_delivered = stream.unconfirmed.get(&sequence).copied();
            delivered_count += u64::from(may_be_delivered.is_none() && is_acknowledged(sequence));
            self.require((1..=sent.submitted).contains(&sequence.into()), || {
                format!("sender={sender} sequence={sequence} was delivered but never sent")
            });
            self.require(may_be_delivered != Some(false), || {
                format!("sender={sender} sequence={sequence} was delivered despite its rejection")
            });
        }
        if let Some((count, out_of_order_count)) = stream.received {
            if deliveries.is_empty() || u64::from(count) < delivered_count {
                delivered_count = count.into();
            }
            let rejected_count = stream.unconfirmed.values().filter(|value| !**value).count();
            let limit = sent.submitted.saturating_sub(rejected_count as u64);
            self.require(u64::from(count) <= limit, || {
                format!("received count={count} from sender={sender}, which sent count={limit}")
            });
            self.require(out_of_order_count == 0, || {
                format!("out_of_order_count={out_of_order_count} from sender={sender}")
            });
        }
        self.add_evidence(delivered_count);
        self.require(delivered_count >= expected_count, || {
            format!(
                "received count={delivered_count} of acknowledged count={expected_count} from \
                 sender={sender}"
            )
        });
    }

    fn check_stream_order(&mut self, sender: Actor, deliveries: &[Delivery]) {
        for [first, second] in deliveries.array_windows() {
            self.require(first.sequence < second.sequence, || {
                format!(
                    "sender={sender} sequence={} was delivered at position={}, after sequence={}",
                    second.sequence, second.position, first.sequence
                )
            });
            let has_one_version =
                first.sequence != second.sequence || first.version_index == second.version_index;
            self.findings.require(Guarantee::G4, has_one_version, || {
                format!(
                    "component={}: two versions processed sender={sender} sequence={}",
                    self.actor, first.sequence
                )
            });
        }
    }
}
