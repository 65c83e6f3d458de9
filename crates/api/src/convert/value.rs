//! Identifiers, values and rejections.

use vatwork_abi::{Incarnation, LocalName, NameKind, Reason, Rejection, Value};
use vatwork_types::{ComponentId, Epoch, SessionId, ShardId};

use super::{MalformedMessage, Result, convert_field, require_field};
use crate::proto::{self, reason::Kind};

macro_rules! convert_allocated_id {
    ($name:ident) => {
        impl From<$name> for proto::AllocatedId {
            fn from(id: $name) -> Self {
                Self { shard: id.shard.0, epoch: id.epoch.0, counter: id.counter }
            }
        }

        impl From<proto::AllocatedId> for $name {
            fn from(id: proto::AllocatedId) -> Self {
                Self { shard: ShardId(id.shard), epoch: Epoch(id.epoch), counter: id.counter }
            }
        }
    };
}

convert_allocated_id!(ComponentId);
convert_allocated_id!(SessionId);

/// In the order of [`NameKind`]'s variants.
const NAME_KINDS: [(NameKind, proto::NameKind); 7] = [
    (NameKind::Object, proto::NameKind::Object),
    (NameKind::Promise, proto::NameKind::Promise),
    (NameKind::Resolver, proto::NameKind::Resolver),
    (NameKind::Component, proto::NameKind::Component),
    (NameKind::Proof, proto::NameKind::Proof),
    (NameKind::Collection, proto::NameKind::Collection),
    (NameKind::Timer, proto::NameKind::Timer),
];

impl From<LocalName> for proto::LocalName {
    fn from(LocalName { kind, epoch, counter }: LocalName) -> Self {
        Self { kind: NAME_KINDS[kind as usize].1.into(), epoch, counter }
    }
}

impl TryFrom<proto::LocalName> for LocalName {
    type Error = MalformedMessage;

    fn try_from(proto::LocalName { kind, epoch, counter }: proto::LocalName) -> Result<Self> {
        let (kind, _) = NAME_KINDS
            .into_iter()
            .find(|(_, known)| i32::from(*known) == kind)
            .ok_or_else(|| MalformedMessage(format!("LocalName.kind={kind} is not a name kind")))?;
        Ok(Self { kind, epoch, counter })
    }
}

pub(super) fn encode_list<T: Into<M>, M>(elements: Vec<T>) -> Vec<M> {
    elements.into_iter().map(T::into).collect()
}

pub(super) fn decode_list<T, M>(messages: Vec<M>) -> Result<Vec<T>>
where
    T: TryFrom<M, Error = MalformedMessage>,
{
    messages.into_iter().map(T::try_from).collect()
}

impl From<Value> for proto::Value {
    fn from(Value { body, slots }: Value) -> Self {
        Self { body, slots: encode_list(slots) }
    }
}

impl TryFrom<proto::Value> for Value {
    type Error = MalformedMessage;

    fn try_from(proto::Value { body, slots }: proto::Value) -> Result<Self> {
        Ok(Self { body, slots: decode_list(slots)? })
    }
}

fn encode_incarnation(component: LocalName, incarnation: Incarnation) -> proto::EndedIncarnation {
    proto::EndedIncarnation { component: Some(component.into()), incarnation }
}

impl From<Reason> for proto::Reason {
    fn from(reason: Reason) -> Self {
        let kind = match reason {
            Reason::Failed { error } => Kind::Failed(error.into()),
            Reason::Trapped { message } => Kind::Trapped(message),
            Reason::Upgraded { component, incarnation } => {
                Kind::Upgraded(encode_incarnation(component, incarnation))
            }
            Reason::Abandoned { component, incarnation } => {
                Kind::Abandoned(encode_incarnation(component, incarnation))
            }
            Reason::Revoked => Kind::Revoked(proto::Empty {}),
            Reason::ResolverDropped => Kind::ResolverDropped(proto::Empty {}),
            Reason::NoSuchMethod { kind, method } => {
                Kind::NoSuchMethod(proto::NoSuchMethod { object_kind: kind, method })
            }
            Reason::InvalidArguments { message } => Kind::InvalidArguments(message),
            Reason::Terminated { proof } => Kind::Terminated(proof.into()),
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<proto::Reason> for Reason {
    type Error = MalformedMessage;

    fn try_from(reason: proto::Reason) -> Result<Self> {
        Ok(match require_field(reason.kind, "Reason.kind")? {
            Kind::Failed(error) => Self::Failed { error: error.try_into()? },
            Kind::Trapped(message) => Self::Trapped { message },
            Kind::Upgraded(ended) => Self::Upgraded {
                component: convert_field(ended.component, "Reason.upgraded.component")?,
                incarnation: ended.incarnation,
            },
            Kind::Abandoned(ended) => Self::Abandoned {
                component: convert_field(ended.component, "Reason.abandoned.component")?,
                incarnation: ended.incarnation,
            },
            Kind::Revoked(_) => Self::Revoked,
            Kind::ResolverDropped(_) => Self::ResolverDropped,
            Kind::NoSuchMethod(proto::NoSuchMethod { object_kind, method }) => {
                Self::NoSuchMethod { kind: object_kind, method }
            }
            Kind::InvalidArguments(message) => Self::InvalidArguments { message },
            Kind::Terminated(proof) => Self::Terminated { proof: proof.try_into()? },
        })
    }
}

impl From<Rejection> for proto::Rejection {
    fn from(rejection: Rejection) -> Self {
        let upgrade = rejection.get_upgrade();
        Self {
            outcome_unknown: rejection.is_outcome_unknown(),
            upgrade: upgrade
                .map(|upgrade| encode_incarnation(*upgrade.component, upgrade.incarnation)),
            reason: Some(rejection.reason.into()),
            causes: encode_list(rejection.causes),
        }
    }
}

impl TryFrom<proto::Rejection> for Rejection {
    type Error = MalformedMessage;

    fn try_from(proto::Rejection { reason, causes, .. }: proto::Rejection) -> Result<Self> {
        Ok(Self {
            reason: convert_field(reason, "Rejection.reason")?,
            causes: decode_list(causes)?,
        })
    }
}
