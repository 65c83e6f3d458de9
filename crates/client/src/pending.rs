//! The result of a submitted command.

use std::{
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
};

use serde::de::DeserializeOwned;
use vatwork_abi::{Outcome, Value};
use vatwork_types::{
    TraceId,
    request::{RequestError, Response},
};

use crate::{
    Error, Reference, Result, Session,
    followed_root::Follower,
    reply::{Reply, ReplySender},
};

pub(crate) type Decoder<R> = fn(&Session, Response) -> Result<R>;

/// A command that is already submitted. Await it for the result. Dropping it cancels nothing.
#[must_use = "the command is submitted, but only its result reports a failure"]
pub struct Pending<R> {
    session: Session,
    reply: Arc<Reply>,
    decoder: Decoder<R>,
    sequence: Option<u64>,
    /// Of the stored result that this reads.
    kernel_sequence: Option<u64>,
    trace: TraceId,
}

impl<R> Pending<R> {
    pub(crate) fn new(session: &Session, reply: Arc<Reply>, decoder: Decoder<R>) -> Self {
        Self {
            session: session.clone(),
            reply,
            decoder,
            sequence: None,
            kernel_sequence: None,
            trace: TraceId(0),
        }
    }

    pub(crate) fn from_error(session: &Session, error: Error, decoder: Decoder<R>) -> Self {
        Self::from_failed_reply(session, Reply::new(None), error, decoder)
    }

    pub(crate) fn from_failed_reply(
        session: &Session,
        reply: Arc<Reply>,
        error: Error,
        decoder: Decoder<R>,
    ) -> Self {
        ReplySender::new(&reply).send_result(Err(error));
        Self::new(session, reply, decoder)
    }

    pub(crate) fn with_identity(self, sequence: Option<u64>, trace: TraceId) -> Self {
        Self { sequence, trace, ..self }
    }

    pub(crate) fn with_kernel_sequence(self, kernel_sequence: Option<u64>) -> Self {
        Self { kernel_sequence, ..self }
    }

    pub(crate) fn set_follower(&self, follower: Weak<Follower>) {
        self.reply.set_follower(follower);
    }

    pub(crate) fn get_kernel_sequence(&self) -> Option<u64> {
        self.kernel_sequence
    }

    /// Identifies the command for [`Session::fetch_result`], and needs 63 bits. `None` if it has a
    /// key, or if the client refused it at once as invalid or as overload.
    pub fn get_sequence(&self) -> Option<u64> {
        self.sequence
    }

    /// Appears in every log record and dead letter that the command causes.
    pub fn get_trace(&self) -> TraceId {
        self.trace
    }

    /// Whether the command is known to be saved.
    pub fn is_acknowledged(&self) -> bool {
        self.reply.is_acknowledged()
    }

    /// Waits until the command is saved, after which it is delivered even if this process exits.
    pub async fn wait_for_ack(&mut self) -> Result<()> {
        self.reply.wait_for_ack().await.map(drop)
    }

    /// Waits for the ack of [`Reference::call_pipelined`] and returns the result promise, which can
    /// be called or passed before it settles.
    pub async fn get_promise(&mut self) -> Result<Reference> {
        let promise = self.reply.wait_for_ack().await?.ok_or_else(|| RequestError::Invalid {
            message: "only call_pipelined names its result promise".into(),
        })?;
        self.session.record_arrivals(self.kernel_sequence, [promise]);
        Ok(Reference::new(&self.session, promise))
    }
}

impl<R> Future for Pending<R> {
    type Output = Result<R>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<R>> {
        let (session, sequence) = (&self.session, self.kernel_sequence);
        let response = ready!(self.reply.poll_result(context))?;
        match &response {
            Response::Settled(Ok(value)) => {
                session.record_arrivals(sequence, value.slots.iter().copied())
            }
            Response::Settled(Err(error)) => {
                session.record_arrivals(sequence, error.iter_slots().copied())
            }
            _ => {}
        }
        Poll::Ready((self.decoder)(session, response))
    }
}

pub(crate) fn decode_result<R: DeserializeOwned>(
    session: &Session,
    response: Response,
) -> Result<R> {
    match extract_outcome(response)? {
        Ok(value) => session.decode_value(&value),
        Err(rejection) => {
            let rejection =
                rejection.try_map_slots(|name| Result::Ok(Reference::new(session, name)));
            Err(Error::Rejected(Box::new(rejection?)))
        }
    }
}

/// A one-way message to another shard is answered with a receipt.
pub(crate) fn decode_done(session: &Session, response: Response) -> Result<()> {
    match response {
        Response::Done => Ok(()),
        response => decode_result(session, response),
    }
}

/// The names in the result stay held until [`Session::release`].
pub(crate) fn decode_pinned_result<R: DeserializeOwned>(
    session: &Session,
    response: Response,
) -> Result<R> {
    decode_result(session, Response::Settled(decode_raw_outcome(session, response)?))
}

pub(crate) fn decode_raw_outcome(session: &Session, response: Response) -> Result<Outcome> {
    let outcome = extract_outcome(response)?;
    match &outcome {
        Ok(value) => session.0.names.pin_names(value.slots.iter().copied()),
        Err(rejection) => session.0.names.pin_names(rejection.iter_slots().copied()),
    }
    Ok(outcome)
}

fn extract_outcome(response: Response) -> Result<Outcome> {
    match response {
        Response::Settled(outcome) => Ok(outcome),
        Response::Done => Ok(Ok(Value::null())),
        response => Err(Error::from_unexpected_response(response)),
    }
}
