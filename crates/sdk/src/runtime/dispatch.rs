//! Routes a delivery to the author's code.

use std::cell::Cell;

use serde::{Serialize, de::DeserializeOwned};
use vatwork_abi::{
    Completion, Delivery, Event, LocalName, Outcome, Record, Value,
    codec::{self, NoArguments},
};

use super::{
    component::{Component, DeliveryResult},
    host,
};
pub use crate::object::Access;
use crate::{
    Error, HandlerInput, MethodResult, Object, Result,
    environment::{Environment, get_environment},
    object::{access_object, access_record, get_root_fallback_count},
};

const AMBIGUOUS_ROOT_MESSAGE: &str = "a step or a default calls get_ref() or handlers() of the \
    root's kind, which has several objects, and the one that reads this record is unknown: let the \
    component get and insert each such entry, or update each such object";

impl Component {
    pub fn run_delivery(&self, input_length: usize) {
        host::install_panic_hook();
        let (Delivery { incarnation, unix_time_us, root, event }, migration_scope) =
            host::read_delivery(input_length);
        Environment { incarnation, unix_time_us, root, root_kind: self.kinds[0].name }.install();
        let result = self
            .dispatch_event(event, migration_scope.unwrap_or_default())
            .expect("the event's target is not in the manifest");
        host::write_output(&result.map_or_else(|rollback| rollback, Completion::Return));
    }

    fn dispatch_event(
        &self,
        event: Event,
        (migrating_object, is_root_ambiguous): host::MigrationScope,
    ) -> Option<DeliveryResult<Value>> {
        Some(match event {
            Event::Start { arguments } => (self.start)(&arguments).map(|()| Value::null()),
            Event::Message { object, kind, record, method, arguments } => {
                (self.find_kind(&kind)?.find_method(&method)?.invoke)(object, record, &arguments)
            }
            Event::Notification { handler, context, outcomes } => {
                let result = (self.find_handler(&handler)?.invoke)(&context, outcomes);
                result.map(|()| Value::null()).map_err(Completion::from)
            }
            Event::Migration { owner, record } => {
                let old_fallback_count = get_root_fallback_count();
                let mut result = self.migrate_record(&owner, migrating_object, &record)?;
                if is_root_ambiguous && get_root_fallback_count() != old_fallback_count {
                    result = Err(AMBIGUOUS_ROOT_MESSAGE.into());
                }
                result.map_err(Completion::from)
            }
        })
    }
}

thread_local! {
    static IS_DECODING_ARGUMENTS: Cell<bool> = const { Cell::new(false) };
}

/// The engine asks this after a trap. Input that exhausts the fuel, memory or stack while it is decoded is its
/// sender's fault, so it gets `InvalidArguments` and cannot suspend the component.
pub fn is_decoding_arguments() -> bool {
    IS_DECODING_ARGUMENTS.get()
}

pub(super) fn end_argument_decoding() {
    IS_DECODING_ARGUMENTS.set(false);
}

/// Runs `decode` on a watched promise's value. If that exceeds a limit, the kernel repeats the delivery
/// with `InvalidResult`.
pub(crate) fn decode_untrusted_value<T>(decode: impl FnOnce() -> T) -> T {
    IS_DECODING_ARGUMENTS.set(true);
    let value = decode();
    end_argument_decoding();
    value
}

pub fn decode_handler_input<T: HandlerInput>(outcomes: Vec<Outcome>) -> T {
    let input = T::from_outcomes(outcomes);
    host::mark_decoded_input();
    input
}

pub fn decode_arguments<T: Serialize + DeserializeOwned>(arguments: &Value) -> DeliveryResult<T> {
    IS_DECODING_ARGUMENTS.set(true);
    // After an error the flag stays set, because reporting it can exceed a limit too.
    codec::decode_arguments(arguments)
        .inspect(|_| end_argument_decoding())
        .map_err(|error| Completion::InvalidArguments { message: error.to_string() })
}

pub fn check_no_arguments(arguments: &Value) -> DeliveryResult<()> {
    decode_arguments(arguments).map(|NoArguments {}| ())
}

pub fn run_method<T: Object, R: MethodResult>(
    object: LocalName,
    record: Record,
    access: Access,
    method: impl FnOnce(&mut T) -> R,
) -> DeliveryResult<Value> {
    host::mark_decoded_input();
    Ok(access_record(object, record, access, method).into_value()?)
}

/// Runs a handler that has a receiver. `object` is `None` for the root, and the root itself for an
/// [unknown object](crate::Handler::without_receiver).
pub fn run_handler<T: Object>(
    object: Option<LocalName>,
    access: Access,
    handler: impl FnOnce(&mut T) -> Result<()>,
) -> Result<()> {
    let root = get_environment().root;
    if object == Some(root) {
        return Err("the handler had no receiver when another object than the root built it".into());
    }
    let object = object.unwrap_or(root);
    access_object(object, access, handler)
        .unwrap_or_else(|| Err("the handler's object is revoked or abandoned".into()))
}

/// `T` or `Result<T, E>`: the return types of `#[init]`, `#[on_upgrade]` and handlers.
#[diagnostic::on_unimplemented(message = "expected the return type `{T}` or `Result<{T}>`")]
pub trait IntoResult<T> {
    fn into_result(self) -> Result<T>;
}

impl<T> IntoResult<T> for T {
    fn into_result(self) -> Result<T> {
        Ok(self)
    }
}

#[diagnostic::do_not_recommend]
impl<T, E: Into<Error>> IntoResult<T> for Result<T, E> {
    fn into_result(self) -> Result<T> {
        self.map_err(Into::into)
    }
}
