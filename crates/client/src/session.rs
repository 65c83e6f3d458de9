//! Durable sessions.

use std::{
    fmt,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::{sync::oneshot, time::Instant};
use vatwork_abi::{
    LocalName, Outcome,
    limits::{MAX_BODY_BYTES, MAX_IDENTIFIER_BYTES, MAX_SLOT_COUNT},
};
use vatwork_api::ClientRequest;
use vatwork_types::{
    ProcessId, SessionId, ShardId,
    request::{RequestError, Response},
    session::{
        Capability, Command, CommandId, RequestOptions, SessionOperation,
        compute_keep_alive_interval,
    },
};

use crate::{
    Client, Error, Pending, Reference, Result,
    chains::Chains,
    client::check_key,
    deferred_releases::DeferredReleases,
    dispatch::{LaneKey, Submission, Timing},
    error::check_limit,
    maintenance::Maintenance,
    moved_names::MovedNames,
    name_table::NameTable,
    numbering::{Numbering, Origin},
    pending::{self, Decoder},
    reply::{Reply, ReplySender},
    unread_refusals::UnreadRefusals,
    window::{Permit, Windows},
};

#[derive(Clone, Debug)]
pub struct SessionOptions {
    /// A call to a component of this shard takes one commit, and any other call three. The default
    /// is a random shard that is not dedicated.
    pub shard: Option<ShardId>,
    /// Opens the session that this client opened with the same key in `shard`, if there is
    /// one. The default `shard` is then the first.
    pub key: Option<String>,
    /// The session expires this long after the client stops keeping it alive. At most 90 days.
    pub idle_timeout: Duration,
    pub cleanup: Cleanup,
    /// For independent calls. Under overload, excess messages then fail with [`Error::Overloaded`], which bounds
    /// latency and memory, and later ones are delivered without them. By default a message waits for its turn, up to
    /// 1 GiB for the client, and
    /// after a refusal the later ones to its target fail until the application has read one of those errors.
    pub sheds_load: bool,
}

impl Default for SessionOptions {
    fn default() -> Self {
        let idle_timeout = Duration::from_secs(600);
        Self {
            shard: None,
            key: None,
            idle_timeout,
            cleanup: Cleanup::Automatic,
            sheds_load: false,
        }
    }
}

impl SessionOptions {
    pub(crate) fn get_idle_timeout_s(&self) -> u32 {
        self.idle_timeout.as_secs().clamp(1, u32::MAX.into()) as u32
    }
}

/// A `SessionOpened` response, and the process ID of its request.
pub(crate) struct OpenedSession {
    pub id: SessionId,
    pub process: ProcessId,
    pub owner: ProcessId,
    next_sequence: u64,
    pub idle_timeout_s: u32,
    pub key_deadline: u64,
}

impl OpenedSession {
    pub fn from_response(response: Response, process: ProcessId) -> Result<Self> {
        match response {
            Response::SessionOpened {
                session: id,
                next_sequence,
                owner,
                idle_timeout_s,
                key_deadline,
            } => Ok(Self { id, process, owner, next_sequence, idle_timeout_s, key_deadline }),
            response => Err(Error::from_unexpected_response(response)),
        }
    }
}

/// Who frees what a session holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cleanup {
    /// Dropping a [`Pending`] discards its result, dropping a [`Reference`] releases it, and
    /// dropping everything closes the session. The references in keyed commands' results stay until
    /// [`Session::release`]. A session with a key may have other users, so it stays open, and keeps
    /// its imports too.
    Automatic,
    /// Nothing is freed until the application says so, so that another process can resume the
    /// session with [`Client::resume_session`]. For that, its commands are admitted in one order,
    /// so a call can wait for an earlier one to another component.
    Manual,
}

/// A reference table and an ordered stream of commands, stored in one shard.
///
/// Opening or resuming it again *fences* this handle: its commands, those in transit included, fail
/// with `SessionFenced`. A handle that has submitted only commands with keys can go on with those.
#[derive(Clone)]
pub struct Session(pub(crate) Arc<SessionState>);

pub(crate) struct SessionState {
    client: Client,
    id: SessionId,
    process: ProcessId,
    has_numbered_commands: AtomicBool,
    cleanup: Cleanup,
    origin: Origin,
    numbering: Numbering,
    /// Locked while a command is queued, so that the queue is in sequence order.
    next_sequence: Mutex<u64>,
    /// From the newest `SessionOpened`.
    pub key_deadline: AtomicU64,
    windows: Windows,
    /// Locked after `next_sequence`.
    chains: Mutex<Chains>,
    pub names: Arc<NameTable>,
    /// Empty under [`Cleanup::Automatic`].
    deferred_releases: Mutex<DeferredReleases>,
    unread_refusals: Arc<UnreadRefusals>,
    moved_names: Option<MovedNames>,
    drop_signal: Option<oneshot::Sender<u64>>,
}

impl Drop for SessionState {
    fn drop(&mut self) {
        let drop_signal = self.drop_signal.take().expect("it is taken only here");
        // The maintenance has stopped if the session has ended.
        let _ = drop_signal.send(*self.next_sequence.get_mut());
    }
}

impl Session {
    pub(crate) fn new(
        client: &Client,
        OpenedSession { id, process, next_sequence, idle_timeout_s, key_deadline, .. }: OpenedSession,
        origin: Origin,
        cleanup: Cleanup,
        windows: Windows,
        moved_names: Option<MovedNames>,
    ) -> Self {
        let keep_alive_interval = compute_keep_alive_interval(idle_timeout_s);
        let (drop_sender, drop_receiver) = oneshot::channel();
        let state = Arc::new(SessionState {
            client: client.clone(),
            id,
            process,
            has_numbered_commands: AtomicBool::new(false),
            cleanup,
            origin,
            numbering: Numbering::new(id, origin),
            next_sequence: Mutex::new(next_sequence),
            key_deadline: AtomicU64::new(key_deadline),
            windows,
            chains: Mutex::default(),
            names: Arc::default(),
            deferred_releases: Mutex::default(),
            unread_refusals: Arc::default(),
            moved_names,
            drop_signal: Some(drop_sender),
        });
        let maintenance = Maintenance {
            client: client.clone(),
            id,
            process,
            session: Arc::downgrade(&state),
            names: state.names.clone(),
            cleanup,
            has_key: origin == Origin::OpenedByKey,
            first_sequence: next_sequence,
            keep_alive_interval,
        };
        tokio::spawn(maintenance.run(drop_receiver));
        Self(state)
    }

    pub fn get_id(&self) -> SessionId {
        self.0.id
    }

    /// The sequence number of the next command. It is above every number that an earlier process
    /// gave a command of this session, saved or not.
    pub fn get_sequence_end(&self) -> u64 {
        self.0.numbering.to_application_sequence(*self.0.next_sequence.lock())
    }

    /// Requires an operator token.
    pub async fn import(&self, capability: Capability) -> Result<Reference> {
        let operation = SessionOperation::Import(capability);
        self.perform_import(ClientRequest::from_operation(self.0.id, operation)).await
    }

    /// Imports the root object of the component called `name`, which the token must grant.
    pub async fn import_name(&self, name: &str) -> Result<Reference> {
        check_limit("name_bytes", name.len(), MAX_IDENTIFIER_BYTES)?;
        let request = ClientRequest::ImportName { session: self.0.id, name: name.to_owned() };
        let root = self.perform_import(request).await?;
        if let Some(moved_names) = &self.0.moved_names {
            moved_names.add_name(&self.0.client, name).await?;
        }
        Ok(root)
    }

    /// Repeats `request` if a release of its name overlaps it. The repeat either adds the name again
    /// or finds it held, and then the kernel ignores that release.
    async fn perform_import(&self, request: ClientRequest) -> Result<Reference> {
        // Each prevents further releases of its name.
        let mut references: Vec<Reference> = Vec::new();
        let name = loop {
            let release_log = self.0.names.start_release_log();
            let response = self.0.client.perform_request(request.clone(), Timing::Immediate);
            let name = match response.await? {
                Response::Imported(name) => name,
                response => return Err(Error::from_unexpected_response(response)),
            };
            self.record_arrivals(None, [name]);
            let is_repeat = references.iter().any(|reference| reference.get_name() == name);
            references.push(Reference::new(self, name));
            if is_repeat || !release_log.lock().contains(&name) {
                break name;
            }
        };
        // The processes that share the session get the same name.
        Ok(match self.0.origin {
            Origin::OpenedByKey => self.restore_reference(name),
            _ => Reference::new(self, name),
        })
    }

    /// The application receives `names`, from the result of `kernel_sequence` if there is one.
    pub(crate) fn record_arrivals(
        &self,
        kernel_sequence: Option<u64>,
        names: impl IntoIterator<Item = LocalName>,
    ) {
        if self.0.cleanup == Cleanup::Manual {
            for name in names {
                self.0.deferred_releases.lock().record_arrival(name, kernel_sequence);
            }
        }
    }

    /// Wraps a name that this session holds. It stays held until [`Self::release`].
    pub fn restore_reference(&self, name: LocalName) -> Reference {
        self.0.names.pin_names([name]);
        Reference::new(self, name)
    }

    /// Returns the result of an earlier command, waiting for it if it is pending.
    pub fn fetch_result<R: DeserializeOwned>(&self, id: CommandId) -> Pending<R> {
        match id {
            CommandId::Key(_) => self.submit_fetch(id, pending::decode_pinned_result),
            CommandId::Sequence(_) => self.submit_fetch(id, pending::decode_result),
        }
    }

    /// Like [`Self::fetch_result`]. The names in the outcome stay held until [`Self::release`].
    pub fn fetch_raw_outcome(&self, id: CommandId) -> Pending<Outcome> {
        self.submit_fetch(id, pending::decode_raw_outcome)
    }

    fn submit_fetch<R>(&self, mut id: CommandId, decoder: Decoder<R>) -> Pending<R> {
        let mut result_sequence = None;
        if let CommandId::Sequence(sequence) = &mut id {
            match self.0.numbering.to_kernel_sequence(*sequence, *self.0.next_sequence.lock()) {
                Ok(kernel_sequence) => {
                    (*sequence, result_sequence) = (kernel_sequence, Some(kernel_sequence))
                }
                Err(error) => return Pending::from_error(self, error, decoder),
            }
        }
        let reply = Reply::new(None);
        self.enqueue_operation(
            RequestOptions::default(),
            SessionOperation::Fetch(id),
            &reply,
            None,
        );
        Pending::new(self, reply, decoder).with_kernel_sequence(result_sequence)
    }

    /// Frees stored results. Only [`Cleanup::Manual`] needs it.
    pub async fn discard_results(&self, sequences: Range<u64>) -> Result<()> {
        let sequences = self.0.numbering.to_kernel_range(sequences, *self.0.next_sequence.lock());
        self.submit_discard(sequences.clone()).await?;
        let names = {
            let mut deferred_releases = self.0.deferred_releases.lock();
            let names = deferred_releases.record_discard(sequences);
            self.0.names.log_releases(&names);
            names
        };
        for names in names.chunks(MAX_SLOT_COUNT) {
            let release = self.submit_release(names.to_vec());
            let sequence = release.get_kernel_sequence().expect("a valid release has a number");
            release.await?;
            self.submit_discard(sequence..sequence + 1).await?;
        }
        Ok(())
    }

    fn submit_discard(&self, kernel_sequences: Range<u64>) -> Pending<()> {
        let operation = SessionOperation::DiscardResults(vec![kernel_sequences]);
        let reply = Reply::new(None);
        self.enqueue_operation(RequestOptions::default(), operation, &reply, None);
        Pending::new(self, reply, pending::decode_done)
    }

    /// Releases names that are held in raw form or under [`Cleanup::Manual`].
    pub async fn release(&self, names: Vec<LocalName>) -> Result<()> {
        self.0.names.unpin_names(&names);
        match self.0.cleanup {
            // The next round of cleanup releases them, after discarding the results that hold them.
            Cleanup::Automatic => self.0.names.mark_released(&names),
            Cleanup::Manual => {
                names.iter().for_each(|name| self.0.deferred_releases.lock().record_release(*name));
                self.submit_release(names).await?
            }
        }
        Ok(())
    }

    fn submit_release(&self, names: Vec<LocalName>) -> Pending<()> {
        self.submit_command(None, Ok(Command::Release { names }), pending::decode_done)
    }

    /// Waits until every earlier command is saved, then frees the session's references and numbered
    /// results. Opening it by its key continues with its idempotency keys.
    ///
    /// If a call or a one-way message was refused, and its [`Pending`] has not returned that error,
    /// this closes the session and then returns such an error.
    pub async fn close(&self) -> Result<()> {
        let SessionState { client, id, process, .. } = &*self.0;
        client.perform_operation(*id, *process, SessionOperation::Close, Timing::AfterAcks).await?;
        self.0.unread_refusals.take_error().map_or(Ok(()), Err)
    }

    /// Submits a command made of raw names. With an idempotency `key`, it has no sequence number,
    /// and a message still keeps its order. The names in the outcome stay held until [`Self::release`]. A command without
    /// an outcome yields `null`.
    pub fn submit_raw_command(&self, key: Option<String>, command: Command) -> Pending<Outcome> {
        self.submit_command(key, Ok(command), pending::decode_raw_outcome)
    }

    /// The newest [`RequestOptions::key_deadline`].
    pub fn get_key_deadline(&self) -> u64 {
        self.0.key_deadline.load(Relaxed)
    }

    /// Like [`Self::submit_raw_command`]. The session supplies `options.process`, and
    /// `options.key_deadline` and `options.submission_time_us` if they are 0. A keyed message with
    /// `options.is_sequential` is independent of the unanswered ones.
    pub fn submit_raw_command_with(
        &self,
        options: RequestOptions,
        key: Option<String>,
        command: Command,
    ) -> Pending<Outcome> {
        self.enqueue_command(options, key, Ok(command), pending::decode_raw_outcome)
    }

    pub(crate) fn submit_command<R>(
        &self,
        key: Option<String>,
        command: Result<Command>,
        decoder: Decoder<R>,
    ) -> Pending<R> {
        self.enqueue_command(RequestOptions::default(), key, command, decoder)
    }

    pub(crate) fn enqueue_command<R>(
        &self,
        options: RequestOptions,
        key: Option<String>,
        command: Result<Command>,
        decoder: Decoder<R>,
    ) -> Pending<R> {
        // A barrier is no message of the application, so it has no window, and its refusal stops nothing.
        let target =
            command.as_ref().ok().and_then(Command::get_target).filter(|_| !options.is_barrier);
        let is_ordered = key.is_none() || !options.is_sequential;
        let chained_target = target.filter(|_| is_ordered && !self.0.windows.sheds_load());
        let is_message = target.is_some() || command.is_err();
        let unread_refusals = is_message.then(|| self.0.unread_refusals.clone());
        let admit_command = |command| {
            let command = check_command(key.as_deref(), command)?;
            let permit = if options.is_barrier { None } else { self.acquire_permit(&command)? };
            Ok((permit, command))
        };
        let (permit, command) = match command.and_then(admit_command) {
            Ok(admission) => admission,
            Err(error) => return self.refuse_command(chained_target, is_message, error, decoder),
        };
        let trace = crate::generate_trace();
        let mut next_sequence = self.0.next_sequence.lock();
        let sequence = *next_sequence;
        let chain = chained_target.map(|target| {
            self.0.chains.lock().add_message(target, key.is_none().then_some(sequence))
        });
        if let Some(None) = chain {
            let error = RequestError::PredecessorRefused.into();
            return self.refuse_command(chained_target, is_message, error, decoder);
        }
        let (chain_start, chain) = chain.flatten().unzip();
        let options = RequestOptions { chain_start: chain_start.unwrap_or(0), ..options };
        if let Some(key) = key {
            let (id, reply) =
                (CommandId::Key(key), Reply::with_refusal_tracking(None, unread_refusals, chain));
            let key_deadline = match options.key_deadline {
                0 => self.get_key_deadline(),
                deadline => deadline,
            };
            let submission_time_us = match options.submission_time_us {
                0 => crate::get_unix_time_us(),
                time_us => time_us,
            };
            self.enqueue_operation(
                RequestOptions { key_deadline, submission_time_us, ..options },
                SessionOperation::Submit { id, trace, command },
                &reply,
                permit,
            );
            return Pending::new(self, reply, decoder).with_identity(None, trace);
        }
        *next_sequence += 1;
        self.0.has_numbered_commands.store(true, Relaxed);
        let is_automatic = self.0.cleanup == Cleanup::Automatic;
        let cleanup = is_automatic.then(|| (self.0.names.clone(), sequence));
        let reply = Reply::with_refusal_tracking(cleanup, unread_refusals, chain);
        let id = CommandId::Sequence(sequence);
        self.enqueue_operation(
            options,
            SessionOperation::Submit { id, trace, command },
            &reply,
            permit,
        );
        Pending::new(self, reply, decoder)
            .with_identity(Some(self.0.numbering.to_application_sequence(sequence)), trace)
            .with_kernel_sequence(Some(sequence))
    }

    /// Whether a new message to `target` would fail with `PredecessorRefused`.
    pub(crate) fn has_unread_refusal(&self, target: LocalName) -> bool {
        self.0.chains.lock().has_unread_refusal(target)
    }

    /// Fails a message to `target` whose arguments do not encode.
    pub(crate) fn refuse_message<R>(
        &self,
        target: LocalName,
        error: Error,
        decoder: Decoder<R>,
    ) -> Pending<R> {
        self.refuse_command((!self.0.windows.sheds_load()).then_some(target), true, error, decoder)
    }

    fn refuse_command<R>(
        &self,
        chained_target: Option<LocalName>,
        is_message: bool,
        error: Error,
        decoder: Decoder<R>,
    ) -> Pending<R> {
        let chain = chained_target.map(|target| self.0.chains.lock().add_unsent_message(target));
        let unread_refusals = is_message.then(|| self.0.unread_refusals.clone());
        let reply = Reply::with_refusal_tracking(None, unread_refusals, chain);
        Pending::from_failed_reply(self, reply, error, decoder)
    }

    /// Only messages are limited: other commands cause no delivery.
    fn acquire_permit(&self, command: &Command) -> Result<Option<Permit>> {
        let (Command::Call { target, method, .. } | Command::Send { target, method, .. }) = command
        else {
            return Ok(None);
        };
        let byte_count = command.get_payload_size();
        self.0.windows.acquire_permit(Instant::now(), *target, method, byte_count).map(Some)
    }

    fn enqueue_operation(
        &self,
        options: RequestOptions,
        operation: SessionOperation,
        reply: &Arc<Reply>,
        permit: Option<Permit>,
    ) {
        // Only the owner knows that a numbered command without a result will never be admitted.
        let is_exclusive = operation.requires_owner()
            || matches!(operation, SessionOperation::Fetch(CommandId::Sequence(_)))
            || self.0.has_numbered_commands.load(Relaxed);
        let process = if is_exclusive { self.0.process } else { ProcessId::default() };
        let is_automatic = self.0.cleanup == Cleanup::Automatic;
        let names = match &operation {
            SessionOperation::Submit { command, .. } if is_automatic => {
                Some(self.0.names.lease_names(command))
            }
            _ => None,
        };
        let key_check = match (&operation, &self.0.moved_names) {
            (SessionOperation::Submit { id: CommandId::Key(_), .. }, Some(moved_names)) => {
                moved_names.find_key_check()
            }
            _ => None,
        };
        // Leases keep an automatic release from overtaking a use of its names, but not this one.
        let releases_used_name = is_automatic
            && matches!(&operation, SessionOperation::Submit { command: Command::Release { names }, .. }
                if self.0.names.is_any_referenced(names));
        let request = ClientRequest::with_options(
            self.0.id,
            RequestOptions { process, ..options },
            operation,
        );
        let sheds_load = permit.as_ref().is_some_and(Permit::sheds_load);
        let timing = if sheds_load { Timing::UnlessOverloaded } else { Timing::Immediate };
        let lane = LaneKey::from_request(&request, timing, is_automatic && !releases_used_name);
        let reply = ReplySender::new(reply);
        self.0.client.enqueue_request(Submission {
            request,
            timing,
            lane,
            reply,
            permit,
            names,
            key_check,
        });
    }

    pub(crate) async fn perform_operation(&self, operation: SessionOperation) -> Result<Response> {
        self.0
            .client
            .perform_operation(self.0.id, self.0.process, operation, Timing::Immediate)
            .await
    }
}

fn check_command(key: Option<&str>, command: Command) -> Result<Command> {
    if key == Some("") {
        return Err(RequestError::Invalid { message: "the idempotency key is empty".into() }.into());
    }
    key.map_or(Ok(()), check_key)?;
    match &command {
        Command::Call { method, arguments, .. } | Command::Send { method, arguments, .. } => {
            check_limit("method_bytes", method.len(), MAX_IDENTIFIER_BYTES)?;
            check_limit("body_bytes", arguments.body.len(), MAX_BODY_BYTES)?;
            check_limit("slot_count", arguments.slots.len(), MAX_SLOT_COUNT)?;
        }
        Command::Release { names } => check_limit("name_count", names.len(), MAX_SLOT_COUNT)?,
        _ => {}
    }
    Ok(command)
}

impl fmt::Debug for Session {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Session({})", self.0.id)
    }
}
