//! Durations here are arguments, not elapsed time.

use super::*;

fn create_target(counter: u32) -> LocalName {
    format!("object:1.{counter}").parse().unwrap()
}

fn acquire_all_permits(limiter: &Arc<Limiter>, now: Instant, counter: u32) -> Vec<Permit> {
    let target = create_target(counter);
    std::iter::from_fn(|| limiter.acquire_permit(now, target, 0).ok()).collect()
}

/// Returns a limiter whose shard refused one of 100 messages to one target, at the returned time.
fn create_reduced_limiter() -> (Arc<Limiter>, Instant) {
    let now = Instant::now();
    let limiter = Limiter::new(now, Arc::default());
    let acquire_permit = |_| limiter.acquire_permit(now, create_target(1), 0).unwrap();
    let permits: Vec<_> = (0..100).map(acquire_permit).collect();
    permits.iter().for_each(|permit| permit.report_overload(now));
    (limiter, now)
}

#[test]
fn unacknowledged_bytes_are_bounded_and_one_session_leaves_capacity_for_another() {
    let (now, client_bytes) = (Instant::now(), Arc::<AtomicUsize>::default());
    let limiters = [(); 2].map(|()| Limiter::new(now, client_bytes.clone()));
    let mut permits = limiters.each_ref().map(|limiter| acquire_all_permits(limiter, now, 1));
    assert_eq!(permits.each_ref().map(Vec::len), [16 << 10, 8 << 10]);

    permits.iter_mut().flatten().for_each(Permit::release_bytes);
    assert!(limiters[0].acquire_permit(now, create_target(1), 0).is_ok());
    drop(permits);
    assert_eq!(client_bytes.load(Relaxed), 0);
}

#[test]
fn refusals_of_one_round_trip_cut_the_limit_once_and_it_grows_back() {
    let (limiter, now) = create_reduced_limiter();
    assert_eq!(acquire_all_permits(&limiter, now, 1).len(), 75);
    assert_eq!(acquire_all_permits(&limiter, now + 2 * LIMIT_DOUBLING_TIME, 1).len(), 300);
}

#[test]
fn flooded_target_leaves_capacity_for_another() {
    let (limiter, now) = create_reduced_limiter();
    let _flood = acquire_all_permits(&limiter, now, 1);
    assert_eq!(acquire_all_permits(&limiter, now, 2).len(), 38);
}

#[test]
fn old_subscriptions_do_not_count_toward_the_limit() {
    let start = Instant::now();
    let limiter = Limiter::new(start, Arc::default());
    let mut subscriptions = acquire_all_permits(&limiter, start, 1);
    subscriptions.iter_mut().for_each(Permit::release_bytes);
    let now = start + 2 * GENERATION_DURATION;
    limiter.acquire_permit(now, create_target(1), 0).unwrap().report_overload(now);
    assert_eq!(acquire_all_permits(&limiter, now, 1).len(), 4);
}

#[test]
fn ack_delays_cut_the_limit_only_if_they_persist_and_the_session_causes_them() {
    // The interval between acks, the latency of the first, the backlog, and the verdict.
    let cases = [
        (100, 1, MIN_BACKLOG_BYTES, true),
        (10, 1, MIN_BACKLOG_BYTES, false),
        (900, 1, MIN_BACKLOG_BYTES, false),
        (100, 250, MIN_BACKLOG_BYTES, false),
        (100, 1, 0, false),
    ];
    for (interval_ms, first_latency_ms, byte_count, is_overload) in cases {
        let mut now = Instant::now();
        let limiter = Limiter::new(now, Arc::default());
        for latency_ms in [first_latency_ms].into_iter().chain([300; 20]) {
            let permit = limiter.acquire_permit(now, create_target(1), byte_count).unwrap();
            permit.report_ack(now + Duration::from_millis(latency_ms));
            now += Duration::from_millis(interval_ms);
        }
        assert_eq!(limiter.state.lock().get_limit(now).is_finite(), is_overload);
    }
}
