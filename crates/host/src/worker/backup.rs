//! Serves backup requests, and exchanges a shard's kernel for a loader during a restore.

use vatwork_kernel::ShardLoader;
use vatwork_types::{
    Now, ShardId,
    backup::{ArchiveId, BackupRequest, CutStep, RestoreStep},
    request::{Principal, ReplyAddress, RequestError, Response},
    state_machine::Output,
};

use super::{Event, Machine, Worker};

const OVERLOADED: RequestError = RequestError::Overloaded { retry_after_ms: 20 };

impl Worker {
    pub(super) fn handle_backup_request(
        &mut self,
        now: Now,
        shard: ShardId,
        reply_to: ReplyAddress,
        principal: Principal,
        request: BackupRequest,
    ) {
        let Some(leader) = self.leaders.get_mut(&shard) else { return };
        let result = match request {
            BackupRequest::Cut(id, step) => {
                let result = leader.cuts.run_step(now.monotonic, id, step);
                // A commit confirms the leadership, so that a deposed leader's old state is never
                // captured, and no successor has answered a client before `Resume`.
                if !matches!(step, CutStep::Prepare | CutStep::Resume) {
                    return self.release_response(shard, reply_to, result);
                }
                result
            }
            BackupRequest::Restore(archive, step) => match leader.get_machine_mut() {
                Machine::Loader(loader) => loader.run_step(archive, step),
                Machine::Controller(controller) => {
                    controller.run_restore_step(now, reply_to, principal, archive, step)
                }
                Machine::Kernel(_) => return self.start_loader(shard, reply_to, archive, step),
            },
        };
        leader.get_machine_mut().send_response(reply_to, result.unwrap_or_else(Response::Refused));
    }

    /// The kernel keeps running unless `step` begins a restore.
    fn start_loader(
        &mut self,
        shard: ShardId,
        reply_to: ReplyAddress,
        archive: ArchiveId,
        step: RestoreStep,
    ) {
        let leader = self.leaders.get_mut(&shard).expect("the caller found the leader");
        let mut loader = ShardLoader::new(self.state.create_reader(shard));
        loader.is_replaceable =
            matches!(leader.get_machine(), Machine::Kernel(kernel) if kernel.needs_replacement());
        let result = loader.run_step(archive, step);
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
