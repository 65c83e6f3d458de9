//! Local names: the only handles that a component or a client session ever sees.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// What a [`LocalName`] designates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NameKind {
    Object,
    Promise,
    /// The move-only right to settle a promise.
    Resolver,
    /// A component's identity. It can be compared and carries no authority.
    Component,
    /// A termination proof.
    Proof,
    /// An ordered map private to its component. It can be stored but not sent.
    Collection,
    /// A timer private to its component. It can be stored but not sent.
    Timer,
}

const KIND_PREFIXES: [(NameKind, &str); 7] = [
    (NameKind::Object, "object"),
    (NameKind::Promise, "promise"),
    (NameKind::Resolver, "resolver"),
    (NameKind::Component, "component"),
    (NameKind::Proof, "proof"),
    (NameKind::Collection, "collection"),
    (NameKind::Timer, "timer"),
];

impl NameKind {
    /// The inverse of `kind as u8`. Panics if no kind has that index.
    pub const fn from_index(index: u8) -> Self {
        KIND_PREFIXES[index as usize].0
    }
}

impl fmt::Display for NameKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(KIND_PREFIXES[*self as usize].1)
    }
}

/// An entry of one holder's reference table. The kernel never issues an `(epoch, counter)` pair
/// twice to the same holder. The text form is `kind:epoch.counter`, such as `object:3.17`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LocalName {
    pub kind: NameKind,
    pub epoch: u64,
    pub counter: u64,
}

impl fmt::Display for LocalName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}.{}", self.kind, self.epoch, self.counter)
    }
}

/// `text` is not the text form of an identifier.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid identifier {text:?}: expected {expected}")]
pub struct ParseIdError {
    pub text: String,
    pub expected: &'static str,
}

impl FromStr for LocalName {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let parse_parts = || {
            let (prefix, numbers) = text.split_once(':')?;
            let (epoch, counter) = numbers.split_once('.')?;
            let (kind, _) = KIND_PREFIXES.into_iter().find(|(_, known)| *known == prefix)?;
            Some(Self { kind, epoch: epoch.parse().ok()?, counter: counter.parse().ok()? })
        };
        parse_parts().ok_or_else(|| ParseIdError {
            text: text.to_owned(),
            expected: "a local name such as object:3.17",
        })
    }
}
