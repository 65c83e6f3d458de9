//! Identifies a field or a variant across two modules.

use std::collections::BTreeMap;

use vatwork_abi::layout::Type;

use super::{Budget, TooComplex};

/// The members of a struct or an enum, by each name that it reads.
pub struct MemberIndex<'a>(BTreeMap<&'a String, usize>);

impl<'a> MemberIndex<'a> {
    pub fn new(
        members: impl IntoIterator<Item = (&'a String, &'a [String])>,
        budget: &Budget,
    ) -> Result<Self, TooComplex> {
        let mut indexes = BTreeMap::new();
        for (index, (name, aliases)) in members.into_iter().enumerate() {
            for name in aliases.iter().chain([name]) {
                budget.add_text(name)?;
                indexes.insert(name, index);
            }
        }
        Ok(Self(indexes))
    }

    pub fn from_type(container: &'a Type, budget: &Budget) -> Result<Self, TooComplex> {
        Self::new(container.list_member_names(), budget)
    }

    /// The member that reads `name`.
    pub fn find_reader(&self, name: &String) -> Option<usize> {
        self.0.get(name).copied()
    }

    /// The member that corresponds to one of another module. A rollback has only its alias.
    pub fn find_counterpart(&self, (name, aliases): (&String, &[String])) -> Option<usize> {
        [name].into_iter().chain(aliases).find_map(|name| self.find_reader(name))
    }
}
