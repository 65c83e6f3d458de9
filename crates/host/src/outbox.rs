//! Turns the messages for one peer into packets, so that no message waits behind another stream's
//! bulk data. See `journal/design/fan-in.md`.
//!
//! A message goes straight into the next packet while the [`SendWindow`] has room. Otherwise it
//! joins the *backlog* of its [`Stream`]. Backlogged streams take turns, one fragment at a time.

use std::{
    borrow::Cow,
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use bytes::Bytes;
use vatwork_types::MonotonicTime;

use crate::{
    BuildFormats,
    batching::PacketClass,
    count_ticks,
    fragments::{FRAGMENT_BYTES, Fragmenter},
    send_window::SendWindow,
    wire::{HEADER_BYTES, Header, MAX_PACKET_BYTES, PeerMessage, Stream},
};

/// A packet takes no further message at this size, and a larger message is fragmented.
const TARGET_PACKET_BYTES: usize = MAX_PACKET_BYTES / 4;
const INITIAL_PACKET_CAPACITY: usize = 1024;
/// Frames of this size amortize a packet's fixed cost, so they are not batched any further.
const FULL_PACKET_BYTES: usize = 16 << 10;
/// A message up to this size may use a second window, which the backlog never does.
const SMALL_MESSAGE_BYTES: usize = FRAGMENT_BYTES;
/// Beyond this, backlogged streams lose their new messages, and beyond twice this, all streams.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// After this long without an acknowledgement, the backlog is dropped.
const STALL_TICK_COUNT: u32 = count_ticks(Duration::from_secs(10));

#[derive(Default)]
struct StreamBacklog {
    /// The oldest message, once its transmission has begun.
    fragmenter: Option<Fragmenter>,
    messages: VecDeque<Vec<u8>>,
}

#[derive(Default)]
pub struct Outbox {
    /// The next packets, with space for their headers. They precede the backlog.
    packets: Vec<Vec<u8>>,
    packet_bytes: usize,
    /// `None` if no packet is needed.
    class: Option<PacketClass>,
    backlogs: BTreeMap<Stream, StreamBacklog>,
    /// The keys of `backlogs`, in the order of their next turns.
    stream_order: VecDeque<Stream>,
    backlog_bytes: usize,
    has_unreported_loss: bool,
    window: SendWindow,
    sent_sequence: u64,
    stalled_tick_count: u32,
}

impl Outbox {
    /// The class of the packet that could be sent now.
    pub fn get_class(&self) -> Option<PacketClass> {
        if self.packet_bytes >= FULL_PACKET_BYTES || self.can_send_backlog() {
            return Some(PacketClass::Immediate);
        }
        self.class
    }

    pub fn has_backlog(&self) -> bool {
        !self.backlogs.is_empty()
    }

    fn can_send_backlog(&self) -> bool {
        self.has_backlog() && self.window.get_in_flight_bytes() < self.window.get_limit_bytes()
    }

    /// Makes a packet due even if there is no message.
    pub fn request_packet(&mut self) {
        self.class = Some(PacketClass::Immediate);
    }

    pub fn push_message(&mut self, message: &PeerMessage) {
        if self.packets.last().is_none_or(|packet| packet.len() >= TARGET_PACKET_BYTES) {
            self.packets.push(create_packet_buffer());
        }
        let packet = self.packets.last_mut().expect("a packet is open");
        let offset = packet.len();
        postcard::to_io(message, &mut *packet).expect("peer messages are serializable");
        let byte_count = packet.len() - offset;
        let Some(stream) = message.get_stream().filter(|stream| self.must_wait(stream, byte_count))
        else {
            self.packet_bytes += byte_count;
            self.class = self.class.max(Some(message.get_packet_class()));
            return;
        };
        let mut packet = self.packets.pop().expect("a packet is open");
        let encoded_message = packet.split_off(offset);
        self.packets.extend((offset > HEADER_BYTES).then_some(packet));
        self.add_to_backlog(stream, encoded_message);
    }

    fn must_wait(&self, stream: &Stream, byte_count: usize) -> bool {
        let total_bytes = self.window.get_in_flight_bytes() + self.packet_bytes + byte_count;
        let limit_bytes = self.window.get_limit_bytes();
        if byte_count <= SMALL_MESSAGE_BYTES {
            return total_bytes > 2 * limit_bytes || self.backlogs.contains_key(stream);
        }
        total_bytes > limit_bytes || byte_count > TARGET_PACKET_BYTES || self.has_backlog()
    }

    fn add_to_backlog(&mut self, stream: Stream, message: Vec<u8>) {
        let is_new = !self.backlogs.contains_key(&stream);
        if self.backlog_bytes >= MAX_BACKLOG_BYTES * if is_new { 2 } else { 1 } {
            self.has_unreported_loss = true;
            return;
        }
        if !self.has_backlog() {
            // The packets in flight may not have requested a reply.
            self.stalled_tick_count = 0;
        }
        self.stream_order.extend(is_new.then_some(stream));
        self.backlog_bytes += message.len();
        self.backlogs.entry(stream).or_default().messages.push_back(message);
    }

    /// `sequence` is the highest that the peer has received. `transit_us` is the
    /// [transit time](crate::round_trips) of the packet that says so.
    pub fn handle_acknowledgement(&mut self, now: MonotonicTime, sequence: u64, transit_us: u32) {
        // A higher one refers to an earlier process of this node.
        if sequence <= self.sent_sequence
            && self.window.handle_acknowledgement(now, sequence, transit_us)
        {
            self.stalled_tick_count = 0;
        }
        self.window.decay_limit(now);
    }

    pub fn handle_tick(&mut self) {
        self.stalled_tick_count += u32::from(self.window.get_in_flight_bytes() > 0);
        if self.stalled_tick_count >= STALL_TICK_COUNT {
            // The gap in the sequence numbers reports the loss, and discards partial messages.
            self.sent_sequence += u64::from(self.has_backlog());
            self.backlogs.clear();
            self.stream_order.clear();
            (self.backlog_bytes, self.stalled_tick_count) = (0, 0);
            self.window = SendWindow::default();
        }
    }

    /// Whether messages were dropped for lack of memory. That is reported only once there is room
    /// again, because their senders then repeat them.
    pub fn take_loss(&mut self) -> bool {
        self.backlog_bytes < MAX_BACKLOG_BYTES / 2 && mem::take(&mut self.has_unreported_loss)
    }

    /// Emits at least one packet. Each has `header`, apart from the fields that describe it alone.
    pub fn seal_packets(
        &mut self,
        now: MonotonicTime,
        header: Header,
        formats: &BuildFormats,
        emit_packet: &mut impl FnMut(Bytes),
    ) {
        self.window.decay_limit(now);
        let header = Header { class: self.get_class().unwrap_or_default(), ..header };
        let mut sealer = Sealer { now, header, formats, emit_packet };
        let mut packets = mem::take(&mut self.packets);
        if packets.is_empty() && !self.can_send_backlog() {
            packets.push(vec![0; HEADER_BYTES]);
        }
        packets.drain(..).for_each(|packet| self.seal_messages(&mut sealer, packet));
        (self.packets, self.packet_bytes, self.class) = (packets, 0, None);
        while self.can_send_backlog() {
            self.serve_next_stream(&mut sealer);
        }
    }

    /// Sends one fragment, or whole messages of about that size.
    fn serve_next_stream(&mut self, sealer: &mut Sealer<impl FnMut(Bytes)>) {
        let stream = self.stream_order.pop_front().expect("there is a backlog");
        let mut backlog = self.backlogs.remove(&stream).expect("the stream has a backlog");
        if backlog.fragmenter.is_none()
            && let Some(message) = backlog.messages.pop_front_if(|next| next.len() > FRAGMENT_BYTES)
        {
            self.backlog_bytes -= message.len();
            let version = sealer.header.versions.version;
            let converted_message = match sealer.formats.convert_to_peer(version, &message) {
                Cow::Owned(converted_message) => converted_message,
                Cow::Borrowed(_) => message,
            };
            self.backlog_bytes += converted_message.len();
            backlog.fragmenter = Some(self.create_fragmenter(sealer, converted_message));
        }
        if let Some(fragmenter) = &mut backlog.fragmenter {
            self.seal_fragment(sealer, fragmenter);
            if let Some(fragmenter) = backlog.fragmenter.take_if(|fragmenter| fragmenter.is_done())
            {
                self.backlog_bytes -= fragmenter.get_payload_size();
            }
        } else {
            let mut packet = create_packet_buffer();
            while let Some(message) = backlog
                .messages
                .pop_front_if(|next| packet.len() + next.len() <= HEADER_BYTES + FRAGMENT_BYTES)
            {
                self.backlog_bytes -= message.len();
                packet.extend_from_slice(&message);
            }
            self.seal_messages(sealer, packet);
        }
        if backlog.fragmenter.is_some() || !backlog.messages.is_empty() {
            self.backlogs.insert(stream, backlog);
            self.stream_order.push_back(stream);
        }
    }

    fn seal_messages(&mut self, sealer: &mut Sealer<impl FnMut(Bytes)>, mut packet: Vec<u8>) {
        let version = sealer.header.versions.version;
        if let Cow::Owned(payload) =
            sealer.formats.convert_to_peer(version, &packet[HEADER_BYTES..])
        {
            packet.splice(HEADER_BYTES.., payload);
        }
        if packet.len() <= MAX_PACKET_BYTES {
            return self.seal_packet(sealer, sealer.header, packet);
        }
        let mut fragmenter = self.create_fragmenter(sealer, packet.split_off(HEADER_BYTES));
        while !fragmenter.is_done() {
            self.seal_fragment(sealer, &mut fragmenter);
        }
    }

    /// The sequence number of the payload's first fragment identifies it.
    fn create_fragmenter(
        &self,
        sealer: &Sealer<impl FnMut(Bytes)>,
        payload: Vec<u8>,
    ) -> Fragmenter {
        Fragmenter::new(self.sent_sequence + 1, sealer.header.versions.version, payload)
    }

    fn seal_fragment(
        &mut self,
        sealer: &mut Sealer<impl FnMut(Bytes)>,
        fragmenter: &mut Fragmenter,
    ) {
        let mut header = sealer.header;
        let packet = fragmenter.take_fragment(&mut header);
        self.seal_packet(sealer, header, packet);
    }

    fn seal_packet(
        &mut self,
        sealer: &mut Sealer<impl FnMut(Bytes)>,
        mut header: Header,
        mut packet: Vec<u8>,
    ) {
        self.sent_sequence += 1;
        header.sequence = self.sent_sequence;
        // If heartbeats counted, two peers with full windows would answer each other for ever.
        if packet.len() > HEADER_BYTES {
            header.requests_reply |=
                self.window.record_packet(sealer.now, header.sequence, packet.len());
        }
        header.write_to(&mut packet);
        (sealer.emit_packet)(packet.into());
    }
}

/// What the packets of one call of [`Outbox::seal_packets`] have in common.
struct Sealer<'a, F> {
    now: MonotonicTime,
    header: Header,
    formats: &'a BuildFormats,
    emit_packet: &'a mut F,
}

fn create_packet_buffer() -> Vec<u8> {
    let mut packet = Vec::with_capacity(INITIAL_PACKET_CAPACITY);
    packet.resize(HEADER_BYTES, 0);
    packet
}

#[cfg(test)]
mod tests;
