//! The layout and versioning of everything that the SDK stores.

use serde::Serialize;
use vatwork_abi::{
    LocalName, Record, Value,
    codec::{CodecError, Slot, decode_value, encode_message, encode_value},
};

use crate::{Data, runtime::host::get_syscall_count, unknown_fields::run_record_codec};

/// A decoded record. Its body is the CBOR array `[retained, value]`.
pub struct Stored<T> {
    /// Names that the record holds outside `value`: a handler's object, or the references in an
    /// entry's key.
    pub(crate) retained: Vec<Slot>,
    pub value: T,
}

impl<T: Data> Stored<T> {
    /// Decodes `record`, running each migration step from its version to the current one.
    pub fn from_record(record: &Record) -> Self {
        if !(T::COMPATIBLE_SINCE..=T::VERSION).contains(&record.schema_version) {
            return T::migrate_record(record);
        }
        match run_record_codec(|| decode_value(&record.value)) {
            Ok((retained, value)) => Self { retained, value },
            Err(error) => report_codec_error("decode a stored", std::any::type_name::<T>(), error),
        }
    }

    /// Decodes a record that may only be read. Also returns a replacement to store, if
    /// decoding must not be repeated: it ran a migration step, or a field's default made a syscall,
    /// as a new collection does.
    pub(crate) fn load(record: &Record) -> (T, Option<Record>) {
        let old_syscall_count = get_syscall_count();
        let stored = Self::from_record(record);
        let is_changed =
            record.schema_version < T::COMPATIBLE_SINCE || get_syscall_count() != old_syscall_count;
        // The default of a `#[serde(skip)]` field runs on every read, and changes no record.
        let replacement = is_changed.then(|| stored.to_record()).filter(|new| new != record);
        (stored.value, replacement)
    }

    /// One migration step.
    pub fn convert_value<U: From<T>>(self) -> Stored<U> {
        Stored { retained: self.retained, value: self.value.into() }
    }

    /// The object that a handler's context is bound to, unless it is the root.
    pub fn get_bound_object(&self) -> Option<LocalName> {
        self.retained.first().map(|slot| slot.0)
    }

    pub(crate) fn to_record(&self) -> Record {
        encode_record(&self.retained, &self.value)
    }
}

pub(crate) fn encode_record<T: Data>(retained: &[Slot], value: &T) -> Record {
    let value = run_record_codec(|| encode_value(&(retained, value)));
    let value = value.unwrap_or_else(|error| report_codec_error("encode a", "value", error));
    Record { schema_version: T::VERSION, value }
}

/// Encodes `source` for another component or a client, or traps.
pub(crate) fn encode<T: Serialize>(source: &T) -> Value {
    encode_message(source).unwrap_or_else(|error| report_codec_error("encode a", "value", error))
}

#[cold]
fn report_codec_error(operation: &str, subject: &str, error: CodecError) -> ! {
    panic!("cannot {operation} {subject}: {error}")
}
