//! Why a request has no result.

use std::time::Duration;

use vatwork_abi::{Reason, Rejection, Upgrade, codec::CodecError, services::ServiceError};
use vatwork_api::json::JsonRejection;
use vatwork_types::{SessionId, overload::Overload, request::RequestError};

use crate::Reference;

pub type Result<T> = std::result::Result<T, Error>;

/// Starts the text of an [`Error::Codec`] that follows a successful call.
pub(crate) const RESULT_ERROR_PREFIX: &str = "cannot decode the result: ";

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The command was saved, and its promise was rejected.
    #[error("{}", JsonRejection::new(.0))]
    Rejected(Box<Rejection<Reference>>),
    /// The latest attempt of the request was not performed.
    #[error(transparent)]
    Refused(RequestError),
    /// A resend was refused for a reason that can change, so an earlier attempt may still run.
    #[error("{0}; an earlier attempt of the request may still take effect")]
    ResendRefused(RequestError),
    /// This submission was not saved and will never be delivered. An earlier one with the same
    /// idempotency key may have been, so a retry keeps its key.
    #[error("overloaded, so the message was not sent: {overload} retry_after={retry_after:?}")]
    Overloaded { retry_after: Duration, overload: Overload },
    /// The session that issued this number has ended and lost its results, or is not known to be
    /// the one that the key has opened. The command may have run.
    #[error(
        "sequence={sequence} was not issued by session={session}, so its outcome is unknown; \
         only `resume_session` with the ID of the session that issued it can fetch its result"
    )]
    ForeignSequence { sequence: u64, session: SessionId },
    /// The kernel refused an [`Operator`](crate::Operator) request. Nothing changed.
    #[error(transparent)]
    Service(#[from] ServiceError),
    /// The arguments cannot be encoded and nothing was sent, or the call succeeded and its result
    /// does not match the requested type.
    #[error(transparent)]
    Codec(#[from] CodecError),
    /// The token is unknown or revoked. The outcome of a command that was in flight is unknown.
    #[error("authentication failed: {0}")]
    Unauthenticated(String),
    /// Only connecting, and requests to one particular node, fail this way.
    #[error("cannot connect: {0}")]
    Unreachable(String),
    #[error("protocol violation: {0}")]
    Protocol(String),
    /// The runtime that the client was created on has shut down.
    #[error("the client is closed")]
    Closed,
}

impl From<RequestError> for Error {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Overloaded { retry_after_ms, overload }
            | RequestError::LoadShed { retry_after_ms, overload } => Self::Overloaded {
                retry_after: Duration::from_millis(retry_after_ms.into()),
                overload,
            },
            error => Self::Refused(error),
        }
    }
}

impl Error {
    /// The kernel's reason, if this is a rejection.
    pub fn get_reason(&self) -> Option<&Reason<Reference>> {
        match self {
            Self::Rejected(rejection) => Some(&rejection.reason),
            _ => None,
        }
    }

    /// Whether the request may have taken effect. If not, it had none, or its decider reported failure.
    pub fn is_outcome_unknown(&self) -> bool {
        match self {
            Self::Rejected(rejection) => rejection.is_outcome_unknown(),
            Self::Refused(error) => error.is_outcome_unknown(),
            Self::Codec(error) => error.to_string().starts_with(RESULT_ERROR_PREFIX),
            Self::ResendRefused(_)
            | Self::ForeignSequence { .. }
            | Self::Unauthenticated(_)
            | Self::Protocol(_)
            | Self::Closed => true,
            Self::Overloaded { .. } | Self::Service(_) | Self::Unreachable(_) => false,
        }
    }

    /// The upgrade marker in a rejection's reason or causes. [`Reference::identify`] tells whose it is.
    pub fn get_upgrade(&self) -> Option<Upgrade<'_, Reference>> {
        match self {
            Self::Rejected(rejection) => rejection.get_upgrade(),
            _ => None,
        }
    }

    /// For a response that the request cannot have.
    pub fn from_unexpected_response(response: impl std::fmt::Debug) -> Self {
        Self::Protocol(format!("unexpected response {:.200}", format!("{response:?}")))
    }
}

/// Refuses, before anything is sent, what the cluster would refuse.
pub(crate) fn check_limit(parameter: &str, value: usize, limit: usize) -> Result<()> {
    if value > limit {
        let message = format!("{parameter}={value} exceeds limit={limit}");
        return Err(RequestError::Invalid { message }.into());
    }
    Ok(())
}
