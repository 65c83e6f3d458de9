//! Runs the [policy](vatwork_placement) of automatic placement in this shard, and starts its moves.

use std::time::Duration;

use vatwork_placement::{LoadReport, Move, Offer, Policy, ShardView};
use vatwork_types::{ComponentId, ShardId};

use crate::{
    Kernel,
    identity::HolderId,
    moves::policy::MoveHint,
    scheduler::{Task, TaskKind, TaskState, WorkClass},
    storage::rows::Status,
};

const PLACEMENT_TASK: Task = Task::for_shard(TaskKind::Placement, WorkClass::Foreground);
/// A component stays if a move would stop it for longer.
const MAX_ESTIMATED_PAUSE: Duration = Duration::from_millis(50);

/// Why a shard does not accept an offer.
pub(crate) enum OfferRefusal {
    /// It has no time to spare. The source may offer again after this delay.
    Deferral(Duration),
    Failure(String),
}

/// The export and the import each take about half of the pause.
fn to_move_cost(estimated_pause: Duration) -> Duration {
    estimated_pause / 2
}

struct KernelView<'a> {
    kernel: &'a mut Kernel,
    /// A move waits for every shard that references the component, and no shard knows all of those. So none starts
    /// while any shard is known to be unavailable.
    are_all_shards_available: bool,
}

impl KernelView<'_> {
    fn find_running_holder(&mut self, component: ComponentId) -> Option<HolderId> {
        let holder = self.kernel.find_local_holder(component)?;
        let row = self.kernel.store.find_component(holder)?;
        matches!(row.status, Status::Running).then_some(holder)
    }
}

impl ShardView for KernelView<'_> {
    fn get_load_percent(&self) -> u8 {
        self.kernel.get_sustained_load_percent()
    }

    fn get_own_load_percent(&self) -> u8 {
        self.kernel.get_own_load_percent()
    }

    fn get_destinations(&self) -> &[ShardId] {
        &self.kernel.lifecycle.placer.shared_shards
    }

    fn get_cpu_percent(&self, component: ComponentId) -> f32 {
        let (holder, now) = (self.kernel.get_holder_id(component), self.kernel.now.monotonic);
        self.kernel.activity.get_activity(holder, now).recent_cpu_us_per_s as f32 / 10_000.0
    }

    fn is_hosted(&mut self, component: ComponentId) -> bool {
        self.find_running_holder(component).is_some()
    }

    fn is_movable(&mut self, component: ComponentId) -> bool {
        self.are_all_shards_available
            && self.find_running_holder(component).is_some_and(|holder| {
                !self.kernel.is_pinned(holder)
                    && !self.kernel.is_moving(holder)
                    && self.kernel.estimate_move_pause(holder) <= MAX_ESTIMATED_PAUSE
            })
    }

    fn estimate_move_cost(&mut self, component: ComponentId) -> Duration {
        to_move_cost(self.kernel.estimate_move_pause(self.kernel.get_holder_id(component)))
    }

    fn request_report(&mut self, shard: ShardId) {
        if self.are_all_shards_available {
            self.kernel.channels.get_signals_mut(shard).needs_prompt_ack = true;
        }
    }
}

impl Kernel {
    /// A dedicated or draining shard has no policy.
    pub(super) fn set_automatic_placement(&mut self, is_enabled: bool) {
        let placer = &mut self.lifecycle.placer;
        if !is_enabled || placer.shared_shards.binary_search(&self.shard).is_err() {
            placer.policy = None;
        } else if placer.policy.is_none() {
            placer.policy =
                Some(Box::new(Policy::new(self.now.monotonic, self.shard, placer.seed)));
        }
    }

    pub(crate) fn create_placement_report(&self) -> Option<LoadReport> {
        let policy = self.lifecycle.placer.policy.as_ref()?;
        Some(policy.create_report(self.now.monotonic, self.get_sustained_load_percent()))
    }

    pub(crate) fn receive_placement_report(&mut self, peer: ShardId, report: Option<LoadReport>) {
        if let (Some(policy), Some(report)) = (&mut self.lifecycle.placer.policy, report) {
            policy.record_report(self.now.monotonic, peer, report);
        }
    }

    pub(crate) fn estimate_move_pause(&mut self, component: HolderId) -> Duration {
        self.measure_image(component).estimate_pause()
    }

    pub(super) fn schedule_placement_step(&mut self) {
        if let Some(time) =
            self.lifecycle.placer.policy.as_ref().and_then(|policy| policy.get_deadline())
        {
            self.wake_task_at(PLACEMENT_TASK, time);
        }
    }

    pub(crate) fn run_placement_step(&mut self) -> TaskState {
        let Some(mut policy) = self.lifecycle.placer.policy.take() else { return TaskState::Idle };
        let now = self.now.monotonic;
        let are_all_shards_available = self.lifecycle.placer.down_shards.is_empty()
            && !self.channels.iter_heads().any(|(peer, _)| self.channels.is_stalled(peer, now));
        let request =
            policy.poll_move(now, &mut KernelView { kernel: self, are_all_shards_available });
        if let Some(Move { component, destination, series_length, reason }) = request {
            tracing::debug!(shard = %self.shard, %component, %destination, ?reason, "starting an automatic move");
            let max_pause = policy.get_move_timeout();
            let hint = MoveHint { series_length, load_percent: self.get_sustained_load_percent() };
            if self.start_move(self.get_holder_id(component), destination, max_pause, hint).is_err()
            {
                policy.record_move_end(now, component, false);
            }
        }
        TaskState::from_deadline(self.lifecycle.placer.policy.insert(policy).get_deadline())
    }

    /// Decides whether this shard accepts a move, which is automatic if it has a `hint`. The source's knowledge of it may be out of date.
    pub(crate) fn admit_move(
        &mut self,
        (source, component): (ShardId, ComponentId),
        estimated_pause: Duration,
        hint: Option<&MoveHint>,
    ) -> Result<(), OfferRefusal> {
        if self.is_draining() {
            let cause = "it is draining, until `vatwork cluster undrain-shard`";
            return Err(OfferRefusal::Failure(cause.to_owned()));
        }
        let Some(hint) = hint else { return Ok(()) };
        // A burst slows the arrivals at once, and its end does not hasten them.
        let load_percent = self.get_sustained_load_percent().max(self.get_load_percent());
        let Some(policy) = &mut self.lifecycle.placer.policy else {
            return Err(OfferRefusal::Failure(
                "it takes no part in automatic placement".to_owned(),
            ));
        };
        let cost = to_move_cost(estimated_pause);
        let offer = Offer { component, source, source_percent: hint.load_percent, cost };
        policy.admit_offer(self.now.monotonic, offer, load_percent).map_err(OfferRefusal::Deferral)
    }

    /// The destination of `component` takes no automatic offer for `delay`.
    pub(crate) fn record_move_deferral(&mut self, component: ComponentId, delay: Duration) {
        if let Some(policy) = &mut self.lifecycle.placer.policy {
            policy.record_deferral(self.now.monotonic, component, delay);
            self.schedule_placement_step();
        }
    }

    /// A move of `component` from this shard has passed its commit point, or was aborted.
    pub(crate) fn record_move_end(&mut self, component: HolderId, has_left: bool) {
        let component = self.get_component_id(component);
        self.statistics.move_count += u64::from(has_left);
        self.statistics.aborted_move_count += u64::from(!has_left);
        if let Some(policy) = &mut self.lifecycle.placer.policy {
            let request = policy.record_move_end(self.now.monotonic, component, has_left);
            if let Some(Move { destination, reason, series_length, .. }) =
                request.filter(|_| has_left)
            {
                tracing::info!(shard = %self.shard, %component, %destination, %reason, series_length, "exporting a component automatically");
            }
            self.schedule_placement_step();
        }
    }

    /// `component` resumes in this shard. `hint` is `None` for `Admin.move`.
    pub(crate) fn record_arrival(&mut self, component: HolderId, hint: Option<MoveHint>) {
        let component = self.get_component_id(component);
        if let (Some(policy), Some(hint)) = (&mut self.lifecycle.placer.policy, hint) {
            policy.record_arrival(self.now.monotonic, component, hint.series_length);
        }
    }
}
