//! The receiving end of a channel.
//!
//! A deposed leader can receive frames that follow from its successor's work. It can commit nothing,
//! but their items would contradict its reference counts, so it drops those that name a later epoch.
//! Frames from before the sender's [forced recovery](crate::forced_recovery) are dropped too.

use std::ops::Range;

use vatwork_types::ShardId;

use crate::{
    Kernel,
    channels::frame::{Frame, Item, Signals, decode_items},
    identity::{HolderId, Sender},
    storage::{rows::Garbage, schema::ChannelKey},
};

impl Kernel {
    /// Applies the segments with `segment_indexes`, and returns whether the frame has later ones. The signals precede
    /// the first. A malformed frame is treated as lost.
    pub(crate) fn receive_frame(
        &mut self,
        peer: ShardId,
        bytes: &[u8],
        segment_indexes: Range<usize>,
    ) -> bool {
        let Some(frame) = Frame::from_bytes(bytes) else { return false };
        if frame.receiver_epoch > self.names.get_epoch() as u32
            || frame.sender_epoch < self.get_fence(peer)
        {
            return false;
        }
        self.channels.set_producer(HolderId::KERNEL);
        let Signals { needs_prompt_ack, needs_exit_ack, .. } = frame.signals;
        if segment_indexes.start == 0 {
            self.receive_acknowledgement(peer, frame.next_inbound_sequence);
            self.receive_signals(peer, frame.signals);
        }
        let has_more = segment_indexes.end < frame.segments.len();
        let segments = (frame.first_sequence..u64::MAX).zip(frame.segments);
        for (sequence, payload) in segments.take(segment_indexes.end).skip(segment_indexes.start) {
            self.receive_segment(peer, frame.sender_epoch, sequence, payload);
        }
        if !has_more && (needs_prompt_ack || needs_exit_ack) {
            self.acknowledge_promptly(peer, needs_prompt_ack);
        }
        has_more
    }

    fn receive_signals(&mut self, peer: ShardId, signals: Signals) {
        if signals.has_deferred_segments {
            let retransmit_time = self.now.monotonic + self.config.retransmit_timeout;
            self.channels.get_link_mut(peer).record_deferral(retransmit_time);
        }
        self.disk_limits.set_peer_level(self.now.monotonic, peer, signals.disk_level);
        self.receive_load_report(peer, signals.load_percent);
        self.receive_placement_report(peer, signals.placement_report);
        for (module, exit_count) in signals.early_exit_counts {
            self.receive_early_exits(module, exit_count);
        }
        if signals.has_gap {
            self.channels.restart_transmission(peer);
        }
        for (key, report) in signals.refusals {
            self.downstream.record_report(key, report, self.now.monotonic);
        }
        for ((component, sink), size) in signals.queue_sizes {
            self.receive_queue_report(component, sink, size);
        }
        for ((holder, sink), message_bytes) in signals.size_queries {
            self.answer_size_query(peer, holder, sink, message_bytes);
        }
        for ((component, shard), quota_bytes) in signals.exceeded_quotas {
            self.receive_remote_quota(shard, component, quota_bytes);
        }
        for signal in signals.trees {
            self.receive_tree_signal(peer, signal);
        }
        for holder in signals.quota_queries {
            self.send_remote_quota(peer, Sender::new(peer, holder));
        }
    }

    fn acknowledge_promptly(&mut self, peer: ShardId, is_urgent: bool) {
        if self.channels.deferred.get_segment_count(peer) == 0 {
            self.channels.get_link_mut(peer).mark_foreground();
            return match is_urgent {
                true => self.channels.schedule_urgent_frame(peer),
                false => self.channels.schedule_shared_frame(peer, self.now.monotonic),
            };
        }
        let end = self.get_expected_sequence(peer);
        self.channels.get_link_mut(peer).await_inbound_end(end);
        self.channels.schedule_lazy_frame(peer, self.now.monotonic);
    }

    pub(super) fn get_expected_sequence(&mut self, peer: ShardId) -> u64 {
        let channel = self.store.get(ChannelKey(peer));
        channel.map_or(0, |channel| channel.next_inbound_sequence)
            + self.channels.deferred.get_segment_count(peer)
    }

    fn receive_segment(&mut self, peer: ShardId, epoch: u32, sequence: u64, payload: &[u8]) {
        let expected = self.get_expected_sequence(peer);
        if self.channels.get_link_mut(peer).receive_segment(sequence, expected, payload.len()) {
            self.channels.urgent_peers.insert(peer);
        }
        if sequence == expected
            && let Ok(items) = decode_items(payload)
        {
            let channel = self.get_channel_mut(peer);
            channel.peer_epoch = channel.peer_epoch.max(epoch);
            self.defer_or_apply_segment(peer, items);
        }
    }

    /// While its step has budget, the messages to `task_owner` are delivered at once.
    pub(crate) fn apply_segment(
        &mut self,
        peer: ShardId,
        items: Vec<Item>,
        mut task_owner: Option<HolderId>,
    ) {
        let channel = self.get_channel_mut(peer);
        channel.next_inbound_sequence += 1;
        let applied_end = channel.next_inbound_sequence;
        match self.channels.get_link_mut(peer).take_awaited_inbound_end(applied_end) {
            true => self.channels.schedule_urgent_frame(peer),
            false => self.channels.schedule_lazy_frame(peer, self.now.monotonic),
        }
        self.channels.set_producer(HolderId::KERNEL);
        let mut decider = HolderId::KERNEL;
        for item in items {
            self.channels.message_source = item.get_message().map(|message| (message.sender, peer));
            match task_owner.filter(|_| item.get_message().is_some()) {
                Some(owner) => {
                    self.bypass_inbox(owner, |kernel| {
                        kernel.receive_item(peer, item, &mut decider)
                    });
                    task_owner.take_if(|_| !self.has_step_budget());
                }
                None => self.receive_item(peer, item, &mut decider),
            }
        }
        self.channels.message_source = None;
    }

    /// `decider` is what the last [`Item::Decider`] of the segment has named.
    fn receive_item(&mut self, peer: ShardId, item: Item, decider: &mut HolderId) {
        if let Err(cause) = self.validate_item(peer, &item) {
            return self.refuse_item(peer, item, cause);
        }
        self.adopt_slots(peer, &item);
        item.get_message().inspect(|message| self.count_remote_message(message, peer));
        self.report_received_resolvers(peer, &item);
        match item {
            Item::Message(message) if let Some(component) = self.find_absent_target(&message) => {
                self.pass_message_to_host(component, message, None)
            }
            Item::KeyedMessage(message, claim)
                if let Some(component) = self.find_absent_target(&message) =>
            {
                self.pass_message_to_host(component, message, Some(*claim))
            }
            Item::Message(mut message) => {
                self.retain_identity(&message.target);
                self.inline_service_arguments(&mut message);
                self.receive_message(message);
            }
            Item::KeyedMessage(mut message, claim) => {
                self.retain_identity(&message.target);
                self.inline_service_arguments(&mut message);
                self.receive_keyed_message(message, *claim);
            }
            Item::KeyRefusal(promise, refusal) => self.refuse_keyed_command(promise, refusal),
            Item::Keys(signal) => self.receive_key_signal(peer, *signal),
            Item::Spawn(mut request, ancestry) => {
                self.inline_service_arguments(&mut request);
                self.begin_spawn(request, Some(*ancestry));
            }
            Item::Image(page) => self.import_page(peer, *page),
            Item::OneWayFailure(failure) => self.record_one_way_failure(failure),
            Item::StreamEvent(stream, event) => self.append_event(stream, "", *event),
            Item::Chunk(chunk) => self.receive_chunk(peer, chunk),
            Item::ReleaseBody(body) => self.receive_body_release(peer, body),
            Item::Decider(holder) => *decider = holder,
            Item::Backlog(_)
            | Item::HopCount(_)
            | Item::Confirmation(..)
            | Item::TrailerMarker(_) => {}
            // It has taken effect on arrival.
            Item::RejectionReceipt(..) | Item::RelayedRejectionReceipt(..) => {}
            Item::Settle(promise, outcome) => {
                let decider = Sender::new(peer, *decider);
                self.run_for_decider(decider, |kernel| kernel.receive_outcome(promise, outcome));
            }
            Item::Origin(promise, origin) => self.set_origin(promise, origin),
            Item::Rejections(page) => self.queue_rejections(peer, *page),
            Item::RelayedRejections(host, page) => self.queue_rejections(host, *page),
            Item::Subscribe(promise) => self.handle_subscribe(peer, promise),
            Item::Receipt(promise) => self.settle_promise(promise, Ok(vatwork_abi::Value::null())),
            Item::ReceiptQuery { target, receipt } => self.answer_receipt_query(target, receipt),
            Item::Decrement(identity) => {
                self.adjust_exported_count(&identity, -1);
                self.release_identity(&identity);
            }
            Item::Location(promise, report) => self.store_location(promise, report),
            Item::Probe(promise, probe) => self.deliver_probe(promise, probe),
            Item::CycleSearch(search) => self.queue_garbage(Garbage::CycleSearch(search)),
            Item::WatchProbe(_)
            | Item::ProbeGroup(_)
            | Item::RecordQuery(_)
            | Item::RecordAnswer(_)
            | Item::ProbesLost
            | Item::Tree(..)
            | Item::Round(_)
            | Item::SenderQuery(..)
            | Item::SenderAnswer(..) => self.receive_ordering_item(peer, item),
            Item::Move(component, signal) => self.receive_move_signal(peer, component, *signal),
            Item::ChargeFence(session) => self.send_item(peer, Item::Charge(session, -1)),
            Item::ImageChargeFence(session) => self.report_charge(session, -1),
            Item::Charge(holder, delta_bytes) => {
                self.report_charge(self.get_sender(holder), delta_bytes)
            }
        }
    }
}
