//! A timer's delay is elapsed time, whatever the wall clocks of the leaders show.

use std::time::Duration;

use crate::support::*;

const DELAY: Duration = Duration::from_secs(40);
const TWO_DAYS_US: i64 = 2 * 86_400_000_000;

fn step_wall_clock(client: &mut Client, step_us: i64) {
    client.now.unix_us = client.now.unix_us.strict_add_signed(step_us);
}

/// Sets a timer, calls `disturb` every `period` until it fires, and returns how long that took.
fn measure_timer(period: Duration, disturb: impl Fn(&mut Client)) -> Duration {
    let mut client = Client::new(1);
    let root = client.spawn_service(1).root;
    let start_time = client.now.monotonic;
    client.call_method::<()>(root, "set_timers", [DELAY.as_micros() as u64]);
    let mut disturbance_time = start_time + period;
    while client.get_statistics(1).notification_count == 0 {
        assert!(client.now.monotonic < start_time + 10 * DELAY, "the timer did not fire");
        if client.now.monotonic >= disturbance_time {
            disturbance_time = disturbance_time + period;
            disturb(&mut client);
        }
        client.run_round();
    }
    client.now.monotonic.duration_since(start_time)
}

#[test]
fn wall_clock_steps_do_not_change_a_delay() {
    for step_us in [TWO_DAYS_US, -TWO_DAYS_US] {
        let elapsed = measure_timer(DELAY / 3, |client| step_wall_clock(client, step_us));
        assert!((DELAY..DELAY + 10 * ROUND_TIME).contains(&elapsed), "elapsed={elapsed:?}");
    }
}

#[test]
fn skew_between_leaders_does_not_change_a_delay() {
    for step_us in [TWO_DAYS_US, -TWO_DAYS_US] {
        let elapsed = measure_timer(DELAY * 3 / 4, |client| {
            step_wall_clock(client, step_us);
            client.restart_leader(1);
        });
        assert!((DELAY..DELAY + DELAY / 16).contains(&elapsed), "elapsed={elapsed:?}");
    }
}

#[test]
fn timer_of_an_idle_shard_fires_despite_frequent_failovers() {
    let elapsed = measure_timer(Duration::from_secs(3), |client| client.restart_leader(1));
    assert!((DELAY..2 * DELAY).contains(&elapsed), "elapsed={elapsed:?}");
}

#[test]
fn time_without_a_leader_does_not_count_toward_a_delay() {
    let downtime = DELAY / 2;
    let elapsed = measure_timer(DELAY * 7 / 8, |client| {
        client.advance_time(downtime);
        client.restart_leader(1);
    });
    assert!((DELAY..DELAY + DELAY / 16).contains(&(elapsed - downtime)), "elapsed={elapsed:?}");
}
