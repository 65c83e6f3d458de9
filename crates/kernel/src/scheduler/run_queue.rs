//! The runnable tasks, and the timers of the others.

use std::collections::{BTreeSet, hash_map::Entry};

use rustc_hash::FxHashMap;
use vatwork_types::{ComponentId, MonotonicTime};

use super::{FairTree, Task, WorkClass};
use crate::{trees::Owners, tuning::CLASS_COST_FACTORS};

#[derive(Default)]
struct ClassQueue {
    tasks: FairTree<Task>,
    /// Those in the state `AfterOthers`.
    postponed_tasks: Vec<(Task, Owners)>,
    /// How much more than its share the class has had, times its cost factor.
    debt: u64,
}

struct RunnableTask {
    owners: Owners,
    /// The value of `step_count` when the task became runnable.
    wait_start: u64,
}

#[derive(Default)]
pub struct RunQueue {
    classes: [ClassQueue; WorkClass::ALL.len()],
    runnable_tasks: FxHashMap<Task, RunnableTask>,
    /// The earliest wake time of each task, and the same in order.
    timers: FxHashMap<Task, (MonotonicTime, Owners)>,
    timer_order: BTreeSet<(MonotonicTime, Task)>,
    step_count: u64,
}

impl RunQueue {
    pub fn shrink_to_fit(&mut self) {
        self.runnable_tasks.shrink_to_fit();
        self.timers.shrink_to_fit();
    }

    pub fn wake_task(&mut self, task: Task, get_owners: impl FnOnce() -> Owners) {
        if let Entry::Vacant(entry) = self.runnable_tasks.entry(task) {
            let owners = get_owners();
            self.classes[task.class as usize].tasks.insert(task, &owners);
            entry.insert(RunnableTask { owners, wait_start: self.step_count });
        }
    }

    /// Returns the task's owners if it was runnable.
    pub fn remove_task(&mut self, task: Task) -> Option<Owners> {
        let RunnableTask { owners, .. } = self.runnable_tasks.remove(&task)?;
        self.classes[task.class as usize].tasks.remove(task, &owners);
        Some(owners)
    }

    /// A task has one timer, so a later `time` than its current one is ignored.
    pub fn wake_task_at(&mut self, task: Task, time: MonotonicTime, owners: Owners) {
        match self.timers.get(&task) {
            Some((previous_time, _)) if *previous_time <= time => return,
            Some((previous_time, _)) => _ = self.timer_order.remove(&(*previous_time, task)),
            None => {}
        }
        self.timers.insert(task, (time, owners));
        self.timer_order.insert((time, task));
    }

    pub fn cancel_timer(&mut self, task: Task) {
        if let Some((time, _)) = self.timers.remove(&task) {
            self.timer_order.remove(&(time, task));
        }
    }

    pub fn postpone_task(&mut self, task: Task, owners: Owners) {
        let tasks = &mut self.classes[task.class as usize].postponed_tasks;
        if tasks.iter().all(|(other, _)| *other != task) {
            tasks.push((task, owners));
        }
    }

    /// Wakes the postponed tasks, and those whose timers are due.
    pub fn begin_slice(&mut self, now: MonotonicTime) {
        while let Some(&(_, task)) = self.timer_order.first().filter(|(time, _)| *time <= now) {
            self.timer_order.pop_first();
            let (_, owners) = self.timers.remove(&task).expect("ordered timer has a record");
            self.wake_task(task, || owners);
        }
        WorkClass::ALL.into_iter().for_each(|class| self.resume_postponed_tasks(class));
    }

    fn resume_postponed_tasks(&mut self, class: WorkClass) {
        while let Some((task, owners)) = self.classes[class as usize].postponed_tasks.pop() {
            self.wake_task(task, || owners);
        }
    }

    pub fn get_timer_deadline(&self) -> Option<MonotonicTime> {
        self.timer_order.first().map(|(time, _)| *time)
    }

    pub fn has_work(&self, class: WorkClass) -> bool {
        let queue = &self.classes[class as usize];
        !queue.tasks.is_empty() || !queue.postponed_tasks.is_empty()
    }

    /// Removes the next task of `classes`, for a step that [`Self::charge_step`] ends.
    pub fn pop_task(&mut self, classes: &[WorkClass]) -> Option<(Task, Owners)> {
        let candidates = classes.iter().copied().filter(|class| self.has_work(*class));
        let class = candidates.min_by_key(|class| self.classes[*class as usize].debt)?;
        let min_debt = self.classes[class as usize].debt;
        for &class in classes {
            let debt = &mut self.classes[class as usize].debt;
            *debt = debt.saturating_sub(min_debt);
        }
        if self.classes[class as usize].tasks.is_empty() {
            self.resume_postponed_tasks(class);
        }
        let task = self.classes[class as usize].tasks.get_first()?;
        self.step_count += 1;
        Some((task, self.remove_task(task)?))
    }

    pub fn charge_step(&mut self, task: Task, owners: &[ComponentId], cost_ns: u64) {
        let queue = &mut self.classes[task.class as usize];
        queue.tasks.charge(task, owners, cost_ns);
        queue.debt += cost_ns * CLASS_COST_FACTORS[task.class as usize];
    }

    /// A number that stays the same while a foreground task gets no step, or while no task does.
    /// `None` if none is runnable.
    pub fn find_oldest_wait(&self) -> Option<u64> {
        let starts = self.runnable_tasks.iter().map(|(task, runnable)| match task.class {
            WorkClass::Foreground => runnable.wait_start,
            _ => self.step_count,
        });
        starts.min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scheduler::TaskKind;

    const ALARMS: Task = Task::for_shard(TaskKind::Alarms, WorkClass::Foreground);
    const MODULES: Task = Task::for_shard(TaskKind::Modules, WorkClass::Foreground);

    /// Runs a step of 1 µs, after which its task stays runnable.
    fn run_step(queue: &mut RunQueue, classes: &[WorkClass]) -> Task {
        let (task, owners) = queue.pop_task(classes).unwrap();
        queue.wake_task(task, Owners::default);
        queue.charge_step(task, &owners, 1000);
        task
    }

    #[test]
    fn busy_classes_share_the_time_by_their_cost_factors() {
        let mut queue = RunQueue::default();
        for class in WorkClass::ALL {
            queue.wake_task(Task::for_shard(TaskKind::Sweep, class), Owners::default);
        }
        let mut costs = [0; WorkClass::ALL.len()];
        for _ in 0..10_000 {
            let index = run_step(&mut queue, &WorkClass::ALL).class as usize;
            costs[index] += CLASS_COST_FACTORS[index];
        }
        assert!(costs.iter().all(|cost| cost.abs_diff(costs[0]) <= 12), "costs={costs:?}");
    }

    #[test]
    fn postponed_task_waits_for_its_class_to_empty_or_for_the_next_slice() {
        let mut queue = RunQueue::default();
        queue.wake_task(ALARMS, Owners::default);
        queue.postpone_task(MODULES, Owners::default());
        assert_eq!([0; 3].map(|_| run_step(&mut queue, &WorkClass::ALL)), [ALARMS; 3]);
        queue.begin_slice(MonotonicTime(0));
        assert_eq!(queue.pop_task(&WorkClass::ALL).unwrap().0, MODULES);

        queue.postpone_task(MODULES, Owners::default());
        queue.remove_task(ALARMS);
        assert_eq!(run_step(&mut queue, &WorkClass::ALL), MODULES);
    }

    #[test]
    fn earliest_timer_of_a_task_wakes_it_once() {
        let mut queue = RunQueue::default();
        for time in [30, 10, 20] {
            queue.wake_task_at(ALARMS, MonotonicTime(time), Owners::default());
        }
        queue.begin_slice(MonotonicTime(9));
        assert!(!queue.has_work(WorkClass::Foreground));
        queue.begin_slice(MonotonicTime(10));
        assert!(queue.has_work(WorkClass::Foreground));
        assert_eq!(queue.get_timer_deadline(), None);
    }

    #[test]
    fn oldest_wait_stays_the_same_while_a_foreground_task_gets_no_step() {
        let mut queue = RunQueue::default();
        assert_eq!(queue.find_oldest_wait(), None);
        queue.wake_task(ALARMS, Owners::default);
        queue.wake_task(Task::for_shard(TaskKind::Sweep, WorkClass::Sweep), Owners::default);
        let wait = queue.find_oldest_wait();
        run_step(&mut queue, &[WorkClass::Sweep]);
        assert_eq!(queue.find_oldest_wait(), wait);
        run_step(&mut queue, &[WorkClass::Foreground]);
        assert_ne!(queue.find_oldest_wait(), wait);
    }
}
