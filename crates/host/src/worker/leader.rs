//! One leadership period of a group: the state machine, the batching of its work into log entries,
//! and the outputs that wait for those entries to commit.

use std::collections::VecDeque;

use vatwork_control::Controller;
use vatwork_kernel::{Kernel, ShardLoad, ShardLoader};
use vatwork_replication::Replicator;
use vatwork_types::{
    MonotonicTime, Now, ShardId,
    backup::BackupResponse,
    format::{Migrator, RowTranslation},
    overload::Cause,
    request::{ReplyAddress, Request, RequestBody, RequestError, Response},
    state_machine::{LeaderStateMachine, Output, SliceBudget, SliceReport},
    status::ProposalCounters,
};

use super::{
    Event,
    cuts::Cuts,
    load::LeaderLoad,
    open_batch::{OpenBatch, Pipeline},
    shard_scheduler::SliceRunner,
};
use crate::wire::LeaderInput;

/// Inputs are refused beyond this size, if no batch can be proposed.
const MAX_UNSEALED_INPUT_BYTES: usize = 16 << 20;
const OVERLOAD_RETRY_MS: u32 = 100;

pub enum Machine {
    Kernel(Box<Kernel>),
    Controller(Box<Controller>),
    Loader(Box<ShardLoader>),
    /// It gets no inputs, because the leadership is announced only after the migration.
    Migrator(Box<Migrator>),
}

impl Machine {
    /// Releases `response` once everything that the machine has done so far is committed.
    pub fn send_response(&mut self, reply_to: ReplyAddress, response: Response) {
        match self {
            Self::Kernel(kernel) => kernel.send_response(reply_to, response),
            Self::Controller(controller) => controller.send_response(reply_to, response),
            Self::Loader(loader) => loader.send_response(reply_to, response),
            Self::Migrator(_) => unreachable!("a migrator gets no requests"),
        }
    }

    fn as_dyn(&self) -> &dyn LeaderStateMachine {
        match self {
            Self::Kernel(kernel) => &**kernel,
            Self::Controller(controller) => &**controller,
            Self::Loader(loader) => &**loader,
            Self::Migrator(migrator) => &**migrator,
        }
    }

    fn as_dyn_mut(&mut self) -> &mut dyn LeaderStateMachine {
        match self {
            Self::Kernel(kernel) => &mut **kernel,
            Self::Controller(controller) => &mut **controller,
            Self::Loader(loader) => &mut **loader,
            Self::Migrator(migrator) => &mut **migrator,
        }
    }
}

struct UncommittedEntry {
    index: u64,
    /// The last batch that waits for the entry. Batches without an entry share the preceding one.
    batch_number: u64,
    is_urgent: bool,
    proposal_time: MonotonicTime,
    outputs: Vec<Output>,
}

pub struct Leader {
    pub cuts: Cuts,
    pub term: u64,
    pub load: LeaderLoad,
    shard: ShardId,
    machine: Machine,
    /// For every machine but a migrator, which writes stored rows itself.
    translation: RowTranslation,
    pub pipeline_depth: usize,
    uncommitted_entries: VecDeque<UncommittedEntry>,
    /// Whether the machine has been called since its last batch.
    may_have_batch: bool,
    batch: OpenBatch,
    /// The batch was full at the end of a turn, and could not be proposed.
    is_batch_blocked: bool,
    unsealed_input_bytes: usize,
}

impl Leader {
    pub fn new(
        shard: ShardId,
        term: u64,
        machine: Machine,
        translation: RowTranslation,
        pipeline_depth: usize,
        cuts: Cuts,
    ) -> Self {
        Self {
            cuts,
            term,
            load: LeaderLoad::default(),
            shard,
            machine,
            translation,
            pipeline_depth,
            uncommitted_entries: VecDeque::new(),
            may_have_batch: true,
            batch: OpenBatch::default(),
            is_batch_blocked: false,
            unsealed_input_bytes: 0,
        }
    }

    pub fn get_machine(&self) -> &Machine {
        &self.machine
    }

    pub fn get_machine_mut(&mut self) -> &mut Machine {
        self.may_have_batch = true;
        &mut self.machine
    }

    pub fn has_pending_sweeps(&self) -> bool {
        matches!(&self.machine, Machine::Kernel(kernel) if kernel.get_statistics().pending_sweep_count > 0)
    }

    pub fn set_load(&mut self, load: ShardLoad) {
        if let Machine::Kernel(kernel) = &mut self.machine {
            kernel.set_load(load);
        }
    }

    /// Whether callers wait because the machine is as far ahead of commit as it may be.
    pub fn has_blocked_calls(&self) -> bool {
        self.is_batch_blocked && self.batch.get_urgent_time().is_some()
    }

    pub fn has_uncommitted_entries(&self) -> bool {
        !self.uncommitted_entries.is_empty()
    }

    /// The index of the log entry that the oldest withheld batch waits for.
    pub fn get_awaited_index(&self) -> Option<u64> {
        self.uncommitted_entries.front().map(|entry| entry.index)
    }

    /// Returns a refusal if the input is a request that the machine cannot be given.
    pub fn handle_input(&mut self, now: Now, input: LeaderInput) -> Option<Output> {
        if let (Machine::Loader(loader), LeaderInput::Frame { source, payload, .. }) =
            (&mut self.machine, &input)
        {
            loader.handle_frame(*source, payload);
            self.may_have_batch = true;
        }
        if self.unsealed_input_bytes > MAX_UNSEALED_INPUT_BYTES
            || matches!(self.machine, Machine::Loader(_))
        {
            return refuse_overload(input);
        }
        self.unsealed_input_bytes += match &input {
            // A kernel bounds the payloads for each target, so large calls get no other call refused.
            LeaderInput::Request(Request { body: RequestBody::Shard(..), .. }) => {
                size_of::<Request>()
            }
            _ => input.estimate_size(),
        };
        if !matches!(input, LeaderInput::Frame { is_background: true, .. }) {
            self.batch.mark_urgent(now.monotonic);
        }
        match (self.get_machine_mut(), input) {
            (_, LeaderInput::Request(request)) => return self.handle_request(now, request),
            (Machine::Kernel(kernel), LeaderInput::Frame { source, payload, .. }) => {
                kernel.handle_frame(now, source, payload)
            }
            (Machine::Controller(controller), LeaderInput::Report(report)) => {
                controller.handle_report(now.monotonic, *report)
            }
            (Machine::Controller(controller), LeaderInput::UnknownShard { reply_to, shard }) => {
                controller.handle_unknown_shard(reply_to, shard);
            }
            _ => tracing::warn!(shard = %self.shard, "dropped an input for another kind of group"),
        }
        None
    }

    fn handle_request(&mut self, now: Now, request: Request) -> Option<Output> {
        let Request { reply_to, principal, body } = request;
        match (&mut self.machine, body) {
            (Machine::Kernel(kernel), RequestBody::Shard(_, request)) => {
                kernel.handle_request(now, reply_to, principal, request)
            }
            (Machine::Controller(controller), RequestBody::Control(request)) => {
                controller.handle_request(now, reply_to, principal, request)
            }
            _ => {
                let message = format!("shard={} does not serve this kind of request", self.shard);
                let response = Response::Refused(RequestError::NotFound { message });
                return Some(Output::Response { reply_to, response });
            }
        }
        None
    }

    /// Ends the holds that are due, and confirms their cuts.
    pub fn advance_cuts(&mut self, now: MonotonicTime, events: &mut Vec<Event>) {
        if self.cuts.is_empty() {
            return;
        }
        let outputs = self.cuts.release_responses(now);
        self.release_maps(events);
        if !outputs.is_empty() {
            events.push(Event::Released { shard: self.shard, outputs, cuts: Vec::new() });
        }
        while let Some((reply_to, mut response)) = self.cuts.poll_confirmation() {
            if let Response::Backup(BackupResponse::Captured(capture)) = &mut response
                && let Machine::Kernel(kernel) = &self.machine
            {
                capture.outage = kernel.describe_forced_recovery();
            }
            // The commit shows that no successor was elected before the end of the hold.
            self.get_machine_mut().send_response(reply_to, response);
        }
    }

    fn should_propose(&self, replicator: &Replicator) -> bool {
        let urgent_entries = self.uncommitted_entries.iter().filter(|entry| entry.is_urgent);
        let pipeline = Pipeline {
            depth: self.pipeline_depth,
            entry_count: self.uncommitted_entries.len(),
            urgent_entry_count: urgent_entries.count(),
        };
        self.may_have_batch
            && self.batch.fits_pipeline(pipeline)
            && !replicator.is_congested(self.shard)
    }

    /// Seals a batch if one is due.
    pub fn propose_batch(
        &mut self,
        now: Now,
        replicator: &mut Replicator,
        events: &mut Vec<Event>,
        counters: &mut ProposalCounters,
    ) {
        if !self.should_propose(replicator)
            || self.batch.can_grow(now.monotonic, || self.get_slice_deadline())
        {
            self.is_batch_blocked = self.batch.is_full();
            return;
        }
        (self.may_have_batch, self.is_batch_blocked) = (false, false);
        let urgent_since = std::mem::take(&mut self.batch).get_urgent_time();
        self.unsealed_input_bytes = 0;
        let Some(mut batch) = self.machine.as_dyn_mut().take_batch(now) else { return };
        if !matches!(self.machine, Machine::Migrator(_)) {
            batch.write_set = self.translation.convert_write_set(batch.write_set);
        }
        let entry_bytes = batch.write_set.as_bytes().len();
        if entry_bytes > 0
            || batch.outputs.iter().any(|output| matches!(output, Output::Response { .. }))
        {
            // A refused proposal never commits, and so withholds every later output too.
            let index =
                replicator.propose(self.shard, batch.write_set.into_bytes()).unwrap_or(u64::MAX);
            let entry = UncommittedEntry {
                index,
                batch_number: batch.number,
                is_urgent: urgent_since.is_some(),
                proposal_time: now.monotonic,
                outputs: batch.outputs,
            };
            self.uncommitted_entries.push_back(entry);
            let wait = now.monotonic.duration_since(urgent_since.unwrap_or(now.monotonic));
            counters.proposed_entry_count += 1;
            counters.proposed_bytes += entry_bytes as u64;
            counters.batch_wait_us += wait.as_micros() as u64;
            return;
        }
        match self.uncommitted_entries.back_mut() {
            Some(entry) => {
                entry.batch_number = batch.number;
                entry.outputs.extend(batch.outputs);
            }
            None => self.release_batch(now, batch.number, batch.outputs, events),
        }
    }

    pub fn handle_applied(
        &mut self,
        now: Now,
        index: u64,
        events: &mut Vec<Event>,
        counters: &mut ProposalCounters,
    ) {
        while let Some(entry) = self.uncommitted_entries.pop_front_if(|entry| entry.index <= index)
        {
            counters.commit_wait_us +=
                now.monotonic.duration_since(entry.proposal_time).as_micros() as u64;
            self.release_batch(now, entry.batch_number, entry.outputs, events);
        }
    }

    fn release_batch(
        &mut self,
        now: Now,
        batch_number: u64,
        mut outputs: Vec<Output>,
        events: &mut Vec<Event>,
    ) {
        self.get_machine_mut().as_dyn_mut().handle_applied(now, batch_number);
        // The map goes first, so that no response refers to a map that this node lacks.
        self.release_maps(events);
        self.cuts.hold_responses(now.monotonic, &mut outputs);
        if !outputs.is_empty() {
            let cuts = self.cuts.list_captured_cuts();
            events.push(Event::Released { shard: self.shard, outputs, cuts });
        }
    }

    pub fn release_maps(&mut self, events: &mut Vec<Event>) {
        // A map informs shards and clients of writes, so a cut holds it like a response.
        if let Machine::Controller(controller) = &mut self.machine
            && !self.cuts.is_holding()
        {
            events.extend(
                std::iter::from_fn(|| controller.poll_committed_map()).map(Event::MapCommitted),
            );
        }
    }

    pub fn get_next_deadline(&self, replicator: &Replicator) -> Option<MonotonicTime> {
        if self.should_propose(replicator) {
            return Some(MonotonicTime::default());
        }
        self.get_slice_deadline().into_iter().chain(self.cuts.get_deadline()).min()
    }
}

impl SliceRunner for Leader {
    /// When a slice is due, unless the machine is as far ahead of commit as it may be.
    fn get_slice_deadline(&self) -> Option<MonotonicTime> {
        if self.is_batch_blocked {
            return None;
        }
        self.machine.as_dyn().get_next_deadline()
    }

    fn run_slice(&mut self, now: Now, budget: SliceBudget) -> SliceReport {
        let report = self.get_machine_mut().as_dyn_mut().run_slice(now, budget);
        self.batch.add_slice(now.monotonic, report);
        self.load.slice_cost += report.get_urgent_cost();
        report
    }
}

/// Drops `input` for lack of capacity. A request gets a refusal; senders repeat any other input.
pub fn refuse_overload(input: LeaderInput) -> Option<Output> {
    let LeaderInput::Request(request) = input else { return None };
    let response =
        Response::Refused(RequestError::from_overload(Cause::NodeBuffers, OVERLOAD_RETRY_MS));
    Some(Output::Response { reply_to: request.reply_to, response })
}
