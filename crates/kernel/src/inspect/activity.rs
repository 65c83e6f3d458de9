//! Counts each component's deliveries, failures and CPU time. The counts are volatile, because
//! storing them would add a write to each delivery.

use rustc_hash::FxHashMap;
use vatwork_types::{MonotonicTime, inspect::ComponentActivity, method_counts::ComponentMethods};

use super::method_meter::{IncarnationMethods, MethodSample, ModuleMethods};
use crate::identity::HolderId;

/// The recent load covers the current period and the one before it.
const PERIOD_US: u64 = 5_000_000;

#[derive(Default)]
struct Counters {
    delivery_count: u64,
    failure_count: u64,
    has_incarnation_delivery: bool,
    /// Of the current incarnation and of the one before it.
    methods: [IncarnationMethods; 2],
    cpu_ns: u64,
    period: u64,
    /// The CPU time in `period - 1` and in `period`.
    period_cpu_ns: [u64; 2],
}

impl Counters {
    fn get_period_cpu_ns(&self, period: u64) -> [u64; 2] {
        match period - self.period {
            0 => self.period_cpu_ns,
            1 => [self.period_cpu_ns[1], 0],
            _ => [0, 0],
        }
    }
}

pub struct ActivityMeter {
    pub traps: super::recent_traps::RecentTraps,
    pub letter_report: crate::delivery::letter_reports::LetterReport,
    start_time: MonotonicTime,
    components: FxHashMap<HolderId, Counters>,
    pub modules: ModuleMethods,
}

impl ActivityMeter {
    pub fn new(start_time: MonotonicTime) -> Self {
        Self {
            start_time,
            components: FxHashMap::default(),
            modules: ModuleMethods::default(),
            traps: Default::default(),
            letter_report: Default::default(),
        }
    }

    pub fn record_delivery(
        &mut self,
        component: HolderId,
        is_failure: bool,
        sample: Option<&MethodSample>,
    ) {
        let counters = self.components.entry(component).or_default();
        if let Some(sample) = sample {
            counters.methods[0].add_sample(sample);
        }
        counters.delivery_count += 1;
        counters.has_incarnation_delivery = true;
        counters.failure_count += u64::from(is_failure);
    }

    /// Counts a failed delivery for a method that the current incarnation lacks, if the previous one has run it.
    pub fn record_missing_method(&mut self, component: HolderId, kind: &str, method: &str) {
        if let Some(Counters { methods: [current, previous], .. }) =
            self.components.get_mut(&component)
        {
            current.add_removed_method_call(previous, kind, method);
        }
    }

    /// Does nothing before the first delivery to `owner`, or once its counts are removed.
    pub fn add_cpu_time(&mut self, owner: HolderId, cpu_ns: u64, now: MonotonicTime) {
        let period = self.get_elapsed_us(now) / PERIOD_US;
        if let Some(counters) = self.components.get_mut(&owner) {
            let [previous_ns, current_ns] = counters.get_period_cpu_ns(period);
            (counters.period, counters.period_cpu_ns) =
                (period, [previous_ns, current_ns + cpu_ns]);
            counters.cpu_ns += cpu_ns;
        }
    }

    pub fn record_upgrade(&mut self, component: HolderId) {
        if let Some(counters) = self.components.get_mut(&component) {
            counters.has_incarnation_delivery = false;
            counters.methods[1] = std::mem::take(&mut counters.methods[0]);
        }
    }

    pub fn get_methods(&self, component: HolderId) -> ComponentMethods {
        let [current_incarnation, previous_incarnation] =
            self.components.get(&component).map_or_else(Default::default, |counters| {
                counters.methods.each_ref().map(IncarnationMethods::list_counts)
            });
        // If a component moves between leaders that share this value, a rollout misses some of its deliveries.
        let counter_id = self.start_time.0;
        ComponentMethods { counter_id, current_incarnation, previous_incarnation }
    }

    /// Whether the current incarnation of `component` has had a delivery under this leader.
    pub fn has_incarnation_delivery(&self, component: HolderId) -> bool {
        self.components.get(&component).is_some_and(|counters| counters.has_incarnation_delivery)
    }

    /// The counts last as long as the exit record.
    pub fn remove_component(&mut self, component: HolderId) {
        self.components.remove(&component);
    }

    pub fn get_activity(&self, component: HolderId, now: MonotonicTime) -> ComponentActivity {
        let (elapsed_us, idle) = (self.get_elapsed_us(now), Counters::default());
        let counters = self.components.get(&component).unwrap_or(&idle);
        let recent_cpu_ns: u64 = counters.get_period_cpu_ns(elapsed_us / PERIOD_US).iter().sum();
        let recent_us = elapsed_us.min(PERIOD_US + elapsed_us % PERIOD_US);
        ComponentActivity {
            measured_ms: elapsed_us / 1000,
            delivery_count: counters.delivery_count,
            failure_count: counters.failure_count,
            cpu_us: counters.cpu_ns / 1000,
            recent_cpu_us_per_s: recent_cpu_ns * 1000 / recent_us.max(1),
        }
    }

    fn get_elapsed_us(&self, now: MonotonicTime) -> u64 {
        now.duration_since(self.start_time).as_micros() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COMPONENT: HolderId = HolderId { counter: 7, ..HolderId::KERNEL };

    fn get_time(second: u64) -> MonotonicTime {
        MonotonicTime((1000 + second) * 1_000_000)
    }

    #[test]
    fn recent_load_follows_the_cpu_time_and_the_totals_remain() {
        let mut meter = ActivityMeter::new(get_time(0));
        for second in 0..22 {
            meter.record_delivery(COMPONENT, second % 2 == 0, None);
            meter.add_cpu_time(COMPONENT, 250_000_000, get_time(second));
            let activity = meter.get_activity(COMPONENT, get_time(second + 1));
            assert_eq!(activity.recent_cpu_us_per_s, 250_000, "second={second}");
        }
        let expected = ComponentActivity {
            measured_ms: 32_000,
            delivery_count: 22,
            failure_count: 11,
            cpu_us: 5_500_000,
            recent_cpu_us_per_s: 0,
        };
        assert_eq!(meter.get_activity(COMPONENT, get_time(32)), expected);
    }

    #[test]
    fn cleanup_of_a_removed_component_creates_no_counters() {
        let mut meter = ActivityMeter::new(get_time(0));
        meter.record_delivery(COMPONENT, false, None);
        meter.remove_component(COMPONENT);
        meter.add_cpu_time(COMPONENT, 1000, get_time(1));
        assert!(meter.components.is_empty());
    }
}
