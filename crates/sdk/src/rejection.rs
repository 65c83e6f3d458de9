//! Rejections, split by whether the call may have taken effect.

use std::fmt;

use serde::{Deserialize, Serialize};
use vatwork_abi::{
    self as abi, INVALID_RESULT_PREFIX, Incarnation, NameKind, Syscall,
    codec::decode_value,
    limits::{MAX_BODY_BYTES, MAX_CAUSE_COUNT, MAX_TEXT_BYTES},
};

use crate::{
    AnyValue, Data, Error, PlainData, Reference, SchemaCollector, Termination,
    data::{implement_named_data, implement_scalar_layout},
    name::Name,
    record::encode,
    runtime::host::request_flag,
};

/// The 2 MiB of a syscall, less what its other causes and fields can take.
const MAX_TOTAL_ERROR_BYTES: usize = 2 * MAX_BODY_BYTES - (MAX_CAUSE_COUNT + 1) * MAX_TEXT_BYTES;
/// An upper bound of the encoding of a name.
const MAX_SLOT_BYTES: usize = 24;

/// How a promise settled.
pub type Outcome<T> = Result<T, Rejection>;

/// Why a promise has no value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rejection {
    /// The call was not delivered, was rolled back, or its decider reported failure.
    Failed(ReasonChain),
    /// The call may have taken effect, or may still do so. Do not compensate for it: ask again.
    OutcomeUnknown(ReasonChain),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReasonChain {
    /// Set by the kernel.
    pub reason: Reason,
    /// Wrapped rejections, outermost first. Other components can supply them.
    pub causes: Vec<Reason>,
}

/// One kind of rejection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// An application error.
    Failed(#[serde(with = "crate::any_value::unparsed")] AnyValue),
    /// The delivery trapped and was rolled back.
    Trapped { message: String },
    /// The decider was upgraded before it settled the promise.
    Upgraded(UpgradeMarker),
    /// The target was a transient object of an incarnation that has ended.
    Abandoned(UpgradeMarker),
    /// The target's owner revoked it.
    Revoked,
    /// The resolver was dropped unused.
    ResolverDropped,
    /// The target's kind does not have the method.
    NoSuchMethod { kind: String, method: String },
    /// The arguments do not match the method's parameters.
    InvalidArguments { message: String },
    /// Some component terminated. [`Rejection::get_proof_for`] checks which one.
    Terminated(Termination),
    /// The promise was fulfilled with a value of another type.
    InvalidResult { message: String },
}

/// An incarnation that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeMarker {
    pub component: ComponentName,
    pub incarnation: Incarnation,
}

/// A component's identity. It can be compared and carries no authority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ComponentName(Name<{ NameKind::Component as u8 }>);

implement_named_data!(Reason, UpgradeMarker, ComponentName);

impl UpgradeMarker {
    /// Whether the component that was upgraded is the owner of `reference`.
    #[must_use]
    pub fn is_from_owner_of(self, reference: impl Reference) -> bool {
        let (component, object) = (self.component.0.0, reference.get_local_name());
        request_flag(Syscall::CheckOwner { component, object })
    }
}

impl Rejection {
    pub(crate) fn new(reason: Reason, causes: Vec<Reason>) -> Self {
        let chain = ReasonChain { reason, causes };
        if chain.iter().any(Reason::is_outcome_unknown) {
            Self::OutcomeUnknown(chain)
        } else {
            Self::Failed(chain)
        }
    }

    pub fn get_chain(&self) -> &ReasonChain {
        let (Self::Failed(chain) | Self::OutcomeUnknown(chain)) = self;
        chain
    }

    pub fn get_reason(&self) -> &Reason {
        &self.get_chain().reason
    }

    /// Whether the call may have taken effect.
    pub fn is_outcome_unknown(&self) -> bool {
        matches!(self, Self::OutcomeUnknown(_))
    }

    /// Whether the reason is `Upgraded`. Only then can calling again reach a new version.
    pub fn is_decider_upgraded(&self) -> bool {
        matches!(self.get_reason(), Reason::Upgraded(_))
    }

    /// The outermost `Upgraded` among the reason and its causes. A cause is the callee's claim and
    /// can recur for every call, so base a retry on [`Self::is_decider_upgraded`].
    pub fn find_upgrade_marker(&self) -> Option<UpgradeMarker> {
        self.get_chain().iter().find_map(|reason| match reason {
            Reason::Upgraded(marker) => Some(*marker),
            _ => None,
        })
    }

    /// The marker of the reason, if that is `Upgraded`. It ignores the causes.
    #[deprecated(
        note = "use is_decider_upgraded() to decide on a retry, or find_upgrade_marker() to search the causes too"
    )]
    pub fn get_upgrade(&self) -> Option<UpgradeMarker> {
        let Reason::Upgraded(marker) = self.get_reason() else { return None };
        Some(*marker)
    }

    /// The application error, if the reason is `Failed` and it is an `E`.
    pub fn get_error<E: Data>(&self) -> Option<E> {
        let Reason::Failed(error) = self.get_reason() else { return None };
        error.decode().ok()
    }

    /// A proof, in the reason or a cause, that the owner of `reference` terminated.
    pub fn get_proof_for(&self, reference: impl Reference) -> Option<Termination> {
        self.get_chain().iter().find_map(|reason| match reason {
            Reason::Terminated(proof) if proof.applies_to(reference) => Some(*proof),
            _ => None,
        })
    }
}

impl ReasonChain {
    /// The reason, then its causes.
    pub fn iter(&self) -> impl Iterator<Item = &Reason> {
        std::iter::once(&self.reason).chain(&self.causes)
    }
}

impl Reason {
    fn is_outcome_unknown(&self) -> bool {
        matches!(
            self,
            Self::Upgraded(_)
                | Self::ResolverDropped
                | Self::Terminated(_)
                | Self::InvalidResult { .. }
        )
    }
}

impl Data for Rejection {
    fn describe_type(_: &mut SchemaCollector) -> String {
        "Rejection".into()
    }

    fn into_error(self) -> Error {
        let mut causes = Vec::from_iter(self.get_chain().iter().cloned().map(abi::Reason::from));
        omit_oversized_errors(&mut causes);
        Error::new(&"a dependency was rejected", causes)
    }
}

/// Replaces the largest application errors by a text until `causes` fit in a syscall. Another component
/// chose them, so they must not trap this one.
fn omit_oversized_errors(causes: &mut [abi::Reason]) {
    let mut errors = Vec::from_iter(causes.iter_mut().filter_map(|cause| match cause {
        abi::Reason::Failed { error } => Some(error),
        _ => None,
    }));
    let get_size = |error: &abi::Value| error.body.len() + MAX_SLOT_BYTES * error.slots.len();
    while errors.iter().map(|error| get_size(error)).sum::<usize>() > MAX_TOTAL_ERROR_BYTES
        && let Some(error) = errors.iter_mut().max_by_key(|error| get_size(error))
    {
        // The prefix says that the outcome is unknown.
        let text = decode_value::<&str>(error).unwrap_or_default();
        let prefix = text.starts_with(INVALID_RESULT_PREFIX).then_some(INVALID_RESULT_PREFIX);
        let (prefix, byte_count) = (prefix.unwrap_or_default(), error.body.len());
        **error = encode(&format!("{prefix}omitted an error of byte_count={byte_count}"));
    }
}

impl PlainData for Rejection {}

implement_scalar_layout!(Rejection, "Rejection");

impl From<abi::Rejection> for Rejection {
    fn from(abi::Rejection { reason, causes }: abi::Rejection) -> Self {
        Self::new(reason.into(), causes.into_iter().map(Reason::from).collect())
    }
}

impl From<abi::Reason> for Reason {
    fn from(reason: abi::Reason) -> Self {
        let create_marker = |component, incarnation| UpgradeMarker {
            component: ComponentName(Name(component)),
            incarnation,
        };
        match reason {
            abi::Reason::Failed { error } => {
                let text = decode_value::<&str>(&error).unwrap_or_default();
                match text.strip_prefix(INVALID_RESULT_PREFIX) {
                    Some(message) => Self::InvalidResult { message: message.into() },
                    None => Self::Failed(AnyValue(error)),
                }
            }
            abi::Reason::Trapped { message } => Self::Trapped { message },
            abi::Reason::Upgraded { component, incarnation } => {
                Self::Upgraded(create_marker(component, incarnation))
            }
            abi::Reason::Abandoned { component, incarnation } => {
                Self::Abandoned(create_marker(component, incarnation))
            }
            abi::Reason::Revoked => Self::Revoked,
            abi::Reason::ResolverDropped => Self::ResolverDropped,
            abi::Reason::NoSuchMethod { kind, method } => Self::NoSuchMethod { kind, method },
            abi::Reason::InvalidArguments { message } => Self::InvalidArguments { message },
            abi::Reason::Terminated { proof } => Self::Terminated(Termination(Name(proof))),
        }
    }
}

impl From<Reason> for abi::Reason {
    fn from(reason: Reason) -> Self {
        match reason {
            Reason::Failed(AnyValue(error)) => Self::Failed { error },
            Reason::Trapped { message } => Self::Trapped { message },
            Reason::Upgraded(UpgradeMarker { component, incarnation }) => {
                Self::Upgraded { component: component.0.0, incarnation }
            }
            Reason::Abandoned(UpgradeMarker { component, incarnation }) => {
                Self::Abandoned { component: component.0.0, incarnation }
            }
            Reason::Revoked => Self::Revoked,
            Reason::ResolverDropped => Self::ResolverDropped,
            Reason::NoSuchMethod { kind, method } => Self::NoSuchMethod { kind, method },
            Reason::InvalidArguments { message } => Self::InvalidArguments { message },
            Reason::Terminated(Termination(Name(proof))) => Self::Terminated { proof },
            Reason::InvalidResult { message } => {
                Self::Failed { error: encode(&format!("{INVALID_RESULT_PREFIX}{message}")) }
            }
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Failed(AnyValue(error)) => {
                formatter.write_str(decode_value(error).unwrap_or("application error"))
            }
            Self::Trapped { message } => write!(formatter, "trapped: {message}"),
            Self::Upgraded(UpgradeMarker { incarnation, .. }) => {
                write!(formatter, "the decider was upgraded from incarnation={incarnation}")
            }
            Self::Abandoned(UpgradeMarker { incarnation, .. }) => {
                write!(formatter, "the transient object ended with incarnation={incarnation}")
            }
            Self::Revoked => formatter.write_str("the object is revoked"),
            Self::ResolverDropped => formatter.write_str("the resolver was dropped"),
            Self::NoSuchMethod { kind, method } => {
                write!(formatter, "kind {kind} has no method {method}")
            }
            Self::InvalidArguments { message } => write!(formatter, "invalid arguments: {message}"),
            Self::Terminated(_) => formatter.write_str("a component terminated"),
            Self::InvalidResult { message } => write!(formatter, "invalid result: {message}"),
        }
    }
}

impl fmt::Display for Rejection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ReasonChain { reason, causes } = self.get_chain();
        reason.fmt(formatter)?;
        causes.iter().try_for_each(|cause| write!(formatter, ": {cause}"))
    }
}

impl std::error::Error for Rejection {}
