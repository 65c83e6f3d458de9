//! Durable client sessions: their requests and their reference tables.

mod admin_records;
mod audited_arguments;
mod cached_traces;
pub mod claims;
pub mod closing;
mod commands;
pub mod expired_keys;
mod expiry_bounds;
mod fencing;
pub mod gaps;
mod lifecycle;
mod listing;
mod old_names;
pub mod order;
mod predecessors;
mod quota;
mod reply_budget;
mod results;
pub mod sequences;
mod sharing;
mod tokens;

use std::time::Duration;

use lifecycle::SessionSettings;
use results::PendingReply;
use rustc_hash::FxHashMap;
use vatwork_abi::{LocalName, NameKind};
use vatwork_types::{
    ComponentId, ProcessId, SessionId, ShardId,
    hashing::SeededHashMap,
    inspect::Query,
    request::{Principal, ReplyAddress, RequestError, Response, ShardRequest},
    session::{Capability, CommandId, RequestOptions, SessionOperation},
};

use crate::{
    Kernel,
    identity::{HolderId, Identity},
    names::derive_session_name,
    storage::{
        KeyRange,
        rows::{Entry, Referent, Session, SessionDetails},
        schema::{EntryKey, ImportNameKey, KeyedUseKey, SessionDetailsKey, SessionKey},
    },
    transaction::describe_unknown_name,
};

const REQUEST_COST_NS: u64 = 500;

/// The volatile state of a shard's sessions.
#[derive(Default)]
pub struct Sessions {
    activities: FxHashMap<HolderId, SessionActivity>,
    admitted_traces: predecessors::AdmittedTraces,
    expiry_bounds: expiry_bounds::ExpiryBounds,
    tokens: tokens::Tokens,
    reply_budget: reply_budget::ReplyBudget,
}

/// A new leader restarts every idle timeout, so that keeping a session alive costs no write.
#[derive(Default)]
struct SessionActivity {
    /// In service time.
    last_request_us: u64,
    pending_replies: SeededHashMap<CommandId, PendingReply>,
    /// The keyed results that the idle check in progress has yet to examine.
    unexamined_results: Option<KeyRange>,
}

impl Sessions {
    pub fn shrink_to_fit(&mut self) {
        self.activities.shrink_to_fit();
        self.reply_budget.remove_idle_clients();
        self.activities.values_mut().for_each(|activity| activity.pending_replies.shrink_to_fit());
    }

    fn get_activity(&mut self, session: HolderId) -> &mut SessionActivity {
        self.activities.entry(session).or_default()
    }
}

#[derive(Clone, Copy)]
pub struct RequestContext {
    pub reply_to: ReplyAddress,
    pub principal: Principal,
    /// The part of its wait at the ingress that can get it refused.
    pub ingress_delay: Duration,
}

/// An authorized import that waits for another shard.
#[derive(Clone, Copy)]
pub struct ImportRequest {
    pub context: RequestContext,
    session: SessionId,
    identity: Identity,
}

fn require_operator(principal: Principal, action: &str) -> Result<(), RequestError> {
    match principal.is_operator {
        true => Ok(()),
        false => Err(RequestError::PermissionDenied {
            message: format!("{action} requires an operator token"),
        }),
    }
}

fn check_query_permission(principal: Principal, query: &Query) -> Result<(), RequestError> {
    match query {
        _ if query.is_key_lookup() => Ok(()),
        Query::Shadows { .. } if principal.token != vatwork_types::TokenId::ROLLOUT_DRIVER => {
            let message = "only a rollout's driver can sample deliveries".to_owned();
            Err(RequestError::PermissionDenied { message })
        }
        _ => require_operator(principal, "inspection"),
    }
}

fn create_invalid_error(message: String) -> RequestError {
    RequestError::Invalid { message }
}

impl Kernel {
    pub(crate) fn serve_request(&mut self, context: RequestContext, request: ShardRequest) {
        let RequestContext { reply_to, principal, .. } = context;
        self.store.add_cost(REQUEST_COST_NS);
        let remote_host =
            request.get_component().and_then(|component| self.find_remote_host(component));
        let result = match request {
            _ if let Some(shard) = remote_host => Err(RequestError::Moved { shard }),
            ShardRequest::Inspect(ref query)
                if let Some(component) = query.get_component()
                    && let Err(error) = self.check_image_complete(component) =>
            {
                Err(error)
            }
            ShardRequest::OpenSession { key, idle_timeout_s, sheds_load, process, options } => {
                let settings = SessionSettings { key, idle_timeout_s, sheds_load };
                self.open_session(context, process, settings, options).map(Some)
            }
            ShardRequest::Session { session, options, operation } => {
                self.run_operation(context, session, options, operation)
            }
            ShardRequest::InheritKeys(inheritance) => require_operator(principal, "copying keys")
                .and_then(|()| self.inherit_keys(*inheritance))
                .map(|()| Some(Response::Done)),
            ShardRequest::ReadStream(read) => {
                require_operator(principal, "reading a stream without its grant")
                    .and_then(|()| self.read_stream(reply_to, read))
                    .map(|()| None)
            }
            ShardRequest::ConfirmStreamBackup(position) => {
                require_operator(principal, "confirming a backup")
                    .and_then(|()| self.confirm_stream_backup(position))
                    .map(|()| Some(Response::Done))
            }
            ShardRequest::GetGeneration(component) => {
                let generation = self.names.get_component_generation(self.get_holder_id(component));
                Ok(Some(Response::Generation { generation, host: Some(self.shard) }))
            }
            ShardRequest::Inspect(query) => check_query_permission(principal, &query)
                .and_then(|()| self.answer_query(principal, query))
                .map(|report| Some(Response::Report(Box::new(report)))),
        };
        if let Some(overload) = result.as_ref().err().and_then(RequestError::get_overload) {
            self.statistics.count_refusal(overload.cause);
        }
        if let Some(result) = result.transpose() {
            self.send_response(reply_to, result.unwrap_or_else(Response::Refused));
        }
    }

    /// Where to ask about `component`, unless this shard is its host.
    pub(crate) fn find_remote_host(&self, component: ComponentId) -> Option<ShardId> {
        Some(self.get_location(component)).filter(|host| *host != self.shard)
    }

    fn describe_session(&mut self, session: HolderId) -> Response {
        let &Session { next_sequence, idle_timeout_s, .. } = self.get_session(session);
        let retention = self.get_idle_timeout(session);
        Response::SessionOpened {
            session: self.get_session_id(session),
            next_sequence,
            owner: self.get_session_details(session).owner,
            idle_timeout_s,
            key_deadline: self.issue_deadline(retention),
        }
    }

    fn get_session(&mut self, session: HolderId) -> &Session {
        self.store.get(SessionKey(session)).expect("session is open")
    }

    fn get_session_mut(&mut self, session: HolderId) -> &mut Session {
        self.store.get_mut(SessionKey(session)).expect("session is open")
    }

    fn get_session_details(&mut self, session: HolderId) -> &SessionDetails {
        self.store.get(SessionDetailsKey(session)).expect("session has a client")
    }

    fn get_session_details_mut(&mut self, session: HolderId) -> &mut SessionDetails {
        self.store.get_mut(SessionDetailsKey(session)).expect("session has a client")
    }

    /// Returns `None` if the operation has sent its own response.
    fn run_operation(
        &mut self,
        context: RequestContext,
        id: SessionId,
        options: RequestOptions,
        operation: SessionOperation,
    ) -> Result<Option<Response>, RequestError> {
        let RequestContext { reply_to, principal, .. } = context;
        if let SessionOperation::ForceClose { discards_keys } = operation {
            require_operator(principal, "closing a session by force")?;
            return self.force_close(principal, id, discards_keys).map(Some);
        }
        let session = match self.authorize_session(principal, id) {
            Err(RequestError::UnknownSession { .. }) if options.reads_ended_keys => {
                return self.repeat_ended_result(context, id, options, operation).map(|()| None);
            }
            result => result?,
        };
        self.check_fence(session, options.process, &operation)?;
        match operation {
            SessionOperation::Import(capability) => {
                let identity = self.check_capability(principal, capability)?;
                if options.is_target_cached && self.is_stale_target(identity) {
                    return Err(results::create_stale_target_error());
                }
                let request = ImportRequest { context, session: id, identity };
                // The shard is in the tree of a held reference, unless that is dissolved.
                let is_held = self.store.get(ImportNameKey(identity, session)).is_some();
                let is_member = (identity.get_receiver().filter(|_| !is_held))
                    .is_none_or(|component| self.join_reference_tree(component, request));
                Ok(is_member.then(|| self.import_identity(session, identity)))
            }
            SessionOperation::Identify(name) => {
                // Any caller can ask whose upgrade rejected its call.
                if name.kind != NameKind::Component {
                    require_operator(principal, "identifying a component")?;
                }
                let identity =
                    self.get_held_identity(session, name).map_err(create_invalid_error)?;
                let error = || create_invalid_error(format!("name={name} designates no component"));
                Ok(Some(Response::Identified(identity.get_component().ok_or_else(error)?)))
            }
            SessionOperation::Submit { id, trace, command } => self
                .submit_ordered_command(context, session, options, id, trace, command)
                .map(|()| None),
            SessionOperation::Fetch(id) if options.cancels_watch => {
                self.discard_result(session, id);
                Ok(Some(Response::Done))
            }
            SessionOperation::Fetch(id) => {
                self.fetch_result(reply_to, session, id, options.fingerprint).map(|()| None)
            }
            SessionOperation::DiscardResults(ranges) => {
                self.discard_results(session, ranges).map(|()| Some(Response::Done))
            }
            SessionOperation::TakeOver { previous_owner, skips_sequences } => {
                self.take_over_session(session, options, previous_owner, skips_sequences).map(Some)
            }
            SessionOperation::ForceClose { .. } => {
                unreachable!("it needs no access to the session")
            }
            SessionOperation::KeepAlive => {
                if options.process != ProcessId::default() {
                    self.set_automatic_cleanup(session, options.has_automatic_cleanup);
                }
                Ok(Some(self.describe_session(session)))
            }
            SessionOperation::Close => {
                self.close_keeping_keys(session, options.reads_ended_keys);
                Ok(Some(Response::Done))
            }
        }
    }

    /// Whether the owner of `identity` has terminated, is lost or has moved away. Only its host can tell that it runs.
    fn is_stale_target(&mut self, identity: Identity) -> bool {
        identity.get_component().is_some_and(|owner| {
            self.find_local_holder(owner)
                .and_then(|owner| self.store.get_live_incarnation(owner))
                .is_none()
        })
    }

    fn check_capability(
        &mut self,
        principal: Principal,
        capability: Capability,
    ) -> Result<Identity, RequestError> {
        let identity = match capability {
            Capability::Root(component) => Identity::from_root(component),
            Capability::Admin(component) => {
                require_operator(principal, "an Admin capability")?;
                Identity::Admin(component)
            }
            Capability::Spawner => {
                require_operator(principal, "the Spawner capability")?;
                Identity::Spawner
            }
        };
        let Some(component) = identity.get_component() else { return Ok(identity) };
        // The row that holds a shard's own dead letters has an `Admin`, but no root.
        let is_kernel_root = matches!(capability, Capability::Root(_))
            && HolderId::from_home(component) == HolderId::KERNEL;
        if is_kernel_root || component.shard == ShardId::CONTROL {
            let message = format!("component={component} does not exist");
            return Err(RequestError::NotFound { message });
        }
        if self.find_local_holder(component).is_some() {
            self.require_component(component)?;
        }
        Ok(identity)
    }

    fn import_identity(&mut self, session: HolderId, identity: Identity) -> Response {
        self.mark_repeated_import(session, identity);
        let name = self.hold_identity(session, identity);
        self.mark_imported_name(session, name);
        Response::Imported(name)
    }

    /// The session may have ended, or its token been revoked, while the request waited.
    pub(crate) fn resume_import(&mut self, request: ImportRequest) {
        let ImportRequest { context, session, identity } = request;
        let response = match self.authorize_session(context.principal, session) {
            Ok(session) => self.import_identity(session, identity),
            Err(error) => Response::Refused(error),
        };
        self.send_response(context.reply_to, response);
    }

    /// Returns the session's name for `identity`, which it then holds until it releases it.
    fn hold_identity(&mut self, session: HolderId, identity: Identity) -> LocalName {
        let Some(name) = self.find_current_name(session, identity) else {
            let name = self.derive_name(session, identity);
            self.insert_import(session, name, identity, 1);
            let import_count = self.store.get_usage_mut(session).live.imports;
            self.charge_count(session, import_count);
            return name;
        };
        self.hold_name(session, name);
        name
    }

    /// `name` must have an entry.
    fn hold_name(&mut self, session: HolderId, name: LocalName) {
        if self.get_name_count(session, name) == 0 {
            self.adjust_name(session, name, 1);
        }
    }

    /// Does nothing if `name` is not held, or occurs in a result with a sequence number.
    fn release_name(&mut self, session: HolderId, name: LocalName) {
        if self.get_name_count(session, name) == 1 {
            self.adjust_name(session, name, -1);
        }
    }

    fn derive_name(&self, session: HolderId, identity: Identity) -> LocalName {
        derive_session_name(self.shard, session, identity)
    }

    /// 1 while the session holds `name`, plus its occurrences in results with sequence numbers.
    fn get_name_count(&mut self, session: HolderId, name: LocalName) -> u64 {
        let total =
            self.store.get(EntryKey(session, name)).map_or(0, |entry| entry.reference_count);
        total - self.store.get(KeyedUseKey(session, name)).unwrap_or(&0)
    }

    fn get_held_identity(
        &mut self,
        session: HolderId,
        name: LocalName,
    ) -> Result<Identity, String> {
        match self.store.get(EntryKey(session, name)) {
            Some(Entry { reference_count: 1.., referent: Referent::Import(identity), .. }) => {
                Ok(*identity)
            }
            _ => Err(describe_unknown_name(name)),
        }
    }
}
