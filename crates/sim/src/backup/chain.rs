//! A client that carries causes between shards: it sends each command after the previous response.
//!
//! Invariant: a cut holds a prefix of the chain. The commands send no frame, so no mark orders the
//! captures. If shard 1 captures at 10 and shard 2 at 90, shard 1 must hold its response to a
//! command of time 20, or the next command reaches shard 2 at 30 and only that one is in the cut.

use std::collections::BTreeSet;

use futures::future::join_all;
use vatwork_types::{
    SessionId, ShardId,
    request::{RequestError, Response},
    session::CommandId,
};

use crate::{
    cluster::OPERATOR,
    model::Cut,
    workload::{Process, TaskContext, Workload, open_session},
};

#[derive(Default)]
pub(super) struct CommandChain {
    /// Each has a session on another shard.
    processes: Vec<Process>,
    /// Each but the last has been answered.
    commands: Vec<(SessionId, CommandId)>,
}

impl CommandChain {
    /// Each of `groups` must have prepared the cut, because a shard that is forming can be abandoned.
    pub async fn open_sessions(&mut self, context: &TaskContext, groups: &BTreeSet<ShardId>) {
        let context = context.with_principal(OPERATOR);
        let key = format!("chain-{}", context.access_workload(Workload::allocate_id).await);
        let shards = groups.iter().filter(|&&shard| shard != ShardId::CONTROL);
        let processes = join_all(shards.map(|&shard| open_session(&context, shard, &key))).await;
        self.processes = processes.into_iter().flatten().collect();
    }

    /// Visits the shards in turn until the future is dropped or a session has expired.
    pub async fn send_commands(&mut self, context: &TaskContext) {
        let context = context.with_principal(OPERATOR);
        for index in (0..self.processes.len()).cycle() {
            let process = &mut self.processes[index];
            self.commands.push(process.get_next_command_id());
            match context.send_request(process.create_command()).await {
                Response::Done => {}
                Response::Refused(RequestError::UnknownSession { .. }) => return,
                response => panic!("a command of the chain got response={response:?}"),
            }
        }
    }

    pub fn check_cut(&self, cut: &Cut) {
        let is_admitted = |command: &_| cut.admitted_commands.contains(command);
        let (prefix, suffix) =
            self.commands.split_at(self.commands.iter().take_while(|id| is_admitted(id)).count());
        let Some(cause) = suffix.first() else { return };
        if let Some(effect) = suffix.iter().find(|id| is_admitted(id)) {
            panic!("a cut holds command={effect:?}, but not its cause={cause:?}");
        }
        if prefix.last().is_some_and(|(session, _)| session.shard != cause.0.shard) {
            tracing::info!("backup: splits a chain of commands between shards");
        }
    }
}
