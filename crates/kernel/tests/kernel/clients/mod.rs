//! Several processes, tokens and sessions that use one shard.

mod cached_traces;
mod fencing;
mod keys;
mod moves;
mod names;
mod order;
mod payers;
mod quotas;
mod replacements;
mod used_keys;

use vatwork_abi::{codec::Slot, services::*};
use vatwork_types::{cluster_map::ClusterMap, inspect::*, request::*, session::*, *};

use crate::support::*;

/// One process's use of a session.
#[derive(Clone, Copy, Debug)]
struct Process {
    principal: Principal,
    session: SessionId,
    next_sequence: u64,
    options: RequestOptions,
}

fn create_principal(token: u64, client_name: &str) -> Principal {
    Principal {
        token: TokenId(token),
        client: ClientId(xxhash_rust::xxh3::xxh3_64(client_name.as_bytes())),
        is_operator: false,
    }
}

fn revoke_tokens(cluster: &mut Cluster, tokens: &[u64]) {
    let revoked_tokens = tokens.iter().copied().map(TokenId).collect();
    cluster.get_shard(1).kernel.set_tokens(&ClusterMap { revoked_tokens, ..Default::default() });
    cluster.run_until_idle();
}

fn spawn_component(client: &mut Client, shard: u32) -> (Spawned, ComponentId) {
    let service = client.spawn_service(shard);
    let component = client.inspect_owner(service.root).summary.component;
    (service, component)
}

/// The sessions in shard 1, without the operator's.
fn list_sessions(cluster: &mut Cluster) -> Vec<SessionSummary> {
    let query = Query::Sessions { after: None, limit: 100 };
    let Response::Report(report) = cluster.run_request(1, ShardRequest::Inspect(query)) else {
        panic!("the query was refused");
    };
    let Report::Sessions(sessions) = *report else { panic!("report={report:?}") };
    sessions.into_iter().filter(|summary| summary.token != OPERATOR.token).collect()
}

fn create_send(target: Slot, method: &str, arguments: impl serde::Serialize) -> Command {
    Command::Send { target: target.0, method: method.into(), arguments: to_value(arguments) }
}

fn create_open_request(key: &str, idle_timeout_s: u32, process: u64) -> ShardRequest {
    let (key, process) = (key.to_owned(), ProcessId(process));
    ShardRequest::OpenSession {
        key,
        idle_timeout_s,
        sheds_load: false,
        process,
        options: Default::default(),
    }
}

fn create_total(total: u64) -> Response {
    Response::Settled(Ok(to_value(total)))
}

#[track_caller]
fn assert_invalid(response: Response, expected: &str) {
    assert!(
        matches!(&response, Response::Refused(RequestError::Invalid { message }) if message.contains(expected)),
        "expected {expected:?} in {:.300}",
        format!("{response:?}")
    );
}

impl Process {
    /// Opens a session with an idle timeout of 10 s, and takes it over as the clients do.
    fn open(
        cluster: &mut Cluster,
        shard: u32,
        principal: Principal,
        key: &str,
        process: u64,
    ) -> Self {
        let request_id =
            cluster.send_request(shard, principal, create_open_request(key, 10, process));
        let mut response = cluster.wait_for_response(request_id);
        let options = RequestOptions { process: ProcessId(process), ..Default::default() };
        loop {
            let Response::SessionOpened { session, next_sequence, owner, .. } = response else {
                panic!("response={response:?}");
            };
            let opened = Self { principal, session, next_sequence, options };
            if owner == options.process {
                return opened;
            }
            response = opened.run_operation(
                cluster,
                SessionOperation::TakeOver { previous_owner: owner, skips_sequences: false },
            );
        }
    }

    fn create_request(&self, operation: SessionOperation) -> ShardRequest {
        ShardRequest::Session { session: self.session, options: self.options, operation }
    }

    fn send_operation(&self, cluster: &mut Cluster, operation: SessionOperation) -> u64 {
        cluster.send_request(self.session.shard.0, self.principal, self.create_request(operation))
    }

    fn run_operation(&self, cluster: &mut Cluster, operation: SessionOperation) -> Response {
        let request_id = self.send_operation(cluster, operation);
        cluster.wait_for_response(request_id)
    }

    fn import_root(&self, cluster: &mut Cluster, component: ComponentId) -> Slot {
        match self.run_operation(cluster, SessionOperation::Import(Capability::Root(component))) {
            Response::Imported(name) => Slot(name),
            response => panic!("response={response:?}"),
        }
    }

    /// Uses the next sequence number if there is no `key`.
    fn create_submission(&mut self, key: Option<&str>, command: Command) -> SessionOperation {
        let id =
            key.map_or(CommandId::Sequence(self.next_sequence), |key| CommandId::Key(key.into()));
        self.next_sequence += u64::from(key.is_none());
        SessionOperation::Submit { id, trace: TraceId(0), command }
    }

    fn send_command(&mut self, cluster: &mut Cluster, key: Option<&str>, command: Command) -> u64 {
        let operation = self.create_submission(key, command);
        self.send_operation(cluster, operation)
    }

    fn run_command(
        &mut self,
        cluster: &mut Cluster,
        key: Option<&str>,
        command: Command,
    ) -> Response {
        let request_id = self.send_command(cluster, key, command);
        cluster.wait_for_response(request_id)
    }
}
