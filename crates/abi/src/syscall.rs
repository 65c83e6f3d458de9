//! Requests from a running delivery to the kernel. Every effect is staged until it commits.
//!
//! Misuse (a name that the component does not hold, a name of the wrong kind, an exceeded limit)
//! traps the delivery with a message that names the cause.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{Durability, Failure, LocalName, Record, Value};

/// Each variant names its [`SyscallResult`]; the default is `Done`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Syscall {
    /// Creates an object; the manifest gives the durability of `kind`. Returns `Name`.
    CreateObject {
        kind: String,
        record: Record,
    },
    /// Returns `Object`, or `Absent` if `object` is foreign, revoked or abandoned.
    ReadObject {
        object: LocalName,
    },
    /// Returns `Done`, or `Absent` if `object` is revoked or abandoned.
    WriteObject {
        object: LocalName,
        record: Record,
    },
    /// Frees an own object's record. Later calls to it are rejected with `Revoked`.
    Revoke {
        object: LocalName,
    },

    /// Creates an ordered map that lives while a record holds its name. A transient collection is
    /// empty at the start of each incarnation. `schema` names an element of
    /// [`Manifest::entry_schemas`](crate::Manifest::entry_schemas). Returns `Name`.
    CreateCollection {
        durability: Durability,
        schema: Option<String>,
    },
    /// Returns `Record` or `Absent`.
    GetEntry {
        collection: LocalName,
        key: ByteBuf,
    },
    /// Returns `Flag`: whether `key` was present.
    PutEntry {
        collection: LocalName,
        key: ByteBuf,
        record: Record,
    },
    /// Returns the removed `Record`, or `Absent`.
    RemoveEntry {
        collection: LocalName,
        key: ByteBuf,
    },
    /// Returns `Entries` with `start <= key < end`. The kernel may return fewer than `limit`; only
    /// an empty page means that the range is empty. It may also return `ScanInterrupted`.
    ScanEntries {
        collection: LocalName,
        start: ByteBuf,
        end: Option<ByteBuf>,
        limit: u32,
    },
    /// Returns `Count`.
    CountEntries {
        collection: LocalName,
    },

    /// Sends a message to an object or a promise. Resolvers among `arguments` move with it.
    Send {
        target: LocalName,
        method: String,
        arguments: Value,
        reply: ReplyMode,
    },
    /// Defers the current call's result. Returns `Name`, a resolver. For a one-way message, its
    /// rejection leaves a dead letter.
    TakeResolver,
    /// Returns `Promise`.
    CreatePromise,
    /// Consumes `resolver`. Returns `Done` or `Stale`.
    Resolve {
        resolver: LocalName,
        resolution: Resolution,
    },
    /// Lets later incarnations inherit `resolver`. Returns `Done` or `Stale`.
    MakeResolverDurable {
        resolver: LocalName,
    },
    /// Runs `handler` once, when all `promises` have settled.
    Watch {
        promises: Vec<LocalName>,
        handler: String,
        context: Record,
    },

    /// Runs `handler` once, after `delay_us` and after the events that had been sent to the
    /// component by then. With `delay_us == 0` it is `SetUnorderedTimer`. Returns `Name`.
    SetTimer {
        delay_us: u64,
        handler: String,
        context: Record,
    },
    /// Returns `Flag`: whether the timer was pending.
    CancelTimer {
        timer: LocalName,
    },

    /// Returns `Name`: a promise that resolves to a proof when the owner of `object` terminates.
    Monitor {
        object: LocalName,
    },
    /// Returns `Flag`: whether `proof` shows that the owner of `object` terminated.
    CheckProof {
        proof: LocalName,
        object: LocalName,
    },
    /// Terminates this component when the delivery commits, after its other effects.
    Exit {
        reason: String,
    },
    Log {
        level: LogLevel,
        message: String,
    },

    /// Returns `Count`: the generation, which changes whenever the state may have been rewound.
    GetGeneration,
    /// Returns `Flag`: whether `component`, from an upgrade marker, is the owner of `object`.
    CheckOwner {
        component: LocalName,
        object: LocalName,
    },
    /// Like `SetTimer`, but `handler` waits for no other shard and for no join. Returns `Name`.
    SetUnorderedTimer {
        delay_us: u64,
        handler: String,
        context: Record,
    },
    /// Appends `event`, which must have no slots, to the stream with the name `stream`.
    AppendEvent {
        stream: String,
        event: Record,
    },
}

/// Where the result of a [`Syscall::Send`] goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplyMode {
    OneWay,
    /// The syscall returns `Name`, the result promise.
    Promise,
    /// A tail call: the resolver moves to the target. If it is stale, the message is sent one-way
    /// and the syscall returns `Stale`.
    Forward {
        resolver: LocalName,
    },
}

/// How a guest settles a promise. No value in it can hold a resolver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resolution {
    Fulfill(Value),
    Reject(Failure),
    /// Settle as `promise` does.
    Follow {
        promise: LocalName,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogLevel {
    Debug,
    Info,
    Warn,
    Error,
}

/// The kernel's reply to a [`Syscall`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SyscallResult {
    Done,
    Absent,
    /// The resolver no longer decides its promise: its incarnation ended, or it was used or moved.
    Stale,
    Flag(bool),
    Count(u64),
    Name(LocalName),
    Promise {
        promise: LocalName,
        resolver: LocalName,
    },
    Object {
        kind: String,
        record: Record,
    },
    Record(Record),
    Entries(Vec<(ByteBuf, Record)>),
    /// The scan met many deleted entries and no live one. The guest repeats it from `start`.
    ScanInterrupted {
        start: ByteBuf,
    },
}
