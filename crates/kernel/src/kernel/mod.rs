//! The kernel's state and entry points.

mod inbound_frames;
pub(crate) mod open_batch;
mod slices;
mod tasks;
pub(crate) mod unconfirmed_writes;

use std::rc::Rc;

use bytes::Bytes;
use inbound_frames::InboundFrames;
use open_batch::OpenBatch;
use vatwork_abi::ModuleHash;
use vatwork_types::{
    Now, ShardId,
    engine::Engine,
    inspect::ShardStatistics,
    request::{Principal, ReplyAddress, RequestError, Response, ShardRequest},
    state::StateReader,
    state_machine::Output,
};

use crate::{
    KernelConfig,
    channels::Channels,
    delivery::executions::Executions,
    flow_control::{
        admission::Admission, backoff::Backoff, downstream::Downstream, ingress::Ingress,
    },
    forced_recovery::ForcedRecovery,
    identity::HolderId,
    inspect::activity::ActivityMeter,
    keys::Keys,
    lifecycle::{Lifecycle, sweeper::Sweeper},
    moves::Moves,
    names::NameAllocator,
    ordering::Ordering,
    promises::{forwarding::Forwarding, settlements::Settlements},
    quota::disk_limits::DiskLimits,
    scheduler::{GarbageQueue, Scheduler},
    session::Sessions,
    storage::{
        CacheAccount, Store,
        schema::{
            ChargeKey, ConfirmedEpochKey, EpochFenceKey, FailedWatcherKey, HeaderKey,
            OrderingSwitchKey, RegistrationKey, SCHEMA_VERSION,
        },
    },
    streams::Streams,
    time::{alarms::Alarms, service_clock::ServiceClock},
    trees::Trees,
};

/// The leader logic of one shard. It is driven as a [`vatwork_types::state_machine::LeaderStateMachine`].
pub struct Kernel {
    pub(crate) shard: ShardId,
    pub(crate) config: KernelConfig,
    pub(crate) engine: Rc<dyn Engine>,
    pub(crate) now: Now,
    pub(crate) clock: ServiceClock,
    pub(crate) store: Store,
    cache_account: CacheAccount,
    pub(crate) names: NameAllocator,

    pub(crate) admission: Admission,
    pub(crate) alarms: Alarms,
    pub(crate) backoff: Backoff,
    pub(crate) channels: Channels,
    pub(crate) downstream: Downstream,
    pub(crate) disk_limits: DiskLimits,
    pub(crate) executions: Executions,
    pub(crate) forced_recovery: Option<ForcedRecovery>,
    pub(crate) forwarding: Forwarding,
    pub(crate) ingress: Ingress,
    pub(crate) keys: Keys,
    pub(crate) lifecycle: Lifecycle,
    pub(crate) moves: Moves,
    pub(crate) ordering: Ordering,
    pub(crate) quota_waits: crate::quota::waits::QuotaWaits,
    pub(crate) scheduler: Scheduler,
    pub(crate) sessions: Sessions,
    pub(crate) settlements: Settlements,
    pub(crate) streams: Streams,
    pub(crate) sweeper: Sweeper,
    pub(crate) trees: Trees,
    unconfirmed_batches: unconfirmed_writes::UnconfirmedBatches,
    pub(crate) garbage: GarbageQueue,
    pub(crate) statistics: ShardStatistics,
    pub(crate) activity: ActivityMeter,

    pub(crate) batch: OpenBatch,
    generation: u32,
    /// The batch that holds an epoch not yet in use.
    epoch_batch_number: Option<u64>,
    inbound_frames: InboundFrames,
}

impl Kernel {
    /// `reader` must show every committed write. `seed` varies the placement of new components.
    pub fn new(
        shard: ShardId,
        generation: u32,
        config: KernelConfig,
        reader: Box<dyn StateReader>,
        engine: Rc<dyn Engine>,
        seed: u64,
        now: Now,
    ) -> Self {
        let mut store = Store::new(reader);
        store.body_sharing = config.body_sharing;
        let is_new = store.load_table::<HeaderKey>().is_empty();
        store.load_table::<EpochFenceKey>();
        store.load_routes();
        store.load_residences();
        let header = store.get_header_mut();
        assert!(
            is_new || header.schema_version == SCHEMA_VERSION,
            "shard={shard} has schema_version={}, but this build reads {SCHEMA_VERSION}",
            header.schema_version
        );
        if is_new {
            (header.schema_version, header.epoch) = (SCHEMA_VERSION, config.epoch_origin.into());
        }
        // A restore stores its generation, which the caller's copy of the cluster map may lack.
        let generation = match (header.epoch >> 32) as u32 {
            0 => generation,
            stored_generation => stored_generation,
        };
        let is_forced = header.forced_recovery_count != config.forced_recovery_count;
        let mut kernel = Self {
            clock: ServiceClock::new(header.service_time_us, now.monotonic),
            garbage: GarbageQueue::new(header.garbage.end - header.garbage.start),
            forced_recovery: is_forced.then(|| ForcedRecovery::new(seed, &mut store)),
            cache_account: CacheAccount::new(config.cache_usage.clone()),
            channels: Channels::new(config.lazy_frame_delay),
            admission: Admission::new(config.queue_budget_bytes),
            shard,
            config,
            engine,
            now,
            store,
            names: NameAllocator::default(),
            alarms: Alarms::default(),
            backoff: Backoff::default(),
            downstream: Downstream::default(),
            disk_limits: DiskLimits::default(),
            executions: Executions::default(),
            forwarding: Forwarding::default(),
            ingress: Ingress::default(),
            keys: Keys::default(),
            lifecycle: Lifecycle::new(seed),
            moves: Moves::default(),
            ordering: Ordering::default(),
            quota_waits: Default::default(),
            scheduler: Scheduler::default(),
            sessions: Sessions::default(),
            settlements: Settlements::default(),
            streams: Streams::default(),
            sweeper: Sweeper::default(),
            trees: Trees::default(),
            unconfirmed_batches: Default::default(),
            statistics: ShardStatistics::default(),
            activity: ActivityMeter::new(now.monotonic),
            batch: OpenBatch::new(now.monotonic),
            generation,
            epoch_batch_number: None,
            inbound_frames: InboundFrames::default(),
        };
        if !is_forced {
            kernel.resume_work();
        }
        kernel
    }

    fn resume_work(&mut self) {
        self.propose_epoch();
        self.store.remove(crate::storage::schema::UnconfirmedWritesKey(()));
        self.store.load_table::<crate::storage::schema::UnsentClaimKey>();
        self.store.load_table::<ChargeKey>();
        self.store.load_table::<OrderingSwitchKey>();
        self.store.load_table::<RegistrationKey>();
        self.store.load_table::<FailedWatcherKey>();
        self.load_lanes();
        self.load_channels();
        self.load_delayed_results();
        self.load_settlements();
        self.load_ordering();
        self.load_moves();
        self.update_alarm_task();
        self.load_sweeps();
        self.load_exit_records();
        self.load_streams();
        self.wake_garbage_task();
        self.load_terminated_trees();
        self.load_module_uses();
        self.report_admin_records();
        self.begin_restore_hook_scan(self.generation);
    }

    /// Ends every session, and continues with names that no lost commit can have issued.
    pub(crate) fn start_generation(&mut self, seed: u64) {
        let offset = (seed % u64::from(u32::MAX)) as u32 + 1;
        self.generation = self.generation.wrapping_add(offset).max(1);
        self.resume_work();
    }

    pub fn handle_request(
        &mut self,
        now: Now,
        reply_to: ReplyAddress,
        principal: Principal,
        request: ShardRequest,
    ) {
        self.set_time(now);
        if let Some(message) =
            self.forced_recovery.as_ref().and_then(ForcedRecovery::describe_conflict)
        {
            let error = match request {
                ShardRequest::Session { .. } => RequestError::ShardLost { message },
                _ => RequestError::Conflict { message },
            };
            return self.send_response(reply_to, Response::Refused(error));
        }
        self.receive_request(reply_to, principal, request);
    }

    /// Handles the payload of an [`Output::Frame`] of the shard `source`.
    pub fn handle_frame(&mut self, now: Now, source: ShardId, payload: Bytes) {
        self.set_time(now);
        if !self.receive_comparison(source, &payload) {
            self.apply_or_queue_frame(source, payload);
        }
    }

    /// Frames to `destination` may have been lost, so the next batch repeats them.
    pub fn handle_route_reset(&mut self, now: Now, destination: ShardId) {
        self.set_time(now);
        self.channels.restart_transmission(destination);
        self.schedule_remaining_frames();
    }

    /// Answers an [`Output::FetchModule`]. `None` means that the registry lacks `module`.
    pub fn handle_module(&mut self, now: Now, module: ModuleHash, wasm: Option<Bytes>) {
        self.set_time(now);
        self.receive_module(module, wasm);
    }

    pub fn release_caches(&mut self) {
        self.store.release_caches();
        self.cache_account.set_used_bytes(0);
        self.scheduler.shrink_to_fit();
        self.sessions.shrink_to_fit();
    }

    /// Call this at the takeover and then every 100 ms, so that a stall differs from idle time, and
    /// an idle kernel frees memory for others.
    pub fn handle_tick(&mut self, now: Now) {
        self.set_time(now);
        self.clock.record_tick(now.monotonic, self.config.read_thread_cpu_time);
        self.evict_rows();
    }

    /// Each slice and each tick does this.
    pub fn evict_rows(&mut self) {
        self.store.evict_rows(&self.config, &mut self.cache_account);
    }

    pub fn get_statistics(&self) -> ShardStatistics {
        ShardStatistics {
            epoch: self.names.get_epoch(),
            queued_event_count: self.scheduler.get_total_queue_length(),
            outbox_row_count: self.channels.count_unacknowledged_items(),
            pending_sweep_count: self.sweeper.get_job_count() + self.garbage.len(),
            storage_quota_bytes: self.get_shard_quota(),
            load_percent: self.get_sustained_load_percent(),
            stream_retained_bytes: self.streams.get_retained_bytes(),
            ..self.statistics.clone()
        }
    }

    /// Releases `response` with the next batch.
    pub fn send_response(&mut self, reply_to: ReplyAddress, response: Response) {
        self.batch.push_output(Output::Response { reply_to, response });
    }

    pub(crate) fn set_time(&mut self, now: Now) {
        self.now = now;
        self.clock.record_reading(now.monotonic);
        self.record_pause();
    }

    fn propose_epoch(&mut self) {
        let header = self.store.get_header_mut();
        let previous = header.epoch as u32;
        let sequence = previous.checked_add(1).expect("epochs are exhausted");
        header.epoch = u64::from(self.generation) << 32 | u64::from(sequence);
        self.store.get_slot(ConfirmedEpochKey(())).get_or_insert(previous);
        self.epoch_batch_number = Some(self.batch.get_number());
        self.batch.request_commit();
    }

    /// Whether `holder` was created before the backup that this shard was restored from.
    pub(crate) fn is_restored_holder(&self, holder: HolderId) -> bool {
        (holder.epoch >> 32) as u32 != self.generation
    }

    pub(crate) fn is_replication_congested(&self) -> bool {
        self.store.get_unapplied_bytes() > self.config.max_unapplied_bytes
    }

    /// A shard loses its epoch if a late comparison finds a conflict.
    pub(crate) fn has_epoch(&self) -> bool {
        self.names.get_epoch() != 0 && self.forced_recovery.is_none()
    }

    /// Timers that are due from this service time on wait for the frames that have arrived.
    pub(crate) fn get_timer_limit_us(&self) -> u64 {
        self.inbound_frames.find_oldest_arrival_us().unwrap_or(u64::MAX)
    }

    /// Makes the host take another batch if frames are waiting for one.
    fn schedule_remaining_frames(&mut self) {
        if self.channels.has_urgent_frames() {
            self.batch.set_deadline(self.now.monotonic);
        }
    }
}
