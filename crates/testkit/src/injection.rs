//! Repeats a workflow with an upgrade or a fault injected at each of its steps.

use std::{cell::Cell, rc::Rc};

use crate::TestCluster;

/// The step at which one run of [`for_each_step`] injects its action.
#[must_use = "pass it to TestCluster::inject_at()"]
pub struct InjectionPoint {
    step_index: u64,
    was_reached: Rc<Cell<bool>>,
}

pub(crate) struct Injection {
    /// Its `step_index` counts down.
    point: InjectionPoint,
    action: Box<dyn FnOnce(&mut TestCluster)>,
}

/// Runs `workflow` with the injection point before step 0, then before step 1, and so on, until a
/// run ends without reaching its point. Returns the number of runs that reached theirs.
///
/// Each run creates its own cluster and calls [`TestCluster::inject_at`] after its set-up.
#[track_caller]
pub fn for_each_step(mut workflow: impl FnMut(InjectionPoint)) -> u64 {
    let mut step_index = 0;
    loop {
        // The test harness shows this output if the run fails.
        println!("injecting at step_index={step_index}");
        let was_reached = Rc::new(Cell::new(false));
        workflow(InjectionPoint { step_index, was_reached: was_reached.clone() });
        if !was_reached.get() {
            assert!(step_index > 0, "the workflow ran no step after calling inject_at()");
            return step_index;
        }
        step_index += 1;
    }
}

impl TestCluster {
    /// Runs `action` once, at `point`, counting steps from now. It can use the whole cluster.
    pub fn inject_at(&mut self, point: InjectionPoint, action: impl FnOnce(&mut Self) + 'static) {
        self.injection = Some(Injection { point, action: Box::new(action) });
    }

    /// Ends the steps that can be injected into, so that the checks after a workflow add no runs.
    pub fn cancel_injection(&mut self) {
        self.injection = None;
    }

    pub(crate) fn run_due_injection(&mut self) -> bool {
        let injection = self.injection.take_if(|injection| injection.point.step_index == 0);
        let Some(Injection { point, action }) = injection else { return false };
        point.was_reached.set(true);
        action(self);
        true
    }

    pub(crate) fn count_injection_step(&mut self) {
        if let Some(injection) = &mut self.injection {
            injection.point.step_index -= 1;
        }
    }
}
