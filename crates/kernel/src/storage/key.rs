//! Order-preserving encoding of keys.

use serde::{Deserialize, Serialize};
use vatwork_abi::{LocalName, ModuleHash, NameKind};
use vatwork_types::{ClientId, ComponentId, Epoch, ShardId, TokenId, session::CommandId};

use super::{
    Key, decode, encode_into,
    rows::{Lane, SweepPhase},
};
use crate::{
    channels::flows::Destination,
    identity::{HolderId, HolderKind, Identity, ObjectId, PromiseId, Sender},
    names::{compose_name, get_lifetime, get_serial},
    references::bodies::BodyId,
};

/// A field of a key. Decoding panics on malformed input, because only the kernel writes keys.
pub trait KeyPart: Sized {
    fn write_to(&self, output: &mut Vec<u8>);
    fn read_from(input: &mut &[u8]) -> Self;
}

pub fn read_part<T: KeyPart>(input: &mut &[u8]) -> T {
    T::read_from(input)
}

fn read_byte(input: &mut &[u8]) -> u8 {
    *input.split_off_first().expect("stored key is truncated")
}

/// Integers below this take one byte. Larger ones take this plus their length, then their
/// big-endian bytes.
const LENGTH_MARKER: u8 = 0xf0;

impl KeyPart for u64 {
    fn write_to(&self, output: &mut Vec<u8>) {
        if *self < u64::from(LENGTH_MARKER) {
            return output.push(*self as u8);
        }
        // A copy of constant length needs no call to `memcpy`.
        let zero_byte_count = self.leading_zeros() as usize / 8;
        output.push(LENGTH_MARKER + 8 - zero_byte_count as u8);
        output.extend_from_slice(&(self << (8 * zero_byte_count)).to_be_bytes());
        output.truncate(output.len() - zero_byte_count);
    }

    fn read_from(input: &mut &[u8]) -> Self {
        let first = read_byte(input);
        let Some(length) = first.checked_sub(LENGTH_MARKER) else { return first.into() };
        (0..length).fold(0, |value, _| value << 8 | u64::from(read_byte(input)))
    }
}

/// Unterminated, so it must be a key's last field.
impl KeyPart for Vec<u8> {
    fn write_to(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self);
    }

    fn read_from(input: &mut &[u8]) -> Self {
        std::mem::take(input).to_vec()
    }
}

impl KeyPart for () {
    fn write_to(&self, _: &mut Vec<u8>) {}
    fn read_from(_: &mut &[u8]) {}
}

macro_rules! encode_tuple {
    ($($part:ident $index:tt),+) => {
        impl<$($part: KeyPart),+> KeyPart for ($($part,)+) {
            fn write_to(&self, output: &mut Vec<u8>) {
                $(self.$index.write_to(output);)+
            }

            fn read_from(input: &mut &[u8]) -> Self {
                ($($part::read_from(input),)+)
            }
        }
    };
}

encode_tuple!(A 0, B 1);
encode_tuple!(A 0, B 1, C 2);
encode_tuple!(A 0, B 1, C 2, D 3);

/// Encodes a type as the parts that it converts to and from.
macro_rules! encode_as_parts {
    ($type:ty, |$value:ident| $to_parts:expr, |$parts:pat_param| $from_parts:expr) => {
        impl KeyPart for $type {
            fn write_to(&self, output: &mut Vec<u8>) {
                let $value = self;
                $to_parts.write_to(output);
            }

            fn read_from(input: &mut &[u8]) -> Self {
                let $parts = read_part(input);
                $from_parts
            }
        }
    };
}

encode_as_parts!(u32, |value| u64::from(*value), |value| {
    <u32 as TryFrom<u64>>::try_from(value).expect("stored key field exceeds 32 bits")
});
encode_as_parts!(vatwork_types::keys::KeyHash, |hash| (hash.0, hash.1), |(high, low)| Self(
    high, low
));
encode_as_parts!(ShardId, |shard| shard.0, |shard| ShardId(shard));
encode_as_parts!(HolderId, |holder| (holder.kind, holder.epoch, holder.counter), |(
    kind,
    epoch,
    counter,
)| {
    HolderId { kind, epoch, counter }
});
encode_as_parts!(
    ComponentId,
    |component| (component.shard, component.epoch.0, component.counter),
    |(shard, epoch, counter)| ComponentId { shard, epoch: Epoch(epoch), counter }
);
encode_as_parts!(
    PromiseId,
    |promise| (promise.shard, promise.is_monitor, promise.epoch, promise.counter),
    |(shard, is_monitor, epoch, counter)| PromiseId { shard, is_monitor, epoch, counter }
);
// The names of one kind and lifetime are contiguous, so the sweeper needs no index.
encode_as_parts!(
    LocalName,
    |name| (name.kind, get_lifetime(*name), name.epoch, get_serial(*name)),
    |(kind, lifetime, epoch, serial)| compose_name(kind, lifetime, epoch, serial)
);
encode_as_parts!(ObjectId, |object| (object.owner, object.name), |(owner, name)| ObjectId {
    owner,
    name
});

impl KeyPart for HolderKind {
    fn write_to(&self, output: &mut Vec<u8>) {
        match self {
            Self::Component => output.push(0),
            Self::Session => output.push(1),
            Self::Foreign(home) => (2_u64, *home).write_to(output),
        }
    }

    fn read_from(input: &mut &[u8]) -> Self {
        match read_byte(input) {
            0 => Self::Component,
            1 => Self::Session,
            _ => Self::Foreign(read_part(input)),
        }
    }
}

impl KeyPart for ModuleHash {
    fn write_to(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.0);
    }

    fn read_from(input: &mut &[u8]) -> Self {
        Self(std::array::from_fn(|_| read_byte(input)))
    }
}

/// Encodes types whose order does not matter.
macro_rules! encode_as_postcard {
    ($($type:ty),+) => {$(
        impl KeyPart for $type {
            fn write_to(&self, output: &mut Vec<u8>) {
                encode_into(self, output);
            }

            fn read_from(input: &mut &[u8]) -> Self {
                read_postcard(input)
            }
        }
    )+};
}

encode_as_postcard!(
    bool,
    Destination,
    NameKind,
    Lane,
    Sender,
    SweepPhase,
    TokenId,
    ClientId,
    String,
    BodyId
);

fn read_postcard<T: serde::de::DeserializeOwned>(input: &mut &[u8]) -> T {
    let part;
    (part, *input) = postcard::take_from_bytes(input).expect("stored key is malformed");
    part
}

/// Objects come first, ordered by owner and lifetime.
impl KeyPart for Identity {
    fn write_to(&self, output: &mut Vec<u8>) {
        match self {
            Self::Object(object) => (false, *object).write_to(output),
            _ => encode_into(&(true, self), output),
        }
    }

    fn read_from(input: &mut &[u8]) -> Self {
        if read_part(input) { read_postcard(input) } else { Self::Object(read_part(input)) }
    }
}

/// Sequence numbers come first, in order. It must be a key's last field.
impl KeyPart for CommandId {
    fn write_to(&self, output: &mut Vec<u8>) {
        match self {
            Self::Sequence(sequence) => (false, *sequence).write_to(output),
            Self::Key(key) => encode_into(&(true, key), output),
        }
    }

    fn read_from(input: &mut &[u8]) -> Self {
        if read_part(input) { Self::Key(decode(input)) } else { Self::Sequence(read_part(input)) }
    }
}

/// The encoded keys with `start <= key < end`. A scan advances `start`, so a stored range is also
/// a cursor that never revisits a tombstone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    #[serde(with = "serde_bytes")]
    pub start: Vec<u8>,
    #[serde(with = "serde_bytes")]
    pub end: Vec<u8>,
}

impl KeyRange {
    /// The keys of table `K` whose leading fields are `prefix`.
    pub fn from_prefix<K: Key>(prefix: impl KeyPart) -> Self {
        Self::from_encoded_prefix(encode_prefix::<K>(&prefix))
    }

    /// The keys of `holder` in the table with `tag`, whose first field is a [`HolderId`].
    pub fn from_holder(tag: u8, holder: HolderId) -> Self {
        let mut start = vec![tag];
        holder.write_to(&mut start);
        Self::from_encoded_prefix(start)
    }

    fn from_encoded_prefix(start: Vec<u8>) -> Self {
        let last_index = start.iter().rposition(|byte| *byte != u8::MAX).expect("tags are small");
        let mut end = start[..=last_index].to_vec();
        end[last_index] += 1;
        Self { start, end }
    }

    /// The keys of table `K` from the leading fields `start`, up to but excluding `end`.
    pub fn from_bounds<K: Key>(start: impl KeyPart, end: impl KeyPart) -> Self {
        Self { start: encode_prefix::<K>(&start), end: encode_prefix::<K>(&end) }
    }

    /// The reverse entries of the objects of `owner` that have this `lifetime`.
    pub fn from_object_imports(owner: ComponentId, lifetime: vatwork_abi::Incarnation) -> Self {
        Self::from_prefix::<super::schema::ImportNameKey>((
            false,
            owner,
            NameKind::Object,
            lifetime,
        ))
    }

    /// The reverse entries of all objects of `owner`.
    pub fn from_imported_objects(owner: ComponentId) -> Self {
        Self::from_prefix::<super::schema::ImportNameKey>((false, owner))
    }

    /// The reverse entries of all `Admin` capabilities, and those of all objects.
    pub fn list_receiver_imports() -> [Self; 2] {
        let admin = Identity::Admin(HolderId::KERNEL.to_component(ShardId::CONTROL));
        let variant_index = u64::from(super::encode(&admin)[0]);
        [
            Self::from_prefix::<super::schema::ImportNameKey>((true, variant_index)),
            Self::from_prefix::<super::schema::ImportNameKey>(false),
        ]
    }

    /// Removes the keys up to and including `encoded_key`.
    pub fn skip_through(&mut self, encoded_key: &[u8]) {
        if encoded_key >= &self.start[..] {
            self.start.clear();
            self.start.extend(encoded_key.iter().chain(&[0]));
        }
    }

    /// Every deadline query tests some default ranges, so those need no comparison.
    pub fn is_empty(&self) -> bool {
        self.end.is_empty() || self.start >= self.end
    }

    pub fn contains(&self, encoded_key: &[u8]) -> bool {
        &self.start[..] <= encoded_key && encoded_key < &self.end[..]
    }
}

pub fn encode_prefix<K: Key>(prefix: &impl KeyPart) -> Vec<u8> {
    let mut output = Vec::with_capacity(64);
    output.push(K::TAG);
    prefix.write_to(&mut output);
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integer_encoding_round_trips_and_preserves_order() {
        let powers = (0..64).flat_map(|bit| [(1u64 << bit) - 1, 1 << bit]);
        let values: std::collections::BTreeSet<u64> =
            powers.chain(230..260).chain([u64::MAX]).collect();
        let mut previous = Vec::new();
        for value in values {
            let mut encoded = Vec::new();
            value.write_to(&mut encoded);
            assert_eq!(u64::read_from(&mut &encoded[..]), value);
            assert!(previous < encoded, "value={value}");
            previous = encoded;
        }
    }
}
