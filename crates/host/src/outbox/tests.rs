use rand::{Rng, SeedableRng, rngs::StdRng};
use vatwork_types::{NodeId, ShardId};

use super::*;
use crate::{
    fragments::Reassembler,
    wire::{LeaderInput, decode_header, decode_messages},
};

const STEP: Duration = Duration::from_micros(250);

/// One direction of a link, whose receiver acknowledges each packet at once.
#[derive(Default)]
struct Link {
    now: MonotonicTime,
    bytes_per_second: u64,
    round_trip_time: Duration,
    /// Each acknowledgement takes up to this much longer, at random.
    jitter: Option<(Duration, StdRng)>,
    outbox: Outbox,
    reassembler: Reassembler,
    /// When the link will have transmitted every packet.
    idle_time: MonotonicTime,
    /// With the arrival times of their acknowledgements.
    packets: VecDeque<(MonotonicTime, Bytes)>,
    /// The stream and size of each frame that has arrived.
    frames: Vec<(u32, usize)>,
}

impl Link {
    fn new(megabits_per_second: u64, round_trip_ms: u64) -> Self {
        let round_trip_time = Duration::from_millis(round_trip_ms);
        Self { bytes_per_second: megabits_per_second * 125_000, round_trip_time, ..Self::default() }
    }

    fn send_frame(&mut self, stream: u32, byte_count: usize) {
        let input = LeaderInput::Frame {
            source: ShardId(stream),
            payload: vec![0; byte_count].into(),
            expects_reply: true,
            is_background: false,
            cuts: Vec::new(),
        };
        self.outbox.push_message(&PeerMessage::Input {
            shard: ShardId(1),
            input,
            may_relay: false,
        });
    }

    fn run_step(&mut self) {
        if self.outbox.get_class().is_some() {
            let emit_packet = &mut |packet: Bytes| {
                assert!(packet.len() <= MAX_PACKET_BYTES);
                let transfer_us = packet.len() as u64 * 1_000_000 / self.bytes_per_second;
                self.idle_time = self.idle_time.max(self.now) + Duration::from_micros(transfer_us);
                let jitter = self
                    .jitter
                    .as_mut()
                    .map(|(max_delay, random)| random.random_range(Duration::ZERO..=*max_delay));
                let delay = self.round_trip_time + jitter.unwrap_or_default();
                self.packets.push_back((self.idle_time + delay, packet));
            };
            self.outbox.seal_packets(
                self.now,
                Header::default(),
                &BuildFormats::CURRENT,
                emit_packet,
            );
        }
        self.now = self.now + STEP;
        while let Some((_, packet)) = self.packets.pop_front_if(|(time, _)| *time <= self.now) {
            let (header, payload) = decode_header(&packet).unwrap();
            let payload = self.reassembler.add_packet(NodeId(1), &header, payload);
            for message in decode_messages(&payload).unwrap() {
                if let PeerMessage::Input {
                    input: LeaderInput::Frame { source, payload, .. },
                    ..
                } = message
                {
                    self.frames.push((source.0, payload.len()));
                }
            }
            self.outbox.handle_acknowledgement(self.now, header.sequence, 0);
        }
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Duration {
        let start_time = self.now;
        while !is_done(self) {
            self.run_step();
            assert!(self.now < start_time + Duration::from_secs(100), "the link has stalled");
        }
        self.now.duration_since(start_time)
    }
}

#[test]
fn bulk_data_fills_a_link_of_any_speed_and_delays_other_streams_little() {
    for (megabits_per_second, round_trip_ms) in [(100, 1), (1000, 1), (300, 80), (20, 30)] {
        let mut link = Link::new(megabits_per_second, round_trip_ms);
        let transfer_time = Duration::from_secs(4);
        link.send_frame(
            0,
            (link.bytes_per_second * transfer_time.as_secs()).min(60 << 20) as usize,
        );
        let transfer_time =
            transfer_time.min(Duration::from_secs(60 << 20) / link.bytes_per_second as u32);
        let mut max_queue_delay = Duration::ZERO;
        while !link.frames.iter().any(|&(stream, _)| stream == 0) {
            link.frames.clear();
            link.send_frame(1, 100);
            let latency = link.run_until(|link| link.frames.contains(&(1, 100)));
            max_queue_delay = max_queue_delay.max(latency - link.round_trip_time);
        }
        let total_time = link.now.duration_since(MonotonicTime::default());
        println!(
            "{megabits_per_second} Mbit/s: {max_queue_delay:?} {total_time:?} {transfer_time:?}"
        );
        assert!(total_time <= transfer_time * 11 / 10 + 8 * link.round_trip_time);
        let time_for_256_kib = Duration::from_secs(256 << 10) / link.bytes_per_second as u32;
        assert!(
            max_queue_delay <= Duration::from_millis(25) + time_for_256_kib + link.round_trip_time
        );
    }
}

#[test]
fn bulk_data_fills_a_link_whose_jitter_exceeds_the_target_queue_delay() {
    for (megabits_per_second, round_trip_ms) in [(1000, 1), (300, 80)] {
        for seed in 0..5 {
            let mut link = Link::new(megabits_per_second, round_trip_ms);
            link.jitter = Some((Duration::from_millis(30), StdRng::seed_from_u64(seed)));
            link.send_frame(0, 30 << 20);
            let total_time = link.run_until(|link| !link.frames.is_empty());
            let transfer_time = Duration::from_secs(30 << 20) / link.bytes_per_second as u32;
            assert!(total_time <= 3 * transfer_time, "seed={seed} total_time={total_time:?}");
        }
    }
}

#[test]
fn the_window_adapts_to_a_round_trip_that_changes_during_a_transfer() {
    for round_trips_ms in [[1, 80], [500, 1]] {
        let mut link = Link::new(100, round_trips_ms[0]);
        link.send_frame(0, 60 << 20);
        link.run_until(|link| link.now >= MonotonicTime(1_000_000));
        link.round_trip_time = Duration::from_millis(round_trips_ms[1]);
        link.run_until(|link| link.now >= MonotonicTime(4_000_000));
        let limit_bytes = link.outbox.window.get_limit_bytes() as u32;
        let limit_time = Duration::from_secs(1) * limit_bytes / link.bytes_per_second as u32;
        let expected = link.round_trip_time / 2..link.round_trip_time + Duration::from_millis(100);
        assert!(expected.contains(&limit_time), "limit_time={limit_time:?}");
    }
}

#[test]
fn a_large_message_takes_turns_with_a_larger_one() {
    let mut link = Link::new(100, 1);
    link.send_frame(0, 8 << 20);
    link.send_frame(1, 100 << 10);
    let latency = link.run_until(|link| !link.frames.is_empty());
    assert_eq!(link.frames, [(1, 100 << 10)]);
    assert!(latency <= Duration::from_millis(25), "latency={latency:?}");
}

#[test]
fn each_stream_keeps_its_order_for_any_sizes() {
    for seed in 0..20 {
        let (mut link, mut random) = (Link::new(1000, 1), StdRng::seed_from_u64(seed));
        let mut expected = Vec::new();
        for _ in 0..200 {
            let max_size = 1 << random.random_range(0..=20);
            let frame = (random.random_range(0..3), random.random_range(0..=max_size));
            link.send_frame(frame.0, frame.1);
            expected.push(frame);
            (0..random.random_range(0..4)).for_each(|_| link.run_step());
        }
        link.run_until(|link| link.frames.len() == expected.len());
        link.frames.sort_by_key(|&(stream, _)| stream);
        expected.sort_by_key(|&(stream, _)| stream);
        assert_eq!(link.frames, expected, "seed={seed}");
        assert_eq!((link.outbox.backlog_bytes, link.outbox.window.get_in_flight_bytes()), (0, 0));
    }
}

#[test]
fn a_full_backlog_drops_only_its_own_streams_messages_and_reports_that_once_it_has_room() {
    let mut link = Link::new(10_000, 1);
    link.send_frame(0, MAX_BACKLOG_BYTES);
    link.send_frame(0, 1);
    link.send_frame(1, 1 << 20);
    assert!(!link.outbox.take_loss());
    link.run_until(|link| !link.outbox.has_backlog() && link.packets.is_empty());
    assert_eq!(link.frames, [(1, 1 << 20), (0, MAX_BACKLOG_BYTES)]);
    assert_eq!([link.outbox.take_loss(), link.outbox.take_loss()], [true, false]);
}

#[test]
fn a_silent_peers_backlog_is_dropped_and_leaves_a_gap_in_the_sequence_numbers() {
    let mut link = Link::new(1000, 1000);
    link.send_frame(0, 1 << 20);
    link.run_step();
    let get_last_sequence =
        |link: &Link| decode_header(&link.packets.back().unwrap().1).unwrap().0.sequence;
    let last_sequence = get_last_sequence(&link);
    (0..STALL_TICK_COUNT).for_each(|_| link.outbox.handle_tick());
    assert!(!link.outbox.has_backlog());
    link.send_frame(0, 1);
    link.run_step();
    assert_eq!(get_last_sequence(&link), last_sequence + 2);
}

#[test]
fn a_new_backlog_gets_the_whole_stall_timeout_after_a_packet_that_needed_no_reply() {
    let mut link = Link::new(1000, 80);
    link.send_frame(0, 1);
    link.run_step();
    (1..STALL_TICK_COUNT).for_each(|_| link.outbox.handle_tick());
    link.send_frame(0, 1 << 20);
    link.run_step();
    link.outbox.handle_tick();
    link.run_until(|link| link.frames == [(0, 1), (0, 1 << 20)]);
}
