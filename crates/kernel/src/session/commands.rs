//! Admits and performs a session's commands, each exactly once.

mod canonical;
mod ended_keys;
mod fingerprint;

use vatwork_abi::{
    LocalName, NameKind, Value,
    limits::{MAX_KEY_BYTES, MAX_SLOT_COUNT},
    services::{CANCEL_SPAWN, TERMINATE_TREE},
};
use vatwork_types::{
    TraceId,
    overload::{Cause, Overload},
    request::{Principal, RequestError},
    session::{Command, CommandId, RequestOptions},
};

use self::fingerprint::is_same_command;
use super::{
    RequestContext,
    claims::{describe_predecessor_refusal, find_repeatable_key, qualify_refusal},
    create_invalid_error,
    gaps::ChainedMessage,
    results::create_stale_target_error,
};
use crate::{
    Kernel,
    delivery::routing::create_plain_value,
    flow_control::admission::{Refusal, Verdict},
    identity::{HolderId, Identity, Message, PromiseId, Resolver, ResolverRole, RetryChain},
    quota::payers::Payer,
    storage::{
        rows::{CommandResult, CommandState, Session, Subscriber},
        schema::{CachedTraceKey, PromiseKey, ResultKey},
    },
    transaction::{check_limit, check_method_name, check_name_kind, check_value_size},
};

/// A session with this many undiscarded results is refused further numbered commands.
const MAX_RESULT_COUNT: u64 = 1 << 24;
const STORAGE_REFUSAL: RequestError = RequestError::from_overload(Cause::SessionStorage, 20);

/// A validated command. Its identities have no counts yet.
enum Action {
    /// A message whose `reply` settles the command.
    Call {
        message: Box<Message>,
        names_promise: bool,
    },
    Send(Box<Message>),
    Watch(PromiseId),
    Answer(bool),
    Release {
        names: Vec<LocalName>,
        keeps_shared_names: bool,
    },
    Refuse(CommandState),
}

impl Action {
    fn get_message(&self) -> Option<&Message> {
        match self {
            Self::Call { message, .. } | Self::Send(message) => Some(message),
            _ => None,
        }
    }

    /// `terminate_tree` ends components whose `Admin` the session lacks. An operator could import those.
    /// `cancel_spawn` stores a row that no quota covers.
    fn check_authority(&self, principal: Principal) -> Result<(), String> {
        let Some(message) = self.get_message().filter(|_| !principal.is_operator) else {
            return Ok(());
        };
        match (message.target, message.method.as_str()) {
            (Identity::Admin(_), method @ TERMINATE_TREE)
            | (Identity::Spawner, method @ CANCEL_SPAWN) => {
                Err(format!("method={method} requires an operator token"))
            }
            _ => Ok(()),
        }
    }

    /// Releasing and administration can be needed to free storage, so no quota stops them.
    fn is_exempt_from_quota(&self) -> bool {
        matches!(self, Self::Release { .. })
            || self.get_message().is_some_and(|message| {
                matches!(message.target, Identity::Admin(_) | Identity::Spawner)
            })
    }
}

fn check_barrier(message: &Message) -> Result<(), String> {
    match message.target {
        Identity::Object(_) if message.arguments.slots.is_empty() => Ok(()),
        _ => {
            Err("a barrier needs an object of a component as its target, and no references"
                .to_owned())
        }
    }
}

impl Kernel {
    pub(super) fn submit_command(
        &mut self,
        context: RequestContext,
        session: HolderId,
        options: RequestOptions,
        id: CommandId,
        trace: TraceId,
        command: Command,
    ) -> Result<(), RequestError> {
        let RequestContext { reply_to, principal, .. } = context;
        let is_stale = options.is_target_cached && self.has_stale_target(session, &command);
        let fingerprint = self.compute_fingerprint(session, &id, &command, trace);
        // A key belongs to one component, so a stored one must not answer a new request, which is
        // for the successor. A resend must get its answer, or it would run on the successor too.
        if is_stale
            && let CommandId::Key(key) = &id
            && self.find_cached_trace(session, key) != Some(trace)
        {
            return Err(create_stale_target_error());
        }
        let chained = ChainedMessage::from_command(session, options, &id, &command);
        chained.map_or(Ok(()), |message| self.check_chain(message, options.predecessor))?;
        self.discard_earlier_refusal(session, &id, fingerprint);
        self.check_key_expiry(session, &id, fingerprint, options)?;
        if self.is_resend(session, &id, options.predecessor, fingerprint)? {
            return self.repeat_result(reply_to, session, id);
        }
        if options.is_audited && command.get_target().is_some() {
            self.check_audit_backlog()?;
        }
        let is_call = matches!(command, Command::Call { .. });
        let key = find_repeatable_key(&id).filter(|_| !options.is_barrier);
        // The receipt lets the target's shard refuse a one-way message.
        let options =
            RequestOptions { needs_receipt: options.needs_receipt || key.is_some(), ..options };
        let mut action = match is_stale {
            true => Action::Refuse(CommandState::StaleTarget),
            false => self
                .validate_command(session, options, trace, command)
                .and_then(|action| action.check_authority(principal).map(|()| action))
                .unwrap_or_else(|message| Action::Refuse(CommandState::Invalid(message))),
        };
        if let Action::Call { message, .. } | Action::Send(message) = &mut action {
            message.payer = Payer::Client(principal.client);
            self.check_weak_imports(message)?;
        }
        let claim = (key.zip(action.get_message()))
            .map(|(key, message)| self.check_message_key(message, key, options))
            .transpose()?;
        if options.follows_refusal {
            action = Action::Refuse(CommandState::Invalid(
                describe_predecessor_refusal(claim).to_owned(),
            ));
        }
        let action = (self.apply_quotas(session, &id, chained, action))
            .map_err(|error| qualify_refusal(claim, error))?;
        let action = self.apply_admission(context, session, &id, action)?;
        if let (Some(message), Action::Refuse(_)) = (chained, &action) {
            self.record_gap(message);
        }
        if let Some((claim, message)) = claim.zip(action.get_message()) {
            self.claim_message_key(message, claim)?;
        }
        self.consume_command_id(session, &id);
        let row = self.get_session_mut(session);
        row.result_count += 1;
        let result_count = row.result_count;
        self.charge_count(session, result_count);

        let mut result = CommandResult {
            fingerprint,
            state: CommandState::Done,
            promise_name: None,
            alarm: None,
        };
        let message = self.perform_action(session, &id, action, &mut result);
        if options.is_target_cached
            && let CommandId::Key(key) = &id
        {
            self.store.insert(CachedTraceKey(session, key.clone()), trace);
        }
        // Sending can settle the command, so its result must exist first.
        self.store_result(session, id.clone(), result);
        self.report_result(reply_to, session, id)?;
        if let Some(mut message) = message {
            message.set_token(principal.token);
            if options.is_audited && !message.is_barrier() {
                self.queue_call_record(principal.token, &message, is_call);
            }
            self.retain_message(&message);
            self.count_session_message(&message, options.follows_moves || options.is_barrier);
            self.send_message(message);
        }
        Ok(())
    }

    fn consume_command_id(&mut self, session: HolderId, id: &CommandId) {
        if let CommandId::Sequence(sequence) = id {
            self.consume_sequence(session, *sequence);
        }
    }

    /// A command that was invalid had no effect, so its key is free for another submission. The
    /// refusal is stored only so that a delayed attempt of the refused one cannot run.
    fn discard_earlier_refusal(&mut self, session: HolderId, id: &CommandId, fingerprint: [u8; 8]) {
        if let CommandId::Key(_) = id
            && let Some(result) = self.store.get(ResultKey(session, id.clone()))
            && matches!(result.state, CommandState::Invalid(_))
            && result.fingerprint != fingerprint
        {
            self.discard_result(session, id.clone());
        }
    }

    fn is_resend(
        &mut self,
        session: HolderId,
        id: &CommandId,
        predecessor: Option<u64>,
        fingerprint: [u8; 8],
    ) -> Result<bool, RequestError> {
        match id {
            CommandId::Sequence(sequence) => {
                if !self.check_sequence(session, *sequence, predecessor)? {
                    return Ok(false);
                }
            }
            CommandId::Key(key) => {
                check_limit("idempotency_key_bytes", key.len(), MAX_KEY_BYTES)
                    .map_err(create_invalid_error)?;
            }
        }
        match (self.store.get(ResultKey(session, id.clone())).map(|row| row.fingerprint), id) {
            (Some(stored), _) if is_same_command(id, stored, fingerprint) => Ok(true),
            (Some(_), CommandId::Sequence(sequence)) => {
                let message = format!("sequence={sequence} was used for a different command");
                Err(RequestError::Conflict { message })
            }
            (Some(_), CommandId::Key(key)) => Err(RequestError::from_ambiguous_key(key)),
            (None, CommandId::Sequence(_)) => Err(RequestError::NoStoredResult),
            (None, CommandId::Key(_)) => Ok(false),
        }
    }

    /// The quota's refusal is not stored, or it would add to the usage. So another attempt of a keyed command can still
    /// run. That of a numbered command is answered by its chain's gap, or else as after a discard.
    fn apply_quotas(
        &mut self,
        session: HolderId,
        id: &CommandId,
        chained: Option<ChainedMessage>,
        mut action: Action,
    ) -> Result<Action, RequestError> {
        let is_keyed = matches!(id, CommandId::Key(_));
        if action.is_exempt_from_quota() {
            return Ok(action);
        }
        let can_wait = matches!(action, Action::Call { .. } | Action::Watch(_));
        if can_wait && self.is_reply_budget_exhausted(session) {
            // A numbered call that waited would delay the later messages to its target.
            if is_keyed
                || matches!(action, Action::Watch(_))
                || !self.get_session(session).sheds_load
            {
                return Err(STORAGE_REFUSAL);
            }
            self.statistics.count_refusal(Cause::SessionStorage);
            action = Action::Refuse(CommandState::Overloaded(Overload::from_cause(
                Cause::SessionStorage,
            )));
        }
        match self.check_command_quota(session) {
            Ok(()) => Ok(action),
            Err(_) if chained.is_some_and(|message| !self.has_room_for_gap(message)) => {
                Err(STORAGE_REFUSAL)
            }
            Err(message) => {
                self.consume_command_id(session, id);
                chained.into_iter().for_each(|message| self.record_gap(message));
                Err(create_invalid_error(message))
            }
        }
    }

    fn has_stale_target(&mut self, session: HolderId, command: &Command) -> bool {
        let (Command::Call { target, .. } | Command::Send { target, .. }) = command else {
            return false;
        };
        self.get_held_identity(session, *target).is_ok_and(|target| self.is_stale_target(target))
    }

    fn apply_admission(
        &mut self,
        RequestContext { principal, ingress_delay, .. }: RequestContext,
        session: HolderId,
        id: &CommandId,
        action: Action,
    ) -> Result<Action, RequestError> {
        let &Session { result_count, sheds_load, .. } = self.get_session(session);
        let is_numbered = matches!(id, CommandId::Sequence(_));
        if is_numbered && result_count >= MAX_RESULT_COUNT {
            return Err(STORAGE_REFUSAL);
        }
        let verdict = match action.get_message() {
            Some(message) => self.decide_admission(message, ingress_delay, sheds_load),
            None if matches!(action, Action::Watch(_)) && self.is_disk_exhausted() => {
                Verdict::Refuse(Refusal::from_cause(Cause::DiskSpace))
            }
            None => Verdict::Admit,
        };
        match verdict {
            Verdict::Admit => Ok(action),
            Verdict::Refuse(refusal) if is_numbered && sheds_load => {
                self.statistics.count_refusal(refusal.overload.cause);
                Ok(Action::Refuse(CommandState::Overloaded(refusal.get_overload_for(principal))))
            }
            // A refusal stored under an idempotency key would also answer every retry.
            Verdict::Refuse(refusal) => Err(refusal.to_error(principal)),
        }
    }

    fn get_identity_of_kind(
        &mut self,
        session: HolderId,
        name: LocalName,
        expected: &[NameKind],
    ) -> Result<Identity, String> {
        check_name_kind(name, expected)?;
        self.resolve_command_name(session, name)
    }

    fn validate_command(
        &mut self,
        session: HolderId,
        options: RequestOptions,
        trace: TraceId,
        command: Command,
    ) -> Result<Action, String> {
        match command {
            Command::Call { target, method, arguments, names_promise } => {
                let mut message =
                    self.validate_message(session, trace, target, method, arguments)?;
                let role = match options {
                    RequestOptions { is_barrier: true, .. } => {
                        check_barrier(&message).map(|()| ResolverRole::Barrier)?
                    }
                    RequestOptions { is_sequential: true, .. } => ResolverRole::SequentialCall,
                    _ => ResolverRole::Call,
                };
                self.attach_reply(&mut message, role);
                message.reply.iter_mut().for_each(|reply| reply.wait_count = names_promise.into());
                Ok(Action::Call { message, names_promise })
            }
            Command::Send { target, method, arguments } => {
                let message = self.validate_message(session, trace, target, method, arguments)?;
                Ok(self.create_send(message, options))
            }
            Command::Watch { promise } => {
                let identity = self.get_identity_of_kind(session, promise, &[NameKind::Promise])?;
                Ok(Action::Watch(
                    identity.as_promise().expect("a promise name designates a promise"),
                ))
            }
            Command::Monitor { object } => self
                .get_identity_of_kind(session, object, &[NameKind::Object])?
                .to_monitor()
                .map(Action::Watch),
            Command::CheckProof { proof, object } => {
                let proof = self.get_identity_of_kind(session, proof, &[NameKind::Proof])?;
                let object = self.get_identity_of_kind(session, object, &[NameKind::Object])?;
                Ok(Action::Answer(proof.get_component() == object.get_component()))
            }
            Command::Release { names } => {
                check_limit("released_name_count", names.len(), MAX_SLOT_COUNT)?;
                Ok(Action::Release { names, keeps_shared_names: options.keeps_shared_names })
            }
        }
    }

    /// The promise gets its row only if the command is admitted and waits for it.
    pub(super) fn attach_reply(&mut self, message: &mut Message, role: ResolverRole) {
        let promise = self.names.allocate_promise(self.shard);
        message.reply = Some(Resolver::new(promise, message.sender.holder, role));
    }

    /// A promise can lead to another shard, or have earlier messages to forward first. A move holds messages outside
    /// the inbox.
    pub(super) fn has_transit(&self, message: &Message) -> bool {
        match message.target {
            Identity::Promise(_) => true,
            target => target.get_component().is_some_and(|owner| {
                self.find_local_holder(owner).is_none() || self.is_route_held(owner)
            }),
        }
    }

    fn create_send(&mut self, mut message: Box<Message>, options: RequestOptions) -> Action {
        let RequestOptions { is_sequential, needs_receipt, .. } = options;
        if (is_sequential || needs_receipt) && self.has_transit(&message) {
            let role =
                if is_sequential { ResolverRole::Receipt } else { ResolverRole::PlainReceipt };
            self.attach_reply(&mut message, role);
            return Action::Call { message, names_promise: false };
        }
        if is_sequential {
            self.attach_reply(&mut message, ResolverRole::SequentialSend);
        }
        Action::Send(message)
    }

    fn validate_message(
        &mut self,
        session: HolderId,
        trace: TraceId,
        target: LocalName,
        method: String,
        arguments: Value,
    ) -> Result<Box<Message>, String> {
        check_method_name(&method)?;
        check_value_size(&arguments)?;
        let target =
            self.get_identity_of_kind(session, target, &[NameKind::Object, NameKind::Promise])?;
        let arguments = arguments.try_map_slots(|name| self.resolve_command_name(session, name))?;
        if let Identity::Promise(promise) = target {
            self.check_promise_queue(promise)?;
        }
        let sender = self.get_sender(session);
        let trace = self.downstream.create_trace(
            (trace, sender),
            (target, &method),
            &self.store.routes,
            self.now.monotonic,
        );
        Ok(Box::new(Message::new(sender, target, method, arguments, trace)))
    }

    /// A full queue of an unsettled `promise` is a definite error. The promise may never settle,
    /// and a retryable refusal would then block every later command of the session.
    fn check_promise_queue(&mut self, promise: PromiseId) -> Result<(), String> {
        let row = self.store.get_promise(promise);
        let max_length = self.config.max_promise_queue_length;
        // The bounds include the gaps that moves and exits leave.
        if row.outcome.is_some() || row.messages.end - row.messages.start < max_length {
            return Ok(());
        }
        let length = self.count_queued_messages(promise, max_length) + 1;
        check_limit("promise_queue_length", length, max_length)
    }

    /// Fills in `result`, and returns the message that is left to send.
    fn perform_action(
        &mut self,
        session: HolderId,
        id: &CommandId,
        action: Action,
        result: &mut CommandResult,
    ) -> Option<Box<Message>> {
        let subscriber = Subscriber::Command(session, id.clone());
        match action {
            Action::Call { message, names_promise } => {
                let promise = message.reply.expect("a call has a reply").promise;
                self.create_promise(
                    promise,
                    session,
                    message.target.get_component(),
                    RetryChain::default(),
                );
                result.state = CommandState::Pending(self.add_subscriber(promise, subscriber));
                if names_promise {
                    // The name can keep the outcome after the result is discarded.
                    self.store.get_mut(PromiseKey(promise)).expect("it was just created").creator =
                        Some(session);
                    result.promise_name =
                        Some(self.hold_result_slot(session, Identity::Promise(promise)));
                }
                self.adjust_promise(promise, -1);
                return Some(message);
            }
            Action::Send(message) => return Some(message),
            Action::Watch(promise) => {
                result.state = CommandState::Pending(self.add_subscriber(promise, subscriber));
            }
            Action::Answer(flag) => {
                result.state = CommandState::Settled(Ok(create_plain_value(&flag)))
            }
            Action::Refuse(state) => result.state = state,
            Action::Release { names, keeps_shared_names } => {
                for name in names {
                    self.release_unless_shared(session, name, keeps_shared_names);
                }
                self.update_account(session);
            }
        }
        None
    }
}
