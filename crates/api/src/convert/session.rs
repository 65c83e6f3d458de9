//! Session operations.

use vatwork_abi::{LocalName, Value};
use vatwork_types::{
    ProcessId, ShardId, TraceId,
    session::{Capability, Command, CommandId, RequestOptions, SessionOperation},
};

use super::{
    MalformedMessage, Result, convert_field, require_field,
    value::{decode_list, encode_list},
};
use crate::{
    ClientRequest, KeyCheck,
    proto::{self, Empty, command_id, session_request::Operation, submit},
};

impl From<SessionOperation> for Operation {
    fn from(operation: SessionOperation) -> Self {
        match operation {
            SessionOperation::Import(Capability::Root(id)) => Self::ImportRoot(id.into()),
            SessionOperation::Import(Capability::Admin(id)) => Self::ImportAdmin(id.into()),
            SessionOperation::Import(Capability::Spawner) => Self::ImportSpawner(Empty {}),
            SessionOperation::Identify(name) => Self::Identify(name.into()),
            SessionOperation::Submit { id, trace, command } => Self::Submit(proto::Submit {
                id: Some(id.into()),
                trace: trace.0,
                command: Some(command.into()),
            }),
            SessionOperation::Fetch(id) => Self::Fetch(id.into()),
            SessionOperation::DiscardResults(ranges) => {
                let ranges = ranges
                    .into_iter()
                    .map(|range| proto::SequenceRange { start: range.start, end: range.end });
                Self::DiscardResults(proto::DiscardResults { ranges: ranges.collect() })
            }
            SessionOperation::KeepAlive => Self::KeepAlive(Empty {}),
            SessionOperation::Close => Self::Close(Empty {}),
            SessionOperation::TakeOver {
                previous_owner: ProcessId(previous_owner),
                skips_sequences,
            } => Self::TakeOver(proto::TakeOver { previous_owner, skips_sequences }),
            SessionOperation::ForceClose { discards_keys } => {
                Self::ForceClose(proto::ForceClose { discards_keys })
            }
        }
    }
}

impl TryFrom<proto::SessionRequest> for ClientRequest {
    type Error = MalformedMessage;

    fn try_from(request: proto::SessionRequest) -> Result<Self> {
        let session = require_field(request.session, "SessionRequest.session")?.into();
        let operation = match require_field(request.operation, "SessionRequest.operation")? {
            Operation::ImportName(name) => return Ok(Self::ImportName { session, name }),
            Operation::ImportRoot(id) => SessionOperation::Import(Capability::Root(id.into())),
            Operation::ImportAdmin(id) => SessionOperation::Import(Capability::Admin(id.into())),
            Operation::ImportSpawner(_) => SessionOperation::Import(Capability::Spawner),
            Operation::Identify(name) => SessionOperation::Identify(name.try_into()?),
            Operation::Submit(submit) => SessionOperation::Submit {
                id: convert_field(submit.id, "Submit.id")?,
                trace: TraceId(submit.trace),
                command: convert_field(submit.command, "Submit.command")?,
            },
            Operation::Fetch(id) => SessionOperation::Fetch(id.try_into()?),
            Operation::DiscardResults(discard) => SessionOperation::DiscardResults(
                discard.ranges.into_iter().map(|range| range.start..range.end).collect(),
            ),
            Operation::KeepAlive(_) => SessionOperation::KeepAlive,
            Operation::Close(_) => SessionOperation::Close,
            Operation::TakeOver(proto::TakeOver { previous_owner, skips_sequences }) => {
                SessionOperation::TakeOver {
                    previous_owner: ProcessId(previous_owner),
                    skips_sequences,
                }
            }
            Operation::ForceClose(proto::ForceClose { discards_keys }) => {
                SessionOperation::ForceClose { discards_keys }
            }
        };
        let options = RequestOptions {
            process: ProcessId(request.process),
            is_sequential: request.is_sequential,
            needs_receipt: request.needs_receipt,
            is_target_cached: false,
            reads_ended_keys: false,
            has_unknown_age: false,
            cancels_watch: false,
            request_age_us: 0,
            is_audited: false,
            chain_start: request.chain_start,
            fingerprint: request.fingerprint,
            has_automatic_cleanup: request.has_automatic_cleanup,
            submission_time_us: request.submission_time_us,
            predecessor: request.predecessor,
            key_deadline: request.key_deadline,
            follows_moves: request.follows_moves,
            is_barrier: request.is_barrier,
            predecessor_trace: request.predecessor_trace.map(TraceId),
            follows_refusal: request.follows_refusal,
            keeps_shared_names: request.keeps_shared_names,
        };
        let key_check = request.key_check.map(|check| {
            let proto::KeyCheck { session_key, other_shards } = *check;
            let other_shards = other_shards.into_iter().map(ShardId).collect();
            KeyCheck { session_key, other_shards }.into()
        });
        Ok(Self::with_options(session, options, operation).with_key_check(key_check))
    }
}

impl From<CommandId> for proto::CommandId {
    fn from(id: CommandId) -> Self {
        let kind = match id {
            CommandId::Sequence(sequence) => command_id::Kind::Sequence(sequence),
            CommandId::Key(key) => command_id::Kind::Key(key),
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<proto::CommandId> for CommandId {
    type Error = MalformedMessage;

    fn try_from(id: proto::CommandId) -> Result<Self> {
        Ok(match require_field(id.kind, "CommandId.kind")? {
            command_id::Kind::Sequence(sequence) => Self::Sequence(sequence),
            command_id::Kind::Key(key) => Self::Key(key),
        })
    }
}

impl From<Command> for submit::Command {
    fn from(command: Command) -> Self {
        match command {
            Command::Call { target, method, arguments, names_promise } => {
                let invocation = encode_invocation(target, method, arguments);
                if names_promise { Self::PipelinedCall(invocation) } else { Self::Call(invocation) }
            }
            Command::Send { target, method, arguments } => {
                Self::Send(encode_invocation(target, method, arguments))
            }
            Command::Watch { promise } => Self::Watch(promise.into()),
            Command::Monitor { object } => Self::Monitor(object.into()),
            Command::CheckProof { proof, object } => Self::CheckProof(proto::CheckProof {
                proof: Some(proof.into()),
                object: Some(object.into()),
            }),
            Command::Release { names } => {
                Self::Release(proto::Release { names: encode_list(names) })
            }
        }
    }
}

impl TryFrom<submit::Command> for Command {
    type Error = MalformedMessage;

    fn try_from(command: submit::Command) -> Result<Self> {
        let names_promise = matches!(command, submit::Command::PipelinedCall(_));
        Ok(match command {
            submit::Command::Call(invocation) | submit::Command::PipelinedCall(invocation) => {
                let (target, method, arguments) = decode_invocation(invocation)?;
                Self::Call { target, method, arguments, names_promise }
            }
            submit::Command::Send(invocation) => {
                let (target, method, arguments) = decode_invocation(invocation)?;
                Self::Send { target, method, arguments }
            }
            submit::Command::Watch(promise) => Self::Watch { promise: promise.try_into()? },
            submit::Command::Monitor(object) => Self::Monitor { object: object.try_into()? },
            submit::Command::CheckProof(check) => Self::CheckProof {
                proof: convert_field(check.proof, "CheckProof.proof")?,
                object: convert_field(check.object, "CheckProof.object")?,
            },
            submit::Command::Release(release) => {
                Self::Release { names: decode_list(release.names)? }
            }
        })
    }
}

fn encode_invocation(target: LocalName, method: String, arguments: Value) -> proto::Invocation {
    proto::Invocation { target: Some(target.into()), method, arguments: Some(arguments.into()) }
}

fn decode_invocation(invocation: proto::Invocation) -> Result<(LocalName, String, Value)> {
    let target = convert_field(invocation.target, "Invocation.target")?;
    let arguments = convert_field(invocation.arguments, "Invocation.arguments")?;
    Ok((target, invocation.method, arguments))
}
