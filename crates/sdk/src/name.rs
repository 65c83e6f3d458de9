//! Local names whose kind is checked whenever they cross the codec.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use vatwork_abi::{LocalName, NameKind, codec::Slot};

/// A name of the [`NameKind`] whose discriminant is `KIND`. Checking on decode turns an argument
/// of the wrong kind into `InvalidArguments`, where a syscall would trap. Checking on encode keeps
/// a pipelined reference out of records, where it could not be read back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Name<const KIND: u8>(pub LocalName);

pub(crate) type ObjectName = Name<{ NameKind::Object as u8 }>;

impl<const KIND: u8> Serialize for Name<KIND> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0.kind as u8 != KIND {
            return Err(ser::Error::custom("the result of pipeline() can only be a call's target"));
        }
        Slot(self.0).serialize(serializer)
    }
}

impl<'de, const KIND: u8> Deserialize<'de> for Name<KIND> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Slot(name) = Slot::deserialize(deserializer)?;
        let expected = NameKind::from_index(KIND);
        if name.kind != expected {
            return Err(de::Error::custom(format_args!("{name} is not of kind {expected}")));
        }
        Ok(Self(name))
    }
}
