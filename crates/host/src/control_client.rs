//! The host's own requests to the control group, which it repeats until they are answered.

mod stored_actions;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use vatwork_storage::LogStore;
use vatwork_types::{
    ClientId, MonotonicTime, NodeId, Now, ShardId, TokenId,
    abi::ModuleHash,
    control::{ActionBatch, ControlRequest, ControlResponse, ShardActions},
    module_chunks::{get_next_chunk_index, is_last_chunk},
    request::{Principal, ReplyAddress, Request, RequestBody, RequestError, Response},
};

use self::stored_actions::StoredActions;

/// The connection ID in the reply address of these requests. No client connection has it.
pub const HOST_CONNECTION_ID: u64 = u64::MAX;
const HOST_PRINCIPAL: Principal =
    Principal { token: TokenId::NODE, client: ClientId(0), is_operator: true };
/// A fallback: a loss normally causes a route reset.
const RESEND_TIMEOUT: Duration = Duration::from_secs(5);

struct PendingRequest {
    request: ControlRequest,
    principal: Principal,
    /// The shard whose kernel waits for the response.
    shard: Option<ShardId>,
    send_time: MonotonicTime,
    /// The chunks before the one that `request` asks for.
    module_prefix: Vec<u8>,
}

/// The control group's answer for a kernel.
pub enum ControlAnswer {
    Module { module: ModuleHash, wasm: Option<Bytes> },
    ActionRecorded { key: String },
}

pub enum ControlResult {
    Kernel(ShardId, ControlAnswer),
    /// The answer to [`ControlClient::register_founder`].
    Registration {
        first_boot_id: u64,
        last_shard: ShardId,
    },
}

pub struct ControlClient {
    node: NodeId,
    last_request_id: u64,
    requests: BTreeMap<u64, PendingRequest>,
    stored_actions: StoredActions,
    /// Those that have been recorded in the current hour.
    hourly_actions: BTreeSet<(u64, TokenId, &'static str)>,
}

impl ControlClient {
    /// Request IDs depend on `boot_id`, so a response to an earlier process matches no request.
    pub fn new(node: NodeId, boot_id: u64, log: Arc<dyn LogStore>) -> Self {
        let (last_request_id, stored_actions) = (boot_id.rotate_left(32), StoredActions::open(log));
        let (requests, hourly_actions) = Default::default();
        let mut client = Self { node, last_request_id, requests, stored_actions, hourly_actions };
        for (token, batch) in client.stored_actions.list_actions() {
            client.send_actions(token, batch);
        }
        client
    }

    pub fn fetch_module(&mut self, shard: ShardId, module: ModuleHash) {
        self.add_request(
            ControlRequest::GetModule { module, chunk_index: 0 },
            HOST_PRINCIPAL,
            Some(shard),
        );
    }

    pub fn register_founder(&mut self, boot_id: u64) {
        let request = ControlRequest::RegisterFounder { node: self.node, boot_id };
        self.add_request(request, HOST_PRINCIPAL, None);
    }

    pub fn record_shard_actions(&mut self, shard: ShardId, batch: ShardActions) {
        self.add_request(ControlRequest::RecordShardActions(batch), HOST_PRINCIPAL, Some(shard));
    }

    fn send_actions(&mut self, token: TokenId, batch: ActionBatch) {
        let principal = Principal { token, ..HOST_PRINCIPAL };
        self.add_request(ControlRequest::RecordActions(batch), principal, None);
    }

    pub fn cancel_requests(&mut self, shard: ShardId) {
        self.requests.retain(|_, pending| pending.shard != Some(shard));
    }

    /// Call this before `action` takes effect. The record survives a restart of this node.
    pub fn record_action(&mut self, now: Now, token: TokenId, action: String) {
        let batch = ActionBatch::from_repeatable_action(action, now.unix_us);
        self.store_and_send_actions(token, batch);
    }

    /// Like [`Self::record_action`], for an action that is repeated continuously. All nodes together
    /// record it once in each hour.
    pub fn record_hourly_action(&mut self, now: Now, token: TokenId, action: &'static str) {
        let hour = now.unix_us / 3_600_000_000;
        if self.hourly_actions.insert((hour, token, action)) {
            self.hourly_actions.retain(|&(action_hour, ..)| action_hour == hour);
            let batch = ActionBatch(vec![(format!("{action} hour={hour}"), action.to_owned())]);
            self.store_and_send_actions(token, batch);
        }
    }

    fn store_and_send_actions(&mut self, token: TokenId, batch: ActionBatch) {
        if self.stored_actions.insert_action((token, batch.clone())) {
            self.send_actions(token, batch);
        }
    }

    fn add_request(
        &mut self,
        request: ControlRequest,
        principal: Principal,
        shard: Option<ShardId>,
    ) {
        let (send_time, module_prefix) = Default::default();
        self.insert_request(PendingRequest { request, principal, shard, send_time, module_prefix });
    }

    fn insert_request(&mut self, pending: PendingRequest) {
        self.last_request_id = self.last_request_id.wrapping_add(1);
        self.requests.insert(self.last_request_id, pending);
    }

    pub fn handle_route_reset(&mut self, now: MonotonicTime) {
        self.requests.values_mut().for_each(|pending| pending.send_time = now);
    }

    pub fn handle_response(
        &mut self,
        now: MonotonicTime,
        request_id: u64,
        response: Response,
    ) -> Option<ControlResult> {
        if let Response::Refused(RequestError::Overloaded { retry_after_ms, .. }) = response {
            self.requests.get_mut(&request_id)?.send_time =
                now + Duration::from_millis(retry_after_ms.into());
            return None;
        }
        let mut pending = self.requests.remove(&request_id)?;
        if let Response::Control(response) = &response
            && let ControlResponse::Registration { first_boot_id, last_shard } = **response
        {
            return Some(ControlResult::Registration { first_boot_id, last_shard });
        }
        let Some(shard) = pending.shard else {
            if let (ControlRequest::RecordActions(batch), Response::Done) =
                (pending.request, response)
            {
                self.stored_actions.remove_action(&(pending.principal.token, batch));
            }
            return None;
        };
        let module = match pending.request {
            ControlRequest::GetModule { module, .. } => module,
            ControlRequest::RecordShardActions(batch) => {
                let key = batch.get_last_key().to_owned();
                return Some(ControlResult::Kernel(shard, ControlAnswer::ActionRecorded { key }));
            }
            _ => return None,
        };
        let wasm = if let Response::Control(response) = response
            && let ControlResponse::Module(chunk) = *response
        {
            pending.module_prefix.extend_from_slice(&chunk);
            if !is_last_chunk(&chunk) {
                let chunk_index = get_next_chunk_index(&pending.module_prefix);
                let request = ControlRequest::GetModule { module, chunk_index };
                self.insert_request(PendingRequest { request, send_time: now, ..pending });
                return None;
            }
            Some(pending.module_prefix.into())
        } else {
            None
        };
        Some(ControlResult::Kernel(shard, ControlAnswer::Module { module, wasm }))
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.requests.values().map(|pending| pending.send_time).min()
    }

    pub fn take_due_requests(&mut self, now: MonotonicTime) -> Vec<Request> {
        let mut requests = Vec::new();
        for (&request_id, pending) in &mut self.requests {
            if pending.send_time <= now {
                pending.send_time = now + RESEND_TIMEOUT;
                requests.push(Request {
                    reply_to: ReplyAddress {
                        node: self.node,
                        connection_id: HOST_CONNECTION_ID,
                        request_id,
                    },
                    principal: pending.principal,
                    body: RequestBody::Control(pending.request.clone()),
                });
            }
        }
        requests
    }
}
