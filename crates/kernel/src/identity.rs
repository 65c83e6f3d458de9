//! System-wide identities, and the messages that carry them.

mod stored_message;

use std::fmt;

use serde::{Deserialize, Serialize};
use vatwork_abi::{Incarnation, LocalName, NameKind, Outcome, Rejection, Value};
use vatwork_types::{ComponentId, Epoch, ShardId, TokenId};

use crate::{
    flow_control::downstream::Trace,
    names::get_root_name,
    quota::payers::Payer,
    references::bodies::{BodyId, find_body},
};

/// The owner of a reference table, relative to its shard: a component or a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HolderId {
    pub kind: HolderKind,
    pub epoch: u64,
    pub counter: u64,
}

/// The first two variants are encoded as the `bool` of format version 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum HolderKind {
    /// A component that was spawned in this shard.
    Component,
    Session,
    /// A component that was spawned in another shard, its *home*, to which `epoch` and `counter` belong.
    Foreign(ShardId),
}

const _: () = assert!(size_of::<HolderId>() == 24);

impl HolderId {
    /// The pseudo-component that keeps the dead letters that belong to no component.
    pub const KERNEL: Self = Self { kind: HolderKind::Component, epoch: 0, counter: 0 };
    /// The pseudo-session of the kernel's own messages and alarms.
    pub const KERNEL_SESSION: Self = Self { kind: HolderKind::Session, ..Self::KERNEL };

    pub fn is_session(self) -> bool {
        matches!(self.kind, HolderKind::Session)
    }

    /// The epoch of this shard that created the holder. `None` for a foreign component: the epochs of two shards have
    /// no relation, and are often equal.
    pub fn get_local_epoch(self) -> Option<u64> {
        (!matches!(self.kind, HolderKind::Foreign(_))).then_some(self.epoch)
    }
}

/// A component or session of any shard. Messages are ordered per sender.
///
/// It is an identity, which a move does not change: `shard` is a component's home, and `holder` is never foreign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Sender {
    pub shard: ShardId,
    pub holder: HolderId,
}

impl fmt::Display for Sender {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.holder.is_session() {
            true if let Some(client) = self.holder.as_client() => {
                write!(formatter, "client {client}")
            }
            true => self.holder.to_session(self.shard).fmt(formatter),
            false => self.to_component().fmt(formatter),
        }
    }
}

/// An object is identified by its owner's local name for it, so exports need no reverse table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    pub owner: ComponentId,
    pub name: LocalName,
}

/// A promise. Its authoritative record is in `shard`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PromiseId {
    pub shard: ShardId,
    /// A monitor's other fields are those of the monitored component. All monitors of one
    /// component are therefore one promise, and each shard subscribes to it once.
    pub is_monitor: bool,
    pub epoch: u64,
    pub counter: u64,
}

impl PromiseId {
    pub fn from_monitored(component: ComponentId) -> Self {
        let ComponentId { shard, epoch, counter } = component;
        Self { shard, is_monitor: true, epoch: epoch.0, counter }
    }

    pub fn get_monitored(self) -> Option<ComponentId> {
        let Self { shard, is_monitor, epoch, counter } = self;
        is_monitor.then_some(ComponentId { shard, epoch: Epoch(epoch), counter })
    }
}

impl fmt::Display for PromiseId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.get_monitored() {
            Some(component) => write!(formatter, "monitor({component})"),
            None => write!(formatter, "p{}.{}.{}", self.shard, self.epoch, self.counter),
        }
    }
}

/// The right to settle `promise`. It holds no reference count: a resolution of a promise that
/// nobody holds is discarded, so an ordinary call causes no decrement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "StoredResolver", into = "StoredResolver")]
pub struct Resolver {
    pub promise: PromiseId,
    /// The promise's creator, in `promise.shard`.
    pub creator: HolderId,
    pub role: ResolverRole,
    /// How often its [location](crate::ordering::locations) has been reported. The count of a promise that
    /// a session has named starts at 1.
    pub wait_count: u32,
    /// Only the watchers of its creating delivery can get the outcome; see [`crate::ordering::exits`].
    pub is_private: bool,
    /// It follows a promise, and its component has moved since. It therefore subscribed late without following late.
    pub is_moved_follower: bool,
    pub prior_effects: PriorEffects,
}

/// The encoding of a [`Resolver`]. Format version 3 had no flags.
#[derive(Serialize, Deserialize)]
struct StoredResolver {
    promise: PromiseId,
    creator: HolderId,
    role: ResolverRole,
    wait_count_and_flags: u32,
}

const MAX_STORED_WAIT_COUNT: u32 = (1 << 28) - 1;
const MOVED_FOLLOWER_FLAG: u32 = 1 << 29;
const PRIVATE_FLAG: u32 = 1 << 30;
const PRIOR_EFFECTS_FLAG: u32 = 1 << 31;
/// Each role of a call, and how it is stored with [`PriorEffects::None`].
const STORED_CALL_ROLES: [(ResolverRole, ResolverRole); 4] = [
    (ResolverRole::Call, ResolverRole::CallWithoutEffects),
    (ResolverRole::ForwardedCall, ResolverRole::ForwardedCallWithoutEffects),
    (ResolverRole::DurableCall, ResolverRole::DurableCallWithoutEffects),
    (ResolverRole::DurableForwardedCall, ResolverRole::DurableForwardedCallWithoutEffects),
];

impl From<Resolver> for StoredResolver {
    fn from(resolver: Resolver) -> Self {
        let Resolver {
            promise,
            creator,
            role,
            wait_count,
            is_private,
            is_moved_follower,
            prior_effects,
        } = resolver;
        let roles = STORED_CALL_ROLES.iter().find(|roles| roles.0 == role);
        let role =
            roles.filter(|_| prior_effects == PriorEffects::None).map_or(role, |roles| roles.1);
        let flags = (PRIVATE_FLAG * u32::from(is_private))
            | (MOVED_FOLLOWER_FLAG * u32::from(is_moved_follower))
            | (PRIOR_EFFECTS_FLAG * u32::from(prior_effects == PriorEffects::Committed));
        let wait_count_and_flags = wait_count.min(MAX_STORED_WAIT_COUNT) | flags;
        Self { promise, creator, role, wait_count_and_flags }
    }
}

impl From<StoredResolver> for Resolver {
    fn from(stored: StoredResolver) -> Self {
        let StoredResolver { promise, creator, role, wait_count_and_flags } = stored;
        let wait_count = wait_count_and_flags & MAX_STORED_WAIT_COUNT;
        let is_private = wait_count_and_flags & PRIVATE_FLAG != 0;
        let is_moved_follower = wait_count_and_flags & MOVED_FOLLOWER_FLAG != 0;
        let prior_effects = if wait_count_and_flags & PRIOR_EFFECTS_FLAG != 0 {
            PriorEffects::Committed
        } else if STORED_CALL_ROLES.iter().any(|roles| roles.0 == role) {
            PriorEffects::Untracked
        } else {
            PriorEffects::None
        };
        let role =
            STORED_CALL_ROLES.iter().find(|roles| roles.1 == role).map_or(role, |roles| roles.0);
        Self { promise, creator, role, wait_count, is_private, is_moved_follower, prior_effects }
    }
}

/// Whether a delivery of a call has committed effects, and then passed its resolver on; see
/// [`crate::delivery::forwarded_rejections`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum PriorEffects {
    None,
    /// The call was made under format version 3 or earlier.
    Untracked,
    Committed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ResolverRole {
    /// The result of a call, with the owner of the called reference.
    Call,
    /// The result of a call, handed to another component. `Terminated` is wrapped as a cause.
    ForwardedCall,
    /// Created by `CreatePromise`, and not yet made the result of a call.
    Explicit,
    /// A sequential call that has yet to reach its inbox, where this becomes `Call`.
    SequentialCall,
    /// Marks a sequential one-way message until it reaches its inbox. Nobody awaits the promise.
    SequentialSend,
    /// Like `SequentialSend`, but the promise is fulfilled when the message reaches its inbox.
    Receipt,
    /// Like `Receipt`, for a message that is not sequential.
    PlainReceipt,
    /// These replace `Call`, `ForwardedCall` and `Explicit` in a message whose sender had made the resolver
    /// durable. It stays so if the sender receives the message.
    DurableCall,
    DurableForwardedCall,
    DurableExplicit,
    /// These occur only in a [`StoredResolver`]; see [`STORED_CALL_ROLES`].
    CallWithoutEffects,
    ForwardedCallWithoutEffects,
    DurableCallWithoutEffects,
    DurableForwardedCallWithoutEffects,
    /// Of a session's message that runs no method. It is fulfilled when it reaches the head of its lane.
    Barrier,
}

impl Resolver {
    pub fn new(promise: PromiseId, creator: HolderId, role: ResolverRole) -> Self {
        Self {
            promise,
            creator,
            role,
            wait_count: 0,
            is_private: false,
            is_moved_follower: false,
            prior_effects: PriorEffects::None,
        }
    }

    pub fn get_creator(self) -> Sender {
        Sender::new(self.promise.shard, self.creator)
    }

    /// False only for a session's promise without a name, which nobody else can hold.
    pub fn may_have_followers(self) -> bool {
        !self.creator.is_session() || self.wait_count > 0
    }

    pub fn is_explicit(self) -> bool {
        self.into_transient().role == ResolverRole::Explicit
    }

    /// This explicit resolver as the reply of a message, which may be to its holder.
    pub fn into_call(self, is_own_message: bool) -> Self {
        let role = if is_own_message { ResolverRole::Call } else { ResolverRole::ForwardedCall };
        let call = Self { role, ..self };
        if self.role == ResolverRole::DurableExplicit { call.into_durable() } else { call }
    }

    /// This resolver as another component receives it.
    pub fn into_forwarded(self) -> Self {
        match self.role {
            ResolverRole::Call => Self { role: ResolverRole::ForwardedCall, ..self },
            ResolverRole::DurableCall => Self { role: ResolverRole::DurableForwardedCall, ..self },
            _ => self,
        }
    }

    /// This resolver in a message of a component that had made it durable.
    pub fn into_durable(self) -> Self {
        let role = match self.role {
            ResolverRole::Call => ResolverRole::DurableCall,
            ResolverRole::ForwardedCall => ResolverRole::DurableForwardedCall,
            ResolverRole::Explicit => ResolverRole::DurableExplicit,
            role => role,
        };
        Self { role, ..self }
    }

    /// The inverse of [`Self::into_durable`].
    pub fn into_transient(self) -> Self {
        let role = match self.role {
            ResolverRole::DurableCall => ResolverRole::Call,
            ResolverRole::DurableForwardedCall => ResolverRole::ForwardedCall,
            ResolverRole::DurableExplicit => ResolverRole::Explicit,
            role => role,
        };
        Self { role, ..self }
    }
}

/// What a slot designates outside any reference table.
///
/// Ownership rule: each `Identity` in a kernel structure owns one reference count in its shard.
/// Moving the structure moves the count; see [`crate::references`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(u8)]
pub enum Identity {
    Object(ObjectId),
    Promise(PromiseId),
    Resolver(Resolver),
    /// A resolver that no longer decides anything.
    StaleResolver,
    Component(ComponentId),
    Proof(ComponentId),
    Admin(ComponentId),
    Spawner,
    /// The last slot of a value whose body is [shared](crate::references::bodies).
    Body(BodyId),
    /// Like `Proof`, for a component whose results [only their callers could get](crate::ordering::exits).
    PrivateProof(ComponentId),
}

// Stored charges include the size of each slot. With an explicit tag, no niche can change it.
const _: () = assert!(size_of::<Identity>() == 64);

impl Identity {
    pub fn from_root(owner: ComponentId) -> Self {
        Self::Object(ObjectId { owner, name: get_root_name(HolderId::from_home(owner)) })
    }

    pub fn get_name_kind(&self) -> NameKind {
        match self {
            Self::Object(_) | Self::Admin(_) | Self::Spawner => NameKind::Object,
            Self::Promise(_) => NameKind::Promise,
            Self::Resolver(_) | Self::StaleResolver => NameKind::Resolver,
            Self::Component(_) => NameKind::Component,
            Self::Proof(_) | Self::PrivateProof(_) => NameKind::Proof,
            Self::Body(body) => unreachable!("{body} is inlined before slots get names"),
        }
    }

    /// The component that owns this object, or that this identity designates.
    pub fn get_component(&self) -> Option<ComponentId> {
        match *self {
            Self::Object(ObjectId { owner: component, .. })
            | Self::Admin(component)
            | Self::Component(component)
            | Self::Proof(component)
            | Self::PrivateProof(component) => Some(component),
            _ => None,
        }
    }

    /// The component that receives the messages to this identity, if it is an object or an `Admin`.
    pub fn get_receiver(&self) -> Option<ComponentId> {
        self.get_component().filter(|_| matches!(self, Self::Object(_) | Self::Admin(_)))
    }

    /// The shard that has the authoritative row of this object or promise.
    pub fn get_shard(&self) -> Option<ShardId> {
        self.as_promise()
            .map(|promise| promise.shard)
            .or(self.get_component().map(|component| component.shard))
    }

    pub fn as_resolver(&self) -> Option<Resolver> {
        if let Self::Resolver(resolver) = self { Some(*resolver) } else { None }
    }

    /// The promise that reports the termination of this object's component.
    pub fn to_monitor(self) -> Result<PromiseId, String> {
        let component = self.get_component().ok_or("the Spawner cannot be monitored")?;
        Ok(PromiseId::from_monitored(component))
    }

    pub fn as_proof(&self) -> Option<ComponentId> {
        if let Self::Proof(component) | Self::PrivateProof(component) = self {
            Some(*component)
        } else {
            None
        }
    }

    pub fn as_promise(&self) -> Option<PromiseId> {
        if let Self::Promise(promise) = self { Some(*promise) } else { None }
    }
}

/// The chain of rejections that led to a call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RetryChain {
    /// Consecutive rejections. 0 for a call that responds to none.
    pub length: u8,
    /// The incarnation whose end began the chain, or 0 if another rejection did.
    pub incarnation: Incarnation,
}

#[derive(Clone, Debug)]
pub struct Message {
    pub sender: Sender,
    pub payer: Payer,
    pub target: Identity,
    pub method: String,
    pub arguments: Value<Identity>,
    /// `None` for a one-way message.
    pub reply: Option<Resolver>,
    pub trace: Trace,
    /// Set if the message responds to a rejection.
    pub retry: RetryChain,
    /// How many target promises have forwarded this message, up to `MAX_FORWARD_COUNT`. Redelivery to an `Admin` sets it too.
    pub forward_count: u8,
    pub checkpoint: Option<Box<crate::promises::chains::Checkpoint>>,
    /// The token of a session's message: see [`Self::set_token`]. In a queued message that carries a proof,
    /// format versions 1 and 2 stored an index of the notification lane instead, which is not read.
    pub preceding_notification_end: u64,
}

impl Message {
    /// A one-way message.
    pub fn new(
        sender: Sender,
        target: Identity,
        method: String,
        arguments: Value<Identity>,
        trace: Trace,
    ) -> Self {
        let (payer, reply, retry, forward_count, preceding_notification_end) = Default::default();
        Self {
            sender,
            payer,
            target,
            method,
            arguments,
            reply,
            trace,
            retry,
            forward_count,
            checkpoint: None,
            preceding_notification_end,
        }
    }

    /// Stores the token that sends this message, if the audit log may need it. It shares a field
    /// with the arrival index, so the encoding of messages is that of format version 1.
    pub fn set_token(&mut self, token: TokenId) {
        if !matches!(self.target, Identity::Object(_)) {
            self.preceding_notification_end = token.0;
        }
    }

    /// The token of a message that has yet to arrive, or [`TokenId::NODE`] if none was stored.
    pub fn get_token(&self) -> TokenId {
        TokenId(self.preceding_notification_end)
    }

    /// Like [`Self::get_token`], for a message in an inbox.
    pub fn get_token_after_arrival(&self) -> TokenId {
        if self.iter_proofs().next().is_some() { TokenId::NODE } else { self.get_token() }
    }

    /// The `reply` of a one-way message whose sender awaits its arrival.
    pub fn get_receipt(&self) -> Option<Resolver> {
        self.reply.filter(|reply| {
            matches!(reply.role, ResolverRole::Receipt | ResolverRole::PlainReceipt)
        })
    }

    /// A session's one-way message can have a `reply` until it reaches its inbox.
    pub fn is_one_way(&self) -> bool {
        self.get_receipt().is_some()
            || self.reply.is_none_or(|reply| reply.role == ResolverRole::SequentialSend)
    }

    /// The reply, and the resolvers among the arguments.
    pub fn iter_resolvers(&self) -> impl Iterator<Item = Resolver> {
        self.arguments.slots.iter().filter_map(Identity::as_resolver).chain(self.reply)
    }

    /// Returns a copy for the dead letters of `shard` that holds no count and counts toward no quota.
    /// Arguments whose body is not inlined become null.
    pub fn remove_references(self, shard: ShardId) -> Box<Self> {
        let sender = Sender { shard, holder: HolderId::KERNEL_SESSION };
        let target = Identity::from_root(HolderId::KERNEL.to_component(shard));
        let arguments = match find_body(&self.arguments) {
            Some(_) => Value::null(),
            None => map_value(self.arguments, |_| Identity::StaleResolver),
        };
        Box::new(Self::new(sender, target, self.method, arguments, self.trace))
    }

    /// The terminated components whose proofs this message carries.
    pub fn iter_proofs(&self) -> impl Iterator<Item = ComponentId> {
        self.arguments.slots.iter().filter_map(Identity::as_proof)
    }
}

/// Every slot of `outcome`.
pub fn iter_outcome_slots<N>(outcome: &Outcome<N>) -> impl Iterator<Item = &N> {
    let value_slots = outcome.iter().flat_map(|value| &value.slots);
    value_slots.chain(outcome.as_ref().err().into_iter().flat_map(Rejection::iter_slots))
}

/// Translates every slot of `value`.
pub fn map_value<N, M>(value: Value<N>, translate: impl FnMut(N) -> M) -> Value<M> {
    Value { body: value.body, slots: value.slots.into_iter().map(translate).collect() }
}

/// Translates every slot of `outcome`.
pub fn map_outcome<N, M>(outcome: Outcome<N>, mut translate: impl FnMut(N) -> M) -> Outcome<M> {
    match outcome {
        Ok(value) => Ok(map_value(value, translate)),
        Err(rejection) => {
            let Ok(rejection) =
                rejection.try_map_slots(|slot| Ok::<_, std::convert::Infallible>(translate(slot)));
            Err(rejection)
        }
    }
}
