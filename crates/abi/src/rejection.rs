//! Kernel-typed rejections.

use serde::{Deserialize, Serialize};

use crate::{Incarnation, LocalName, Value, codec::decode_value, limits::MAX_CAUSE_COUNT};

/// Starts the text of a `Failed` cause which reports that a call's result had an unexpected type.
pub const INVALID_RESULT_PREFIX: &str = "vatwork.invalid_result: ";

/// Starts the message of the `InvalidArguments` that an engine makes of a trap while the guest decodes its input.
pub const DECODING_LIMIT_PREFIX: &str = "decoding the arguments exceeded a limit: ";

/// How a promise settled.
pub type Outcome<N = LocalName> = Result<Value<N>, Rejection<N>>;

/// Why a promise was rejected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejection<N = LocalName> {
    /// Set by the kernel. A guest can produce only `Failed` and `InvalidArguments`.
    pub reason: Reason<N>,
    /// Wrapped rejections, outermost first. They are diagnostic: a guest can supply them.
    pub causes: Vec<Reason<N>>,
}

/// One kind of rejection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason<N = LocalName> {
    /// An application error, or the kernel's wrapper (with a text `error`) around a cause.
    Failed {
        error: Value<N>,
    },
    /// The delivery trapped and was rolled back.
    Trapped {
        message: String,
    },
    /// The decider's `incarnation` ended. The outcome of the call is unknown.
    Upgraded {
        component: N,
        incarnation: Incarnation,
    },
    /// The target was a transient object of `incarnation`, which has ended.
    Abandoned {
        component: N,
        incarnation: Incarnation,
    },
    Revoked,
    ResolverDropped,
    NoSuchMethod {
        kind: String,
        method: String,
    },
    InvalidArguments {
        message: String,
    },
    /// The owner of the called reference terminated.
    Terminated {
        proof: N,
    },
}

impl<N> Reason<N> {
    /// The variant's name in reports and in the public APIs.
    pub fn get_kind_name(&self) -> &'static str {
        match self {
            Self::Failed { .. } => "failed",
            Self::Trapped { .. } => "trapped",
            Self::Upgraded { .. } => "upgraded",
            Self::Abandoned { .. } => "abandoned",
            Self::Revoked => "revoked",
            Self::ResolverDropped => "resolver_dropped",
            Self::NoSuchMethod { .. } => "no_such_method",
            Self::InvalidArguments { .. } => "invalid_arguments",
            Self::Terminated { .. } => "terminated",
        }
    }

    /// Whether a call that ended for this reason may have taken effect.
    pub fn is_outcome_unknown(&self) -> bool {
        match self {
            Self::Upgraded { .. } | Self::ResolverDropped | Self::Terminated { .. } => true,
            Self::Failed { error } => {
                decode_value::<&str>(&Value { body: error.body.clone(), slots: Vec::new() })
                    .is_ok_and(|text| text.starts_with(INVALID_RESULT_PREFIX))
            }
            Self::Trapped { .. }
            | Self::Abandoned { .. }
            | Self::Revoked
            | Self::NoSuchMethod { .. }
            | Self::InvalidArguments { .. } => false,
        }
    }

    /// Every name in this reason.
    pub fn get_slots(&self) -> &[N] {
        match self {
            Self::Failed { error } => &error.slots,
            Self::Upgraded { component: name, .. }
            | Self::Abandoned { component: name, .. }
            | Self::Terminated { proof: name } => std::slice::from_ref(name),
            _ => &[],
        }
    }

    /// Translates every name, stopping at the first error.
    pub fn try_map_slots<M, E>(
        self,
        mut translate: impl FnMut(N) -> Result<M, E>,
    ) -> Result<Reason<M>, E> {
        Ok(match self {
            Self::Failed { error } => Reason::Failed { error: error.try_map_slots(translate)? },
            Self::Trapped { message } => Reason::Trapped { message },
            Self::Upgraded { component, incarnation } => {
                Reason::Upgraded { component: translate(component)?, incarnation }
            }
            Self::Abandoned { component, incarnation } => {
                Reason::Abandoned { component: translate(component)?, incarnation }
            }
            Self::Revoked => Reason::Revoked,
            Self::ResolverDropped => Reason::ResolverDropped,
            Self::NoSuchMethod { kind, method } => Reason::NoSuchMethod { kind, method },
            Self::InvalidArguments { message } => Reason::InvalidArguments { message },
            Self::Terminated { proof } => Reason::Terminated { proof: translate(proof)? },
        })
    }
}

/// The upgrade that led to a rejection.
#[derive(Debug, PartialEq, Eq)]
pub struct Upgrade<'a, N> {
    /// The upgraded component, which need not be the one that was called.
    pub component: &'a N,
    /// The incarnation that ended.
    pub incarnation: Incarnation,
    /// Whether the marker is a cause, which a guest can supply, and not the kernel's reason.
    pub is_cause: bool,
}

impl<N> Rejection<N> {
    /// The reason, then its causes.
    pub fn iter_reasons(&self) -> impl Iterator<Item = &Reason<N>> {
        std::iter::once(&self.reason).chain(&self.causes)
    }

    /// Whether the call may have taken effect, according to the reason or any cause.
    pub fn is_outcome_unknown(&self) -> bool {
        self.iter_reasons().any(Reason::is_outcome_unknown)
    }

    /// The outermost `Upgraded` among the reason and its causes.
    pub fn get_upgrade(&self) -> Option<Upgrade<'_, N>> {
        self.iter_reasons().enumerate().find_map(|(index, reason)| match *reason {
            Reason::Upgraded { ref component, incarnation } => {
                Some(Upgrade { component, incarnation, is_cause: index > 0 })
            }
            _ => None,
        })
    }

    /// Every name in the reason and its causes.
    pub fn iter_slots(&self) -> impl Iterator<Item = &N> {
        self.iter_reasons().flat_map(Reason::get_slots)
    }

    /// Translates every name, stopping at the first error.
    pub fn try_map_slots<M, E>(
        self,
        mut translate: impl FnMut(N) -> Result<M, E>,
    ) -> Result<Rejection<M>, E> {
        let reason = self.reason.try_map_slots(&mut translate)?;
        let causes = self.causes.into_iter().map(|cause| cause.try_map_slots(&mut translate));
        Ok(Rejection { reason, causes: causes.collect::<Result<_, E>>()? })
    }
}

impl<N> From<Reason<N>> for Rejection<N> {
    fn from(reason: Reason<N>) -> Self {
        Self { reason, causes: Vec::new() }
    }
}

/// Keeps the innermost [`MAX_CAUSE_COUNT`] causes. The innermost cause tells whether the outcome is
/// unknown, so dropping it would turn the rejection into a definite failure.
pub fn truncate_causes<N>(causes: &mut Vec<Reason<N>>) {
    causes.drain(..causes.len().saturating_sub(MAX_CAUSE_COUNT));
}

/// An application error raised by a guest. It always becomes [`Reason::Failed`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    pub error: Value,
    pub causes: Vec<Reason>,
}

impl From<Failure> for Rejection {
    fn from(Failure { error, mut causes }: Failure) -> Self {
        truncate_causes(&mut causes);
        Self { reason: Reason::Failed { error }, causes }
    }
}
