//! Serves backup requests, and exchanges a shard's kernel for a loader during a restore.

use vatwork_kernel::ShardLoader;
use vatwork_types::{
    Now, ShardId,
    backup::{ArchiveId, BackupRequest, CutId, CutStep, RestoreStep},
    format::FormatVersion,
    overload::Cause,
    request::{Principal, ReplyAddress, RequestError, Response},
    state_machine::Output,
};

use super::{Event, Machine, Worker, cuts::CutClient, describe_lost_cut};

const OVERLOADED: RequestError = RequestError::from_overload(Cause::NotReady, 20);

impl Worker {
    pub(super) fn handle_backup_request(
        &mut self,
        now: Now,
        shard: ShardId,
        reply_to: ReplyAddress,
        principal: Principal,
        request: BackupRequest,
    ) {
        if let Some(version) = get_restore_version(shard, &request)
            && let Err(error) = self.check_restore_version(version)
        {
            return self.release_response(shard, reply_to, Err(error));
        }
        let client = CutClient {
            token: principal.token,
            is_rate_limited: self.map.is_rate_limited(principal.token),
        };
        let (archive, step) = match (request, self.leaders.get_mut(&shard)) {
            (BackupRequest::ResumedCut(_, id, step), _) => {
                let result = self.run_resumed_cut_step(now, shard, client, id, step);
                return self.release_response(shard, reply_to, result);
            }
            (_, None) => return,
            (BackupRequest::CheckMapVersion(version), _) => {
                let result = (self.map.version >= version).then_some(Response::Done);
                return self.release_response(shard, reply_to, result.ok_or(OVERLOADED));
            }
            (BackupRequest::Cut(id, step), Some(leader)) => {
                if step == CutStep::CheckServing
                    && let Machine::Kernel(kernel) = leader.get_machine()
                    && let Some(reason) = kernel.describe_forced_recovery()
                {
                    let message = format!("shard={shard} is unavailable: {reason}");
                    let error = RequestError::Conflict { message };
                    return self.release_response(shard, reply_to, Err(error));
                }
                let result =
                    leader.cuts.run_step(now.monotonic, self.config.node, client, id, step);
                // A commit confirms the leadership, so that a deposed leader's old state is never
                // captured, and no successor has answered a client before `Resume`.
                if !matches!(step, CutStep::Prepare | CutStep::Resume) {
                    return self.release_response(shard, reply_to, result);
                }
                if step == CutStep::Prepare
                    && result.is_ok()
                    && let Machine::Kernel(kernel) = leader.get_machine_mut()
                {
                    kernel.checkpoint_clock(now);
                }
                let response = result.unwrap_or_else(Response::Refused);
                return leader.get_machine_mut().send_response(reply_to, response);
            }
            (BackupRequest::BeginRestore { archive, generation, .. }, _) => {
                (archive, RestoreStep::Begin { generation })
            }
            (BackupRequest::Restore(archive, step), _) => (archive, step),
        };
        let leader = self.leaders.get_mut(&shard).expect("the match found the leader");
        let result = match leader.get_machine_mut() {
            Machine::Loader(loader) => loader.run_step(archive, step),
            Machine::Controller(controller) => {
                controller.run_restore_step(now, reply_to, principal, archive, step)
            }
            Machine::Kernel(_) => return self.start_loader(shard, reply_to, archive, step),
            Machine::Migrator(_) => return,
        };
        leader.get_machine_mut().send_response(reply_to, result.unwrap_or_else(Response::Refused));
    }

    /// Loaders take rows as this build's types encode them, and an archive has the cluster version.
    fn check_restore_version(&self, version: FormatVersion) -> Result<(), RequestError> {
        let cluster_version = self.migrations.get_cluster_version();
        let native_version = self.config.formats.native_version;
        if version == cluster_version && version == native_version {
            return Ok(());
        }
        let message = format!(
            "the command has format_version={version}, but the cluster has {cluster_version} and \
             its build has {native_version}; restore with a command, cluster and build of one version"
        );
        Err(RequestError::Invalid { message })
    }

    fn run_resumed_cut_step(
        &mut self,
        now: Now,
        shard: ShardId,
        client: CutClient,
        id: CutId,
        step: CutStep,
    ) -> Result<Response, RequestError> {
        if !matches!(step, CutStep::Read { .. } | CutStep::CheckServing | CutStep::Release) {
            let message = format!("step={step:?} must be sent to the leader");
            return Err(RequestError::Invalid { message });
        }
        let leader_cuts = self.leaders.get_mut(&shard).map(|leader| &mut leader.cuts);
        let mut all_cuts = self.former_leader_cuts.iter_mut().chain(leader_cuts);
        let cuts = all_cuts.find(|cuts| cuts.contains_cut(shard, id));
        let cuts = cuts.ok_or_else(|| describe_lost_cut(shard))?;
        cuts.run_step(now.monotonic, self.config.node, client, id, step)
    }

    pub(super) fn expire_cuts(&mut self, now: Now) {
        let leader_cuts = self.leaders.values_mut().map(|leader| &mut leader.cuts);
        for cuts in leader_cuts.chain(&mut self.former_leader_cuts) {
            cuts.expire_cuts(now.monotonic);
        }
        self.former_leader_cuts.retain(|cuts| !cuts.is_empty());
    }

    /// The kernel keeps running unless `step` begins a restore.
    fn start_loader(
        &mut self,
        shard: ShardId,
        reply_to: ReplyAddress,
        archive: ArchiveId,
        step: RestoreStep,
    ) {
        let mut loader = ShardLoader::new(self.create_native_reader(shard));
        let leader = self.leaders.get_mut(&shard).expect("the caller found the leader");
        let Machine::Kernel(kernel) = leader.get_machine_mut() else { return };
        loader.is_replaceable = kernel.needs_replacement();
        // A finished replacement may be waiting for a shard whose own replacement is unfinished.
        let is_undecided = !loader.is_replaceable
            && !kernel.is_unverified_replacement()
            && kernel.describe_forced_recovery().is_some();
        let result = loader
            .run_step(archive, step)
            .map_err(|error| if is_undecided { OVERLOADED } else { error });
        if !loader.is_loading() {
            // The response waits for a commit, because a successor may have begun the restore.
            let response = result.unwrap_or_else(Response::Refused);
            leader.get_machine_mut().send_response(reply_to, response);
        } else if leader.has_uncommitted_entries() {
            self.release_response(shard, reply_to, Err(OVERLOADED));
        } else {
            loader.send_response(reply_to, result.unwrap_or_else(Response::Refused));
            *leader.get_machine_mut() = Machine::Loader(Box::new(loader));
        }
    }

    /// Starts a kernel on `shard` if its loader has finished.
    pub(super) fn replace_finished_loader(&mut self, now: Now, shard: ShardId) {
        if let Some(leader) = self.leaders.get(&shard)
            && matches!(leader.get_machine(), Machine::Loader(loader) if !loader.is_loading())
            && !leader.has_uncommitted_entries()
        {
            let kernel = self.create_machine(now, shard, leader.term);
            *self.find_machine(shard).expect("the shard has a leader") = kernel;
        }
    }

    /// For a `result` that depends on no uncommitted write.
    fn release_response(
        &mut self,
        shard: ShardId,
        reply_to: ReplyAddress,
        result: Result<Response, RequestError>,
    ) {
        let response = result.unwrap_or_else(Response::Refused);
        let outputs = vec![Output::Response { reply_to, response }];
        self.events.push(Event::Released { shard, outputs, cuts: Vec::new() });
    }
}

/// The version of the command that sent `request`, if that is the first step of a restore.
fn get_restore_version(shard: ShardId, request: &BackupRequest) -> Option<FormatVersion> {
    match *request {
        BackupRequest::BeginRestore { version, .. } => Some(version),
        BackupRequest::Restore(_, RestoreStep::Begin { .. }) if shard == ShardId::CONTROL => {
            Some(FormatVersion::V1)
        }
        _ => None,
    }
}
