//! Processes that crash with requests in the network, each followed by one that takes its session over.

use std::pin::pin;

use futures::future::select;
use vatwork_abi::{LocalName, NameKind};
use vatwork_types::{
    ProcessId, SessionId, ShardId, TraceId,
    request::{RequestBody, RequestError, Response, ShardRequest},
    session::{Command, CommandId, RequestOptions, SessionOperation},
};

use super::{TaskContext, Workload};
use crate::cluster::Delay;

const SHARD: ShardId = ShardId(1);
const PROCESS_COUNT: usize = 4;
/// The last process leaves the session to expire.
const IDLE_TIMEOUT_S: u32 = 5;
const CRASH_DELAY: Delay = Delay::from_micros(0, 500);

pub struct Process {
    id: ProcessId,
    session: SessionId,
    next_sequence: u64,
}

pub async fn run_takeovers(context: &TaskContext) {
    let key = format!("takeover-{}", context.access_workload(Workload::allocate_id).await);
    for _ in 0..PROCESS_COUNT {
        let Some(mut process) = open_session(context, SHARD, &key).await else { continue };
        for _ in 0..2 {
            match context.send_request(process.create_command()).await {
                Response::Done => tracing::info!("takeover: the owner's command ran"),
                Response::Refused(RequestError::UnknownSession { .. }) => return,
                response => panic!("the only live process of a session got response={response:?}"),
            }
        }
        let last_command = pin!(context.send_request(process.create_command()));
        select(last_command, pin!(context.sleep_for(CRASH_DELAY))).await;
    }
}

/// Returns `None` if the session expires meanwhile.
pub async fn open_session(context: &TaskContext, shard: ShardId, key: &str) -> Option<Process> {
    let allocate_id =
        async || ProcessId(context.access_workload(Workload::allocate_id).await.into());
    let mut id = allocate_id().await;
    let (key, idle_timeout_s) = (key.to_owned(), IDLE_TIMEOUT_S);
    let opening = ShardRequest::OpenSession {
        key,
        idle_timeout_s,
        sheds_load: false,
        process: id,
        options: Default::default(),
    };
    let mut request = RequestBody::Shard(shard, opening);
    loop {
        match context.send_request(request).await {
            Response::SessionOpened { session, next_sequence, owner, .. } if owner == id => {
                return Some(Process { id, session, next_sequence });
            }
            Response::SessionOpened { session, owner, .. } => {
                id = allocate_id().await;
                request = create_request(
                    session,
                    id,
                    SessionOperation::TakeOver { previous_owner: owner, skips_sequences: false },
                );
            }
            Response::Refused(RequestError::UnknownSession { .. }) => return None,
            response => panic!("expected a session, but got response={response:?}"),
        }
    }
}

fn create_request(
    session: SessionId,
    process: ProcessId,
    operation: SessionOperation,
) -> RequestBody {
    let options = RequestOptions { process, ..RequestOptions::default() };
    RequestBody::Shard(session.shard, ShardRequest::Session { session, options, operation })
}

impl Process {
    pub fn get_next_command_id(&self) -> (SessionId, CommandId) {
        (self.session, CommandId::Sequence(self.next_sequence))
    }

    /// The command has no effect, and conflicts with another process's under the same number.
    pub fn create_command(&mut self) -> RequestBody {
        let names = vec![LocalName { kind: NameKind::Object, epoch: 1, counter: self.id.0 }];
        let (id, command) = (CommandId::Sequence(self.next_sequence), Command::Release { names });
        self.next_sequence += 1;
        create_request(
            self.session,
            self.id,
            SessionOperation::Submit { id, trace: TraceId(0), command },
        )
    }
}
