//! Divides each turn of a worker between the shards that it leads.
//!
//! Foreground, system and background work each have a budget and a fair queue of their own. So a
//! shard's calls never wait for its share of the other two, those have one share of the worker however
//! many shards have any, and none can starve.

use std::{collections::BTreeMap, mem, time::Duration};

use vatwork_types::{
    MonotonicTime, Now, ShardId,
    fair_queue::FairQueue,
    state_machine::{SliceBudget, SliceReport},
};

/// A slice has a fixed cost of a few microseconds.
const MIN_SLICE_BUDGET: Duration = Duration::from_micros(100);
/// An input that arrives during background work waits for about this long.
const BACKGROUND_SLICE_BUDGET: Duration = Duration::from_micros(200);
/// Background work yields until it is this far behind its share, which takes 10 s of saturation. It
/// cannot yield for ever, because foreground work also produces garbage.
const MAX_BACKGROUND_DEFICIT: Duration = Duration::from_millis(2700);
/// A step that seems longer than this was preempted, for which no later move or flush is to wait.
const MAX_SYSTEM_DEBT: Duration = Duration::from_millis(4);

/// What the scheduler needs of a [`Leader`](super::leader::Leader).
pub trait SliceRunner {
    fn get_slice_deadline(&self) -> Option<MonotonicTime>;

    /// Call it only if a slice is due.
    fn run_slice(&mut self, now: Now, budget: SliceBudget) -> SliceReport;
}

#[derive(Default)]
pub struct ShardScheduler {
    foreground: FairQueue<ShardId>,
    system: FairQueue<ShardId>,
    background: FairQueue<ShardId>,
    /// What system steps have cost beyond their budgets.
    system_debt: Duration,
    /// What background steps have cost beyond their budgets while foreground work waited.
    background_debt: Duration,
    /// Whether the previous turn used its whole foreground budget.
    was_turn_full: bool,
    /// How much less than its share background work has had since it last ran out.
    background_deficit: Duration,
    /// Whether this turn began with outputs, and whether the previous one skipped background work.
    has_outputs: bool,
    has_yielded: bool,
    /// How long background slices have taken since it was last read.
    background_time: Duration,
}

impl ShardScheduler {
    /// Returns whether this turn runs slices and proposes batches. Outputs leave only when a turn
    /// ends, so on a saturated thread the acknowledgements and results that are ready get a turn of
    /// their own. See `journal/design/isolation-simulation.md`.
    pub fn begin_turn(&mut self, has_outputs: bool) -> bool {
        self.has_outputs = has_outputs;
        !(mem::take(&mut self.was_turn_full) && has_outputs)
    }

    pub fn take_background_time(&mut self) -> Duration {
        mem::take(&mut self.background_time)
    }

    pub fn run_slices(
        &mut self,
        leaders: &mut BTreeMap<ShardId, impl SliceRunner>,
        read_clock: &impl Fn() -> Now,
    ) {
        let (turn, none) = (SliceBudget::TURN, SliceBudget::default());
        let report = self.run_urgent_slices(leaders, read_clock);
        let cost = report.get_urgent_cost();
        self.was_turn_full = report.foreground_cost >= turn.foreground;
        if !self.was_turn_full {
            self.background_debt = Duration::ZERO;
        }
        self.background_deficit += cost.mul_f64(turn.background.div_duration_f64(turn.foreground));
        let is_starved = self.background_deficit >= MAX_BACKGROUND_DEFICIT;
        // A proposal or an output leaves when the turn ends, so background work waits for the next one.
        let is_awaited = self.has_outputs || !cost.is_zero();
        self.has_yielded = is_awaited && !self.has_yielded && !is_starved;
        if self.has_yielded {
            return;
        }
        let share = if is_starved { turn.background } else { BACKGROUND_SLICE_BUDGET };
        let budget = share.saturating_sub(self.background_debt);
        let create_budget = |background| SliceBudget { background, ..none };
        let start = read_clock().monotonic;
        let cost = share_budget(&mut self.background, leaders, read_clock, budget, create_budget);
        if !cost.is_zero() {
            self.background_time += read_clock().monotonic.duration_since(start);
        }
        self.background_debt = (self.background_debt + cost).saturating_sub(share);
        self.background_deficit = match cost < budget {
            true => Duration::ZERO,
            false => self.background_deficit.saturating_sub(cost),
        };
    }

    /// Alternates between foreground and system work, so that an event which waits for a flush is
    /// still delivered in the batch that has queued it.
    fn run_urgent_slices(
        &mut self,
        leaders: &mut BTreeMap<ShardId, impl SliceRunner>,
        read_clock: &impl Fn() -> Now,
    ) -> SliceReport {
        let (turn, none, mut report) =
            (SliceBudget::TURN, SliceBudget::default(), SliceReport::default());
        loop {
            let budget = turn.foreground.saturating_sub(report.foreground_cost);
            let create_budget = |foreground| SliceBudget { foreground, ..none };
            report.foreground_cost +=
                share_budget(&mut self.foreground, leaders, read_clock, budget, create_budget);
            let budget = turn.system.saturating_sub(self.system_debt + report.system_cost);
            let create_budget = |system| SliceBudget { system, ..none };
            let cost = share_budget(&mut self.system, leaders, read_clock, budget, create_budget);
            report.system_cost += cost;
            if cost.is_zero() {
                break;
            }
        }
        // The debt also counts on a worker with spare time, whose next turn follows at once. Its
        // calls thus get a turn, and their entry leaves, between two long steps.
        let debt = (self.system_debt + report.system_cost).saturating_sub(turn.system);
        self.system_debt = debt.min(MAX_SYSTEM_DEBT);
        report
    }
}

fn is_due(leader: &impl SliceRunner, now: Now) -> bool {
    leader.get_slice_deadline().is_some_and(|deadline| deadline <= now.monotonic)
}

/// Gives the due leaders equal parts of `budget`, and others what one leaves. Returns their total cost.
fn share_budget(
    queue: &mut FairQueue<ShardId>,
    leaders: &mut BTreeMap<ShardId, impl SliceRunner>,
    read_clock: &impl Fn() -> Now,
    budget: Duration,
    create_budget: impl Fn(Duration) -> SliceBudget,
) -> Duration {
    if budget.is_zero() {
        return Duration::ZERO;
    }
    let mut now = read_clock();
    for (&shard, leader) in &*leaders {
        match is_due(leader, now) {
            true => queue.insert(shard),
            false => queue.remove(shard),
        };
    }
    let mut total_cost = Duration::ZERO;
    while total_cost < budget
        && let Some(shard) = queue.get_first()
    {
        let share = ((budget - total_cost) / queue.len() as u32).max(MIN_SLICE_BUDGET);
        let report = leaders
            .get_mut(&shard)
            .filter(|leader| is_due(&**leader, now))
            .map(|leader| leader.run_slice(now, create_budget(share)))
            .unwrap_or_default();
        let cost = report.get_total_cost();
        total_cost += cost;
        // A slice that ends within its budget has no more work of this kind.
        if cost < share {
            queue.remove(shard);
        }
        queue.charge(shard, (cost.as_nanos() as u64).max(1));
        now = read_clock();
    }
    total_cost
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has endless work of each kind whose step cost is not zero.
    #[derive(Default)]
    struct BusyShard {
        step_costs: [Duration; 2],
        total_costs: [Duration; 2],
        system_step_cost: Duration,
        system_cost: Duration,
        /// The foreground work of a shard that has no endless supply.
        call_count: u32,
    }

    impl SliceRunner for BusyShard {
        fn get_slice_deadline(&self) -> Option<MonotonicTime> {
            Some(MonotonicTime(0))
        }

        fn run_slice(&mut self, _: Now, budget: SliceBudget) -> SliceReport {
            if !budget.foreground.is_zero() {
                self.call_count = 0;
            }
            let budgets = [budget.foreground, budget.background];
            let [foreground_cost, background_cost] = [0, 1].map(|index| {
                let cost = run_steps(self.step_costs[index], budgets[index]);
                self.total_costs[index] += cost;
                cost
            });
            let system_cost = run_steps(self.system_step_cost, budget.system);
            self.system_cost += system_cost;
            SliceReport { foreground_cost, system_cost, background_cost }
        }
    }

    fn run_steps(step_cost: Duration, budget: Duration) -> Duration {
        let mut cost = Duration::ZERO;
        while cost < budget && !step_cost.is_zero() {
            cost += step_cost;
        }
        cost
    }

    fn create_shards(step_costs_us: &[[u64; 2]]) -> BTreeMap<ShardId, BusyShard> {
        let create_shard = |costs: &[u64; 2]| BusyShard {
            step_costs: costs.map(Duration::from_micros),
            ..BusyShard::default()
        };
        (0..).map(ShardId).zip(step_costs_us.iter().map(create_shard)).collect()
    }

    fn read_clock() -> Now {
        Now { monotonic: MonotonicTime(0), unix_us: 0 }
    }

    #[test]
    fn busy_shards_get_equal_time_and_background_work_its_share_whatever_the_steps_cost() {
        let mut shards = create_shards(&[[5, 0], [250, 0], [0, 10], [0, 4000]]);
        let mut scheduler =
            ShardScheduler { background_deficit: 2 * MAX_BACKGROUND_DEFICIT, ..Default::default() };
        (0..2000).for_each(|_| scheduler.run_slices(&mut shards, &read_clock));
        let SliceBudget { foreground, background, .. } = SliceBudget::TURN;
        for (shard, budget) in shards.values().zip([foreground, foreground, background, background])
        {
            let turn_count = shard.total_costs.iter().sum::<Duration>().div_duration_f64(budget);
            assert!((980.0..1020.0).contains(&turn_count), "turn_count={turn_count}");
        }
    }

    #[test]
    fn system_work_of_all_shards_has_one_share_whatever_its_steps_cost() {
        for (shard_count, step_cost_us) in [(1, 5), (1, 4000), (2, 250), (20, 1000)] {
            let mut shards = create_shards(&vec![[0, 0]; shard_count + 1]);
            shards.get_mut(&ShardId(0)).unwrap().step_costs[0] = Duration::from_micros(5);
            for shard in shards.values_mut().skip(1) {
                shard.system_step_cost = Duration::from_micros(step_cost_us);
            }
            let mut scheduler = ShardScheduler::default();
            (0..2000).for_each(|_| scheduler.run_slices(&mut shards, &read_clock));
            let foreground_cost = shards[&ShardId(0)].total_costs[0];
            for shard in shards.values().skip(1) {
                let ratio =
                    (shard.system_cost * shard_count as u32).div_duration_f64(foreground_cost);
                assert!((0.25..0.28).contains(&ratio), "shard_count={shard_count} ratio={ratio}");
            }
        }
    }

    #[test]
    fn background_work_yields_while_foreground_work_is_left_over_but_not_for_ever() {
        let (mut shards, mut scheduler) =
            (create_shards(&[[5, 0], [0, 250]]), ShardScheduler::default());
        let mut measure_background_percent = |duration: Duration| {
            shards.values_mut().for_each(|shard| shard.total_costs = Default::default());
            while shards[&ShardId(0)].total_costs[0] < duration {
                scheduler.run_slices(&mut shards, &read_clock);
            }
            100.0 * shards[&ShardId(1)].total_costs[1].div_duration_f64(duration)
        };
        let percents =
            [10, 10].map(|seconds| measure_background_percent(Duration::from_secs(seconds)));
        assert_eq!(percents.map(f64::round), [7.0, 33.0]);
    }

    #[test]
    fn turn_with_outputs_runs_no_background_work_unless_the_previous_one_ran_none() {
        let (mut shards, mut scheduler) = (create_shards(&[[0, 10]]), ShardScheduler::default());
        let costs_us = [false, true, false, true, true].map(|has_outputs| {
            scheduler.begin_turn(has_outputs);
            scheduler.run_slices(&mut shards, &read_clock);
            mem::take(&mut shards.get_mut(&ShardId(0)).unwrap().total_costs[1]).as_micros()
        });
        assert_eq!(costs_us, [200, 0, 200, 0, 200]);
    }

    #[test]
    fn outputs_get_a_turn_of_their_own_only_after_a_full_turn_and_never_twice_in_a_row() {
        for (step_cost_us, expected) in [(5, [true, false, true, false]), (0, [true; 4])] {
            let mut shards = create_shards(&[[step_cost_us, 0]]);
            let mut scheduler = ShardScheduler::default();
            let mut run_turn = |has_outputs| {
                let runs_slices = scheduler.begin_turn(has_outputs);
                if runs_slices {
                    scheduler.run_slices(&mut shards, &read_clock);
                }
                runs_slices
            };
            assert_eq!([true; 4].map(&mut run_turn), expected);
            assert_eq!([false; 4].map(&mut run_turn), [true; 4]);
        }
    }

    #[test]
    fn call_is_served_in_the_next_turn_although_its_shard_and_others_are_busy() {
        let mut shards = create_shards(&[[5, 5], [5, 5], [0, 5], [0, 5]]);
        let mut scheduler = ShardScheduler::default();
        for turn_index in 0..100 {
            shards.get_mut(&ShardId(3)).unwrap().call_count += u32::from(turn_index % 5 == 0);
            scheduler.run_slices(&mut shards, &read_clock);
            assert_eq!(shards[&ShardId(3)].call_count, 0, "turn_index={turn_index}");
        }
    }
}
