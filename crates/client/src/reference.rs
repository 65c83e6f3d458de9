//! Names bound to their session, and their encoding in arguments and results.

use std::{
    cell::RefCell,
    fmt,
    hash::{Hash, Hasher},
    sync::{Arc, Weak},
};

use rustc_hash::FxHashSet;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, de::DeserializeOwned, ser};
pub use vatwork_abi::codec::NoArguments;
use vatwork_abi::{
    LocalName, Value,
    codec::{self, Slot},
};
use vatwork_types::{
    ComponentId,
    request::Response,
    session::{Command, RequestOptions, SessionOperation},
};

use crate::{
    Error, Pending, Result, Session,
    error::RESULT_ERROR_PREFIX,
    followed_root::Follower,
    pending::{Decoder, decode_done, decode_result},
};

/// An object, promise, component name or termination proof that one session holds. It can be a
/// field of that session's arguments and results; encoding it for another session fails.
#[derive(Clone)]
pub struct Reference(Arc<CountedName>);

struct CountedName {
    session: Session,
    name: LocalName,
    /// Is told when a message through this reference goes to another shard.
    follower: Option<Weak<Follower>>,
}

impl Drop for CountedName {
    fn drop(&mut self) {
        self.session.0.names.remove_reference(self.name);
    }
}

impl Reference {
    pub(crate) fn new(session: &Session, name: LocalName) -> Self {
        Self::from_parts(session, name, None)
    }

    pub(crate) fn with_follower(&self, follower: Weak<Follower>) -> Self {
        Self::from_parts(&self.0.session, self.0.name, Some(follower))
    }

    fn from_parts(session: &Session, name: LocalName, follower: Option<Weak<Follower>>) -> Self {
        session.0.names.add_reference(name);
        Self(Arc::new(CountedName { session: session.clone(), name, follower }))
    }

    /// The raw name. Under automatic cleanup it is valid only while a `Reference` to it exists.
    pub fn get_name(&self) -> LocalName {
        self.0.name
    }

    pub fn get_session(&self) -> &Session {
        &self.0.session
    }

    /// Calls `method`. `arguments` is a struct or map keyed by parameter name.
    pub fn call<R: DeserializeOwned>(
        &self,
        method: &str,
        arguments: &impl Serialize,
    ) -> Pending<R> {
        self.submit_call(method, self.0.session.encode_value(arguments), false)
    }

    /// Like [`Self::call`], and enables [`Pending::get_promise`].
    pub fn call_pipelined<R: DeserializeOwned>(
        &self,
        method: &str,
        arguments: &impl Serialize,
    ) -> Pending<R> {
        self.submit_call(method, self.0.session.encode_value(arguments), true)
    }

    fn submit_call<R: DeserializeOwned>(
        &self,
        method: &str,
        arguments: Result<Value>,
        names_promise: bool,
    ) -> Pending<R> {
        let (target, method) = (self.0.name, method.to_owned());
        match arguments {
            Ok(arguments) => {
                let command = Command::Call { target, method, arguments, names_promise };
                self.submit_message(RequestOptions::default(), command, decode_result)
            }
            Err(error) => self.0.session.refuse_message(target, error, decode_result),
        }
    }

    /// Sends a one-way message. The result is ready once the target's shard has saved it.
    pub fn send(&self, method: &str, arguments: &impl Serialize) -> Pending<()> {
        let (target, method) = (self.0.name, method.to_owned());
        let command = match self.0.session.encode_value(arguments) {
            Ok(arguments) => Command::Send { target, method, arguments },
            Err(error) => return self.0.session.refuse_message(target, error, decode_done),
        };
        let options = RequestOptions { needs_receipt: true, ..RequestOptions::default() };
        self.submit_message(options, command, decode_done)
    }

    fn submit_message<R>(
        &self,
        options: RequestOptions,
        command: Command,
        decoder: Decoder<R>,
    ) -> Pending<R> {
        let options = RequestOptions { follows_moves: self.0.follower.is_some(), ..options };
        let pending = self.0.session.enqueue_command(options, None, Ok(command), decoder);
        self.0.follower.iter().for_each(|follower| pending.set_follower(follower.clone()));
        pending
    }

    /// The result is ready once the session's earlier messages to this object's owner have been delivered.
    pub(crate) fn submit_barrier(&self) -> Pending<()> {
        let (target, method, arguments) = (self.0.name, String::new(), Value::null());
        let options = RequestOptions { is_barrier: true, ..RequestOptions::default() };
        let command = Command::Call { target, method, arguments, names_promise: false };
        self.0.session.enqueue_command(options, None, Ok(command), decode_done)
    }

    /// Waits for this promise to settle.
    pub fn watch<R: DeserializeOwned>(&self) -> Pending<R> {
        self.submit_command(Ok(Command::Watch { promise: self.0.name }))
    }

    /// Waits for this object's owner to terminate, and returns the proof.
    pub fn monitor(&self) -> Pending<Reference> {
        self.submit_command(Ok(Command::Monitor { object: self.0.name }))
    }

    /// Asks whether `proof` shows that this object's owner terminated.
    pub fn check_proof(&self, proof: &Reference) -> Pending<bool> {
        let command = Command::CheckProof { proof: proof.0.name, object: self.0.name };
        self.submit_command(proof.check_session(&self.0.session).map(|()| command))
    }

    /// Returns the component that owns this object, or that this name or proof designates.
    /// Requires an operator token, except for the component of an upgrade marker.
    pub async fn identify(&self) -> Result<ComponentId> {
        match self.0.session.perform_operation(SessionOperation::Identify(self.0.name)).await? {
            Response::Identified(component) => Ok(component),
            response => Err(Error::from_unexpected_response(response)),
        }
    }

    fn submit_command<R: DeserializeOwned>(&self, command: Result<Command>) -> Pending<R> {
        self.0.session.submit_command(None, command, decode_result)
    }

    fn check_session(&self, session: &Session) -> Result<()> {
        let (owner, user) = (self.0.session.get_id(), session.get_id());
        if owner != user {
            let message =
                format!("reference {self} belongs to session={owner}, not session={user}");
            return Err(build_codec_error(message));
        }
        Ok(())
    }
}

thread_local! {
    /// Set while a value is encoded or decoded. Serde has no other channel for context.
    static CODEC_CONTEXT: RefCell<Option<CodecContext>> = const { RefCell::new(None) };
}

struct CodecContext {
    session: Session,
    /// The names that were decoded as a [`Reference`].
    counted_names: FxHashSet<LocalName>,
}

impl Session {
    /// Encodes `source`, whose references must belong to this session.
    pub fn encode_value(&self, source: &impl Serialize) -> Result<Value> {
        let (value, _) = self.run_codec(|| codec::encode_message(source));
        value.map_err(|error| build_codec_error(format!("cannot encode the arguments: {error}")))
    }

    /// Decodes a value whose names this session holds. A name that `R` does not read as a
    /// [`Reference`] stays held until [`Session::release`].
    pub fn decode_value<R: DeserializeOwned>(&self, value: &Value) -> Result<R> {
        let (decoded, counted_names) = self.run_codec(|| codec::decode_value(value));
        let decoded =
            decoded.map_err(|error| build_codec_error(format!("{RESULT_ERROR_PREFIX}{error}")))?;
        if counted_names.len() < value.slots.len() {
            let raw_names = value.slots.iter().filter(|name| !counted_names.contains(name));
            self.0.names.pin_names(raw_names.copied());
        }
        Ok(decoded)
    }

    /// Decodes the application error of a `Failed` rejection.
    pub fn decode_failure<E: DeserializeOwned>(&self, error: &Value<Reference>) -> Result<E> {
        self.decode_value(&self.extract_names(error)?)
    }

    /// Replaces each reference, which must belong to this session, with its raw name.
    pub fn extract_names(&self, value: &Value<Reference>) -> Result<Value> {
        value.clone().try_map_slots(|slot| slot.check_session(self).map(|()| slot.0.name))
    }

    fn run_codec<T>(&self, run: impl FnOnce() -> T) -> (T, FxHashSet<LocalName>) {
        let context = CodecContext { session: self.clone(), counted_names: FxHashSet::default() };
        let outer_context = CODEC_CONTEXT.replace(Some(context));
        let output = run();
        let context = CODEC_CONTEXT.replace(outer_context).expect("the context was just set");
        (output, context.counted_names)
    }
}

fn build_codec_error(message: String) -> Error {
    Error::Codec(ser::Error::custom(message))
}

const MISSING_CONTEXT: &str = "a reference can occur only in a session's arguments and results";

impl Serialize for Reference {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        CODEC_CONTEXT.with_borrow(|context| match context {
            Some(context) => self.check_session(&context.session).map_err(ser::Error::custom),
            None => Err(ser::Error::custom(MISSING_CONTEXT)),
        })?;
        Slot(self.0.name).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Reference {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        let Slot(name) = Slot::deserialize(deserializer)?;
        CODEC_CONTEXT.with_borrow_mut(|context| {
            let context = context.as_mut().ok_or_else(|| de::Error::custom(MISSING_CONTEXT))?;
            context.counted_names.insert(name);
            Ok(Self::new(&context.session, name))
        })
    }
}

/// Two references are equal if they have the same referent in the same session.
impl PartialEq for Reference {
    fn eq(&self, other: &Self) -> bool {
        self.0.name == other.0.name && self.0.session.get_id() == other.0.session.get_id()
    }
}

impl Eq for Reference {}

impl Hash for Reference {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.0.session.get_id(), self.0.name).hash(state);
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.name.fmt(formatter)
    }
}

impl fmt::Debug for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Reference({} in {})", self.0.name, self.0.session.get_id())
    }
}
