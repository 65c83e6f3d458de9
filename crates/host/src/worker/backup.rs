//! Serves backup requests, and exchanges a shard's kernel for a loader during a restore.

use vatwork_kernel::ShardLoader;
use vatwork_types::{
    Now, ShardId,
    backup::{ArchiveId, BackupRequest, BackupResponse, CutId, CutStatus, CutStep, RestoreStep},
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
            (BackupRequest::CapturedCut(_, id, step), _) => {
                let result = self.run_image_step(now, shard, id, step);
                return self.release_response(shard, reply_to, result);
            }
            (BackupRequest::Feed(_, id, step), _) => {
                let stores = (&mut self.replicator, &*self.state);
                let result = self.feeds.run_step(now.monotonic, (shard, id), client, step, stores);
                return self.release_response(shard, reply_to, result);
            }
            (_, None) => return,
            (BackupRequest::CheckMapVersion(version), _) => {
                let result = (self.map.version >= version).then_some(Response::Done);
                return self.release_response(shard, reply_to, result.ok_or(OVERLOADED));
            }
            (BackupRequest::Cut(id, step), _) => {
                let result = self.run_leader_step(now, (shard, id), step, client, reply_to);
                if let Some(result) = result.transpose() {
                    self.release_response(shard, reply_to, result);
                }
                return;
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

    /// `None` means that the response follows a commit.
    fn run_leader_step(
        &mut self,
        now: Now,
        (shard, id): (ShardId, CutId),
        step: CutStep,
        client: CutClient,
        reply_to: ReplyAddress,
    ) -> Result<Option<Response>, RequestError> {
        let leader = self.leaders.get_mut(&shard).expect("the caller found the leader");
        let (cuts, time) = (&mut leader.cuts, now.monotonic);
        match step {
            CutStep::GetStatus => {
                let status = CutStatus {
                    leader: self.config.node,
                    is_prepared: cuts.is_prepared(id),
                    throttle_ms: cuts.get_throttle_duration(time, client.token).as_millis() as u32,
                    unix_time_us: now.unix_us,
                };
                return Ok(Some(Response::Backup(BackupResponse::Status(status))));
            }
            CutStep::Prepare | CutStep::PrepareWithoutImage => {
                let result = cuts.prepare_cut(time, client, id, step == CutStep::Prepare);
                if let Machine::Kernel(kernel) = leader.get_machine_mut() {
                    kernel.checkpoint_clock(now);
                }
                // The commit makes the client wait for a group that cannot confirm a capture.
                let response = result.map_or_else(Response::Refused, |()| Response::Done);
                leader.get_machine_mut().send_response(reply_to, response);
            }
            CutStep::Hold => {
                let position = cuts.begin_hold(time, id, &mut self.replicator)?;
                return Ok(Some(Response::Backup(BackupResponse::Holding(position))));
            }
            CutStep::Resume(position) => cuts.end_hold(time, position, reply_to)?,
            CutStep::Capture { window: None, has_image } => {
                if !has_image {
                    cuts.prepare_cut(time, client, id, false)?;
                }
                let position = cuts.begin_hold(time, id, &mut self.replicator)?;
                cuts.end_hold(time, position, reply_to)?;
            }
            _ => return self.run_image_step(now, shard, id, step).map(Some),
        }
        Ok(None)
    }

    fn run_image_step(
        &mut self,
        now: Now,
        shard: ShardId,
        id: CutId,
        step: CutStep,
    ) -> Result<Response, RequestError> {
        let leader_cuts = self.leaders.get_mut(&shard).map(|leader| &mut leader.cuts);
        let mut all_cuts = self.former_leader_cuts.iter_mut().chain(leader_cuts);
        let cuts = all_cuts.find(|cuts| cuts.contains_cut(shard, id));
        let cuts = cuts.ok_or_else(|| describe_lost_cut(shard));
        let message = match step {
            CutStep::Read { chunk_index } => {
                return cuts?.read_image(now.monotonic, id, chunk_index);
            }
            CutStep::CheckImage => return cuts.map(|_| Response::Done),
            CutStep::Release => {
                cuts?.release_cut(now.monotonic, id);
                return Ok(Response::Done);
            }
            CutStep::ObsoletePrepare
            | CutStep::ObsoleteCapture
            | CutStep::ObsoleteResume
            | CutStep::ObsoleteReadClock
            | CutStep::Capture { window: Some(_), .. } => {
                "this command is too old to read the cluster's stored data; use the vatwork \
                 command of the nodes' release"
                    .to_owned()
            }
            _ => format!("step={step:?} must be sent to the leader"),
        };
        Err(RequestError::Invalid { message })
    }

    pub(super) fn expire_cuts(&mut self, now: Now) {
        let leader_cuts = self.leaders.values_mut().map(|leader| &mut leader.cuts);
        for cuts in leader_cuts.chain(&mut self.former_leader_cuts) {
            cuts.expire_cuts(now.monotonic);
        }
        self.former_leader_cuts.retain(|cuts| !cuts.is_empty());
        self.feeds.expire_feeds(now.monotonic, &mut self.replicator);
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
