//! The result of a comparison.

use vatwork_abi::layout::TypeIndex;

/// A struct or an enum, and the index of one of its fields or variants.
pub type MemberId = (TypeIndex, usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    Compatible,
    /// A stored record lacks this field of the new type.
    AddedField(MemberId),
    /// This field of the new type reads a stored one through an alias.
    RenamedField(MemberId),
    /// The new module can write keys that the old type does not have.
    AddedKeyVariant,
    /// The new type lacks this optional stored field, and would lose it if a record used it.
    UncarriedField(MemberId),
    /// The new type lacks this stored field, and its struct of that index carries it.
    CarriedField(MemberId, TypeIndex),
    DiscardedField(MemberId),
    /// The new type has another variant, with this payload.
    AddedVariant(Option<TypeIndex>),
    /// The new struct of that index ignores this field of an outcome, which may still be sent.
    IgnoredField(MemberId, TypeIndex),
    /// Another component may omit this field, and the layouts do not show whether its default changes.
    UnknownDefault,
    /// Other components would not read what the new module sends.
    BreaksCallers,
    /// An argument of an old caller, or a result for one, would be read with another meaning.
    ReinterpretsMessages,
    /// A value would be lost, changed or unreadable.
    Breaks(Cause),
}

impl Effect {
    pub fn is_breaking(self) -> bool {
        matches!(self, Self::Breaks(_) | Self::BreaksCallers | Self::ReinterpretsMessages)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Structure,
    /// A record that does not use this member of the old type is unaffected.
    Member(MemberId),
    /// A collection's keys, durability or entry schema.
    Collection,
    /// A variant of a key, which a `type_name` may show under another name.
    KeyVariant,
    /// The version of a nested type, which a `type_name` does not show.
    NestedVersion,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    pub effect: Effect,
    /// From the compared type, as in `orders[].price`. It is empty for that type itself.
    pub path: String,
    /// The predicate of a sentence about `path`.
    pub text: String,
    /// Present if `path` leads through a collection's handle into an entry of this schema.
    pub entry_schema: Option<String>,
}

impl Difference {
    pub fn breaks_awaited_value(&self) -> bool {
        self.effect.is_breaking()
            && (self.path.starts_with("outcomes") || self.path.contains("[value]"))
    }

    /// `whole` names the compared type, and `member` is what its parts are called.
    pub fn describe(&self, whole: &str, member: &str) -> String {
        match self.path.as_str() {
            "" => format!("{whole} {}", self.text),
            path => format!("{member} {path:?} {}", self.text),
        }
    }
}
