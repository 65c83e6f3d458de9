//! Durations here are arguments, not elapsed time.

use std::collections::VecDeque;

use vatwork_abi::NameKind;
use vatwork_types::session::ORDER_GROUP_SHIFT;

use super::*;

const OVERLOAD: Overload = Overload::from_cause(Cause::DownstreamQueue);
const MAX_MESSAGE_COUNT: usize = MAX_UNACKNOWLEDGED_BYTES / MESSAGE_OVERHEAD_BYTES / 2;

fn create_name(order_group: u64, serial: u64) -> LocalName {
    LocalName {
        kind: NameKind::Object,
        epoch: 1,
        counter: order_group << ORDER_GROUP_SHIFT | serial,
    }
}

fn acquire_permits(windows: &Windows, now: Instant, order_group: u64, method: &str) -> Vec<Permit> {
    let acquire = |serial| windows.acquire_permit(now, create_name(order_group, serial), method, 0);
    (0..).map_while(|serial| acquire(serial).ok()).collect()
}

/// Returns windows whose shard refused 100 calls of `forward` to group 1, at the returned time.
fn create_reduced_windows(sheds_load: bool) -> (Windows, Instant) {
    let (windows, now) = (Windows::new(sheds_load, Arc::default()), Instant::now());
    let acquire_permit = |_| windows.acquire_permit(now, create_name(1, 1), "forward", 0).unwrap();
    let permits: Vec<_> = (0..100).map(acquire_permit).collect();
    permits.iter().for_each(|permit| permit.report_overload(now, OVERLOAD, 100));
    (windows, now)
}

#[test]
fn unacknowledged_bytes_are_bounded_and_one_target_leaves_capacity_for_another() {
    let (windows, now) = (Windows::new(true, Arc::default()), Instant::now());
    let mut permits = [1, 2].map(|order_group| acquire_permits(&windows, now, order_group, "add"));
    assert_eq!(permits.each_ref().map(Vec::len), [MAX_MESSAGE_COUNT, MAX_MESSAGE_COUNT / 2]);

    permits.iter_mut().flatten().for_each(Permit::release_bytes);
    assert!(windows.acquire_permit(now, create_name(1, 1), "add", 0).is_ok());
    drop(permits);
    assert_eq!(windows.client_bytes.load(Relaxed), 0);
}

#[test]
fn waiting_messages_are_bounded_too() {
    let (windows, now) = (Windows::new(false, Arc::default()), Instant::now());
    let acquire_permit = |group| windows.acquire_permit(now, create_name(group, 1), "add", 1 << 20);
    let mut permits = Vec::from_iter((0..1000).map_while(|_| acquire_permit(1).ok()));
    assert_eq!(permits.len(), 512);
    assert!(acquire_permit(2).is_ok());
    permits[0].release_bytes();
    assert!(acquire_permit(1).is_ok());
}

#[test]
fn refusals_of_one_round_trip_cut_the_limit_once_and_it_grows_back() {
    let (windows, start) = create_reduced_windows(true);
    for (seconds, expected_count) in [(0, 75), (1, 150), (2, 1200), (5, MAX_MESSAGE_COUNT)] {
        let now = start + Duration::from_secs(seconds);
        assert_eq!(acquire_permits(&windows, now, 1, "forward").len(), expected_count);
    }
}

#[test]
fn refusal_limits_neither_another_target_nor_another_method_and_keeps_its_cause() {
    let (windows, now) = create_reduced_windows(true);
    assert_eq!(acquire_permits(&windows, now, 2, "forward").len(), MAX_MESSAGE_COUNT);
    assert_eq!(acquire_permits(&windows, now, 1, "increment").len(), MAX_MESSAGE_COUNT);
    let _permits = acquire_permits(&windows, now, 1, "forward");
    let result = windows.acquire_permit(now, create_name(1, 7), "forward", 0);
    assert!(matches!(result, Err(Error::Overloaded { overload: OVERLOAD, .. })));
}

#[test]
fn session_that_sheds_no_load_delays_the_excess() {
    let (windows, now) = create_reduced_windows(false);
    let acquire_permit = |_| windows.acquire_permit(now, create_name(1, 1), "forward", 0).unwrap();
    let permits: Vec<_> = (0..2 * MAX_MESSAGE_COUNT).map(acquire_permit).collect();
    assert!(permits[0].can_send(now, 74) && !permits[0].can_send(now, 75));
}

#[test]
fn idle_windows_are_freed_but_limited_ones_are_kept() {
    let (windows, now) = create_reduced_windows(true);
    for order_group in 2..10_000 {
        windows.acquire_permit(now, create_name(order_group, 1), "forward", 0).unwrap();
    }
    assert!(windows.table.lock().windows.len() <= MIN_PRUNED_WINDOW_COUNT + 1);
    assert_eq!(acquire_permits(&windows, now, 1, "forward").len(), 75);
}

/// A link sends 10 messages in a millisecond, except in `stall_ms`. Returns the refusals, and the
/// messages sent and their longest wait in the last 4 s of 10.
fn run_slow_link(offered_count: usize, stall_ms: std::ops::Range<u64>) -> (usize, usize, Duration) {
    let (windows, start) = (Windows::new(true, Arc::default()), Instant::now());
    let (mut queue, mut refusal_count, mut sent_count, mut max_delay) =
        (VecDeque::new(), 0, 0, Duration::ZERO);
    for time_ms in 0..10_000 {
        let now = start + Duration::from_millis(time_ms);
        for _ in 0..offered_count {
            match windows.acquire_permit(now, create_name(1, 1), "add", 0) {
                Ok(permit) => queue.push_back(permit),
                Err(_) => refusal_count += 1,
            }
        }
        let count = if stall_ms.contains(&time_ms) { 0 } else { queue.len().min(10) };
        for mut permit in queue.drain(..count) {
            permit.report_attempt(now);
            if time_ms >= 6000 {
                (sent_count, max_delay) = (sent_count + 1, max_delay.max(now - permit.entered_at));
            }
        }
    }
    (refusal_count, sent_count, max_delay)
}

#[test]
fn queue_in_the_client_is_kept_short_under_overload_and_a_stall_refuses_nothing() {
    let (_, sent_count, max_delay) = run_slow_link(30, 0..0);
    assert_eq!(sent_count, 40_000);
    assert!(max_delay < 2 * MAX_QUEUE_DELAY, "max_delay={max_delay:?}");
    assert_eq!(run_slow_link(7, 1000..2500).0, 0);
}

/// After a cut to one message, 2 calls a millisecond are answered in `latency_ms`. Returns the time of the last refusal.
fn find_last_refusal_ms(latency_ms: u64) -> u64 {
    let (windows, start) = (Windows::new(true, Arc::default()), Instant::now());
    let acquire_permit = |now| windows.acquire_permit(now, create_name(1, 1), "add", 0);
    acquire_permit(start).unwrap().report_overload(start, OVERLOAD, 1);
    let (mut permits, mut last_refusal_ms) = (VecDeque::<Permit>::new(), 0);
    for time_ms in 1..3000 {
        let now = start + Duration::from_millis(time_ms);
        let answer_time = now - Duration::from_millis(latency_ms.min(time_ms));
        while let Some(permit) = permits.pop_front_if(|permit| permit.entered_at <= answer_time) {
            permit.report_answer(now);
        }
        // A burst shows whether a limit remains.
        for _ in 0..if time_ms == 500 { 5000 } else { 2 } {
            match acquire_permit(now) {
                Ok(permit) => permits.push_back(permit),
                Err(_) => last_refusal_ms = time_ms,
            }
        }
    }
    last_refusal_ms
}

#[test]
fn prompt_answers_remove_the_limit_within_300_ms() {
    for (latency_ms, max_time_ms) in [(2, 10), (10, 50), (50, 300), (95, 300)] {
        let time_ms = find_last_refusal_ms(latency_ms);
        assert!((1..=max_time_ms).contains(&time_ms), "latency_ms={latency_ms} time_ms={time_ms}");
    }
}

#[test]
fn answers_that_have_waited_or_precede_the_refusal_leave_the_limit() {
    let (windows, start) = (Windows::new(true, Arc::default()), Instant::now());
    let get_time = |time_ms| start + Duration::from_millis(time_ms);
    let mut permits = Vec::from_iter(
        (0..100).map(|_| windows.acquire_permit(start, create_name(1, 1), "add", 0).unwrap()),
    );
    permits[99].report_overload(start, OVERLOAD, 100);
    permits.drain(..).for_each(|permit| permit.report_answer(get_time(1)));
    let permits = acquire_permits(&windows, get_time(200), 1, "add");
    assert_eq!(permits.len(), 78);
    permits.into_iter().for_each(|permit| permit.report_answer(get_time(290)));
    assert_eq!(acquire_permits(&windows, get_time(290), 1, "add").len(), 80);
}

#[test]
fn prompt_answer_raises_the_limit_of_a_session_that_sheds_no_load_in_proportion() {
    let (windows, start) = create_reduced_windows(false);
    let acquire_permit =
        |_| windows.acquire_permit(start, create_name(1, 1), "forward", 0).unwrap();
    let mut permits = Vec::from_iter((0..10_000).map(acquire_permit));
    let [attempt_time, now] = [1, 26].map(|time_ms| start + Duration::from_millis(time_ms));
    permits[9999].report_attempt(attempt_time);
    permits[9999].report_answer(now);
    assert!(permits[0].can_send(now, 299) && !permits[0].can_send(now, 301));
}
