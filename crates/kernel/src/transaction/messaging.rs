//! Syscalls on messages, promises, timers and proofs.

use std::time::Duration;

use vatwork_abi::{
    ABORTED_DECISION, Failure, LocalName, NameKind, Reason, Record, Rejection, ReplyMode,
    Resolution, SchemaOwner, SyscallResult, Value, limits::MAX_SLOT_COUNT,
};
use vatwork_types::ComponentId;

use super::{
    Effect, Reply, Scope, Trap, check_limit, check_method_name, check_name_kind, check_value_size,
};
use crate::{
    delivery::{dead_letters::truncate_text, routing::create_plain_value},
    identity::{Identity, Message, Resolver, ResolverRole, Sender},
    names::DURABLE,
    promises::{MAX_FORWARD_COUNT, watchers::Trigger},
    quota::payers::Payer,
    storage::{
        rows::HeldResolver,
        schema::{PromiseKey, WatcherKey},
    },
};

impl Scope<'_> {
    pub(super) fn stage_message(
        &mut self,
        target: LocalName,
        method: String,
        arguments: Value,
        reply_mode: ReplyMode,
    ) -> Result<SyscallResult, Trap> {
        check_method_name(&method)?;
        let target = self.export_name_of_kind(target, &[NameKind::Object, NameKind::Promise])?;
        let (sender, callee) = (self.transaction.component, target.get_component());
        let mut origin = None;
        let (reply, result) = match reply_mode {
            ReplyMode::OneWay => (None, SyscallResult::Done),
            ReplyMode::Promise => {
                let (name, resolver) = self.create_promise(ResolverRole::Call, callee);
                (Some(resolver), SyscallResult::Name(name))
            }
            ReplyMode::Forward { resolver } => match self.export_resolver(resolver)? {
                Some(resolver) if self.transaction.one_way_result == Some(resolver.promise) => {
                    (self.transaction.one_way_result, origin) = (None, self.transaction.origin);
                    (None, SyscallResult::Done)
                }
                Some(resolver) if callee == Some(sender) => (Some(resolver), SyscallResult::Done),
                Some(resolver) => (Some(resolver.into_forwarded()), SyscallResult::Done),
                None => (None, SyscallResult::Stale),
            },
        };
        let arguments = self.export_arguments(arguments)?;
        let message = Message::new(
            Sender::from_component(sender),
            target,
            method,
            arguments,
            self.transaction.trace,
        );
        let root = self.store.get_ancestors(self.holder).first().copied();
        let payer = Payer::from_component(root, origin, &message);
        let message = Message { payer, reply, retry: self.transaction.retry, ..message };
        self.stage_effect(Effect::Send(Box::new(message)));
        Ok(result)
    }

    /// A message to an unresolved promise withholds its sender's proof. A delivery that sends one and exits
    /// is refused before that can happen.
    pub(super) fn check_final_messages(&mut self) -> Result<(), Trap> {
        let changes = &self.transaction.changes;
        if changes.exit_reason.is_none() {
            return Ok(());
        }
        for effect in &changes.effects {
            let Effect::Send(message) = effect else { continue };
            let mut target = message.target.as_promise();
            for _ in 0..=MAX_FORWARD_COUNT {
                let row = target.and_then(|promise| self.store.get(PromiseKey(promise)));
                let Some(outcome) = row.and_then(|row| row.outcome.as_ref()) else { break };
                target = outcome.as_ref().ok().and_then(|value| value.as_slot()?.as_promise());
            }
            if target.is_some() {
                return Err(format!(
                    "cannot exit in the delivery that sends method={:?} to an unresolved promise",
                    message.method
                ));
            }
        }
        Ok(())
    }

    /// The promise gets no record, so it cannot be watched.
    fn allocate_resolver(&mut self, role: ResolverRole) -> Resolver {
        let promise = self.names.allocate_promise(self.transaction.shard);
        Resolver::new(promise, self.holder, role)
    }

    fn create_promise(
        &mut self,
        role: ResolverRole,
        callee: Option<ComponentId>,
    ) -> (LocalName, Resolver) {
        let resolver = self.allocate_resolver(role);
        self.transaction.changes.promises.push((resolver.promise, callee));
        (self.issue_import_name(Identity::Promise(resolver.promise)), resolver)
    }

    pub(super) fn create_explicit_promise(&mut self) -> SyscallResult {
        let (promise, resolver) = self.create_promise(ResolverRole::Explicit, None);
        SyscallResult::Promise { promise, resolver: self.import_resolver(Some(resolver)) }
    }

    pub(super) fn take_reply_resolver(&mut self) -> LocalName {
        let resolver = match self.transaction.reply {
            Reply::Taken(name) => return name,
            Reply::Pending(resolver) => resolver,
            Reply::NotExpected => {
                let resolver = self.allocate_resolver(ResolverRole::Call);
                self.transaction.one_way_result = Some(resolver.promise);
                resolver
            }
        };
        let name = self.import_resolver(Some(resolver));
        self.transaction.reply = Reply::Taken(name);
        name
    }

    pub(super) fn stage_resolution(
        &mut self,
        resolver: LocalName,
        resolution: Resolution,
    ) -> Result<SyscallResult, Trap> {
        let Some(resolver) = self.take_resolver(resolver)? else { return Ok(SyscallResult::Stale) };
        let effect = match resolution {
            Resolution::Fulfill(value) => Effect::Resolve(resolver, Ok(self.export_result(value)?)),
            Resolution::Reject(failure) => {
                Effect::Resolve(resolver, Err(self.export_failure(failure)?))
            }
            Resolution::Follow { promise } => {
                Effect::Follow(resolver, self.export_promise(promise)?)
            }
        };
        self.stage_effect(effect);
        Ok(SyscallResult::Done)
    }

    pub(super) fn export_failure(&mut self, failure: Failure) -> Result<Rejection<Identity>, Trap> {
        check_value_size(&failure.error)?;
        let mut rejection = Rejection::from(failure);
        for cause in &mut rejection.causes {
            match cause {
                Reason::Failed { error } => check_value_size(error)?,
                Reason::Trapped { message } | Reason::InvalidArguments { message } => {
                    *message = truncate_text(std::mem::take(message));
                }
                Reason::NoSuchMethod { kind, method } => {
                    check_method_name(kind).and(check_method_name(method))?;
                }
                Reason::Upgraded { component, .. } | Reason::Abandoned { component, .. } => {
                    check_name_kind(*component, &[NameKind::Component])?;
                }
                Reason::Terminated { proof } => check_name_kind(*proof, &[NameKind::Proof])?,
                Reason::Revoked | Reason::ResolverDropped => {}
            }
        }
        rejection.try_map_slots(|name| self.export_name(name))
    }

    pub(super) fn make_resolver_durable(&mut self, name: LocalName) -> Result<SyscallResult, Trap> {
        let Some(held) = self.find_resolver(name)? else { return Ok(SyscallResult::Stale) };
        self.stage_resolver(name, Some(HeldResolver { is_durable: true, ..held }));
        Ok(SyscallResult::Done)
    }

    fn stage_watcher(
        &mut self,
        trigger: Trigger,
        handler: String,
        mut context: Record,
    ) -> Result<LocalName, Trap> {
        let handler = self.find_schema_index(&SchemaOwner::Handler(handler))?;
        self.check_record(Some(handler), &mut context)?;
        let name = self.names.allocate_name(self.holder, NameKind::Timer, DURABLE);
        self.stage_effect(Effect::Watch { name, handler, context, trigger });
        Ok(name)
    }

    pub(super) fn watch_promises(
        &mut self,
        promises: &[LocalName],
        handler: String,
        context: Record,
    ) -> Result<SyscallResult, Trap> {
        check_limit("watched_promise_count", promises.len(), MAX_SLOT_COUNT)?;
        let trigger = match promises {
            [] => Trigger::Delay { delay: Duration::ZERO, is_ordered: false },
            _ => Trigger::Promises(
                promises.iter().map(|name| self.export_promise(*name)).collect::<Result<_, _>>()?,
            ),
        };
        self.stage_watcher(trigger, handler, context).map(|_| SyscallResult::Done)
    }

    pub(super) fn set_timer(
        &mut self,
        delay_us: u64,
        is_ordered: bool,
        handler: String,
        context: Record,
    ) -> Result<SyscallResult, Trap> {
        let trigger = Trigger::Delay { delay: Duration::from_micros(delay_us), is_ordered };
        let name = self.stage_watcher(trigger, handler, context)?;
        self.transaction.changes.new_timers.insert(name);
        Ok(SyscallResult::Name(name))
    }

    /// A timer is pending until its handler runs, even if it is already due.
    pub(super) fn cancel_timer(&mut self, name: LocalName) -> Result<SyscallResult, Trap> {
        check_name_kind(name, &[NameKind::Timer])?;
        self.check_issued(name)?;
        let changes = &mut self.transaction.changes;
        let is_timer = changes.new_timers.contains(&name)
            || self
                .store
                .get(WatcherKey(self.holder, name))
                .is_some_and(|watcher| watcher.subscriptions.is_empty());
        let was_pending = is_timer && changes.ended_timers.insert(name);
        if was_pending {
            self.stage_effect(Effect::CancelTimer(name));
            self.abort_expired_decision(name)?;
        }
        Ok(SyscallResult::Flag(was_pending))
    }

    /// Does nothing unless `timer` is the deadline of an open decision, and is due.
    fn abort_expired_decision(&mut self, timer: LocalName) -> Result<(), Trap> {
        let watcher = self.store.get(WatcherKey(self.holder, timer));
        let name = (watcher.filter(|watcher| watcher.is_due(self.transaction.service_time_us)))
            .and_then(|watcher| watcher.find_decision_resolver(&self.transaction.version.schemas));
        if let Some(resolver) = name.map(|name| self.take_resolver(name)).transpose()?.flatten() {
            self.stage_effect(Effect::Resolve(resolver, Ok(create_plain_value(ABORTED_DECISION))));
        }
        Ok(())
    }

    pub(super) fn monitor_object(&mut self, object: LocalName) -> Result<SyscallResult, Trap> {
        let promise = self.export_name_of_kind(object, &[NameKind::Object])?.to_monitor()?;
        Ok(SyscallResult::Name(self.import_identity(Identity::Promise(promise))))
    }

    /// Whether `name`, which must be of `kind`, designates the owner of `object`.
    pub(super) fn check_owner(
        &mut self,
        name: LocalName,
        kind: NameKind,
        object: LocalName,
    ) -> Result<SyscallResult, Trap> {
        let subject = self.export_name_of_kind(name, &[kind])?;
        let object = self.export_name_of_kind(object, &[NameKind::Object])?;
        Ok(SyscallResult::Flag(subject.get_component() == object.get_component()))
    }
}
