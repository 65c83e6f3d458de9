//! Durable client sessions: opening, expiry and their reference tables.

mod admin_records;
mod commands;
mod results;

use std::{collections::BTreeMap, time::Duration};

use results::PendingReply;
use vatwork_abi::{LocalName, limits::MAX_KEY_BYTES};
use vatwork_types::{
    MonotonicTime, SessionId,
    hashing::SeededHashMap,
    request::{Principal, ReplyAddress, RequestError, Response, ShardRequest},
    session::{Capability, CommandId, SessionOperation},
};

use crate::{
    Kernel,
    identity::{HolderId, Identity},
    storage::{
        rows::{Alarm, Entry, Referent, Session, Usage},
        schema::{EntryKey, ImportNameKey, KeyedUseKey, SessionIndexKey, SessionKey, UsageKey},
    },
    transaction::{check_limit, describe_unknown_name},
};

pub const OVERLOADED: RequestError = RequestError::Overloaded { retry_after_ms: 20 };
/// The least idle timeout while a request waits for a result. Clients repeat it every 5 minutes.
const WAITING_TIMEOUT: Duration = Duration::from_secs(600);
const REQUEST_COST_NS: u64 = 500;

/// The volatile state of a session. A new leader restarts every idle timeout, so that keeping a
/// session alive costs no write.
#[derive(Default)]
pub struct SessionActivity {
    last_request_time: MonotonicTime,
    pending_replies: SeededHashMap<CommandId, PendingReply>,
}

impl SessionActivity {
    pub fn shrink_to_fit(&mut self) {
        self.pending_replies.shrink_to_fit();
    }
}

#[derive(Clone, Copy)]
pub struct RequestContext {
    pub reply_to: ReplyAddress,
    pub principal: Principal,
    /// The request has waited too long at the ingress of an overloaded shard.
    pub is_overdue: bool,
}

fn require_operator(principal: Principal, action: &str) -> Result<(), RequestError> {
    match principal.is_operator {
        true => Ok(()),
        false => Err(RequestError::PermissionDenied {
            message: format!("{action} requires an operator token"),
        }),
    }
}

fn create_invalid_error(message: String) -> RequestError {
    RequestError::Invalid { message }
}

impl Kernel {
    pub(crate) fn serve_request(&mut self, context: RequestContext, request: ShardRequest) {
        let RequestContext { reply_to, principal, .. } = context;
        self.store.add_cost(REQUEST_COST_NS);
        let result = match request {
            ShardRequest::OpenSession { key, idle_timeout_s, sheds_load, .. } => {
                self.open_session(principal, key, idle_timeout_s, sheds_load).map(Some)
            }
            ShardRequest::Session { session, operation, .. } => self
                .authorize_session(principal, session)
                .and_then(|session| self.run_operation(context, session, operation)),
            ShardRequest::Inspect(query) => require_operator(principal, "inspection")
                .and_then(|()| self.answer_query(query))
                .map(|report| Some(Response::Report(Box::new(report)))),
        };
        if let Some(result) = result.transpose() {
            self.send_response(reply_to, result.unwrap_or_else(Response::Refused));
        }
    }

    fn open_session(
        &mut self,
        principal: Principal,
        key: String,
        idle_timeout_s: u32,
        sheds_load: bool,
    ) -> Result<Response, RequestError> {
        check_limit("session_key_bytes", key.len(), MAX_KEY_BYTES).map_err(create_invalid_error)?;
        if idle_timeout_s == 0 {
            return Err(create_invalid_error("idle_timeout_s=0 must be positive".to_owned()));
        }
        let token = principal.token;
        let mut existing = self.store.get(SessionIndexKey(token, key.clone())).copied();
        if let Some(session) = existing.take_if(|session| self.is_restored_holder(*session)) {
            self.close_session(session);
        }
        let session = existing.unwrap_or_else(|| {
            let session = self.names.allocate_holder(true);
            let timeout = Duration::from_secs(idle_timeout_s.into());
            let alarm = self.schedule_alarm(session, timeout, Alarm::CheckIdleSession);
            self.store.insert(SessionIndexKey(token, key.clone()), session);
            self.store.insert(UsageKey(session), Usage::default());
            let row = Session {
                token,
                key,
                idle_timeout_s,
                sheds_load,
                next_sequence: 1,
                result_count: 0,
                alarm,
            };
            self.store.insert(SessionKey(session), row);
            session
        });
        self.sessions.entry(session).or_default().last_request_time = self.now.monotonic;
        Ok(self.describe_session(session))
    }

    fn describe_session(&mut self, session: HolderId) -> Response {
        let next_sequence = self.get_session(session).next_sequence;
        Response::SessionOpened {
            session: session.to_session(self.shard),
            next_sequence,
            owner: Default::default(),
        }
    }

    fn get_session(&mut self, session: HolderId) -> &Session {
        self.store.get(SessionKey(session)).expect("session is open")
    }

    fn get_session_mut(&mut self, session: HolderId) -> &mut Session {
        self.store.get_mut(SessionKey(session)).expect("session is open")
    }

    fn authorize_session(
        &mut self,
        principal: Principal,
        session: SessionId,
    ) -> Result<HolderId, RequestError> {
        let is_current = session.shard == self.shard && !self.is_restored_holder(session.into());
        let row = self.store.get(SessionKey(session.into())).filter(|_| is_current);
        if row.ok_or(RequestError::UnknownSession { session })?.token != principal.token {
            let message = format!("session={session} belongs to another token");
            return Err(RequestError::PermissionDenied { message });
        }
        self.sessions.entry(session.into()).or_default().last_request_time = self.now.monotonic;
        Ok(session.into())
    }

    /// Returns `None` if the operation has sent its own response.
    fn run_operation(
        &mut self,
        context: RequestContext,
        session: HolderId,
        operation: SessionOperation,
    ) -> Result<Option<Response>, RequestError> {
        let RequestContext { reply_to, principal, .. } = context;
        match operation {
            SessionOperation::Import(capability) => {
                let identity = self.check_capability(principal, capability)?;
                Ok(Some(Response::Imported(self.hold_identity(session, identity))))
            }
            SessionOperation::Identify(name) => {
                require_operator(principal, "identifying a component")?;
                let identity =
                    self.get_held_identity(session, name).map_err(create_invalid_error)?;
                let error = || create_invalid_error(format!("name={name} designates no component"));
                Ok(Some(Response::Identified(identity.get_component().ok_or_else(error)?)))
            }
            SessionOperation::Submit { id, trace, command } => {
                self.submit_command(context, session, id, trace, command).map(|()| None)
            }
            SessionOperation::Fetch(id) => self.repeat_result(reply_to, session, id).map(|()| None),
            SessionOperation::DiscardResults(ranges) => {
                self.discard_results(session, ranges).map(|()| Some(Response::Done))
            }
            SessionOperation::TakeOver { .. } | SessionOperation::ForceClose { .. } => {
                Err(create_invalid_error("the operation is not supported".to_owned()))
            }
            SessionOperation::KeepAlive => Ok(Some(self.describe_session(session))),
            SessionOperation::Close => {
                self.close_session(session);
                Ok(Some(Response::Done))
            }
        }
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
        if let Some(component) = identity.get_component().filter(|owner| owner.shard == self.shard)
        {
            self.require_component(component)?;
        }
        Ok(identity)
    }

    /// Returns the session's name for `identity`, which it then holds until it releases it.
    fn hold_identity(&mut self, session: HolderId, identity: Identity) -> LocalName {
        let Some(&name) = self.store.get(ImportNameKey(identity, session)) else {
            let name =
                self.names.allocate_name(session, identity.get_name_kind(), crate::names::DURABLE);
            self.insert_import(session, name, identity, 1);
            return name;
        };
        if self.get_name_count(session, name) == 0 {
            self.adjust_name(session, name, 1);
        }
        name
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

    pub(crate) fn check_idle_session(&mut self, session: HolderId) {
        let idle_timeout = Duration::from_secs(self.get_session(session).idle_timeout_s.into());
        let activity = self.sessions.get(&session);
        let is_waiting = activity.is_some_and(|activity| !activity.pending_replies.is_empty());
        let timeout = if is_waiting { idle_timeout.max(WAITING_TIMEOUT) } else { idle_timeout };
        let last_request_time =
            activity.map_or(self.clock.get_takeover_time(), |activity| activity.last_request_time);
        let remaining = (last_request_time + timeout).duration_since(self.now.monotonic);
        if remaining.is_zero() || self.is_restored_holder(session) {
            return self.close_session(session);
        }
        // The wait can end at any time, and `idle_timeout` applies from then on.
        self.get_session_mut(session).alarm =
            self.schedule_alarm(session, remaining.min(idle_timeout), Alarm::CheckIdleSession);
    }

    fn close_session(&mut self, session: HolderId) {
        let row = self.store.remove(SessionKey(session)).expect("session is open");
        self.store.delete(SessionIndexKey(row.token, row.key));
        self.cancel_alarm(session, row.alarm);
        self.sweep_holder(session);
        let error = RequestError::UnknownSession { session: session.to_session(self.shard) };
        let activity = self.sessions.remove(&session).unwrap_or_default();
        // Sorting keeps the order of the responses deterministic.
        for pending in BTreeMap::from_iter(activity.pending_replies).into_values() {
            self.answer_pending_reply(pending, Response::Refused(error.clone()));
        }
    }
}
