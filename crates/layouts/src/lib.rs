//! Knows how each stored record is encoded, and what a module would read from it.
//!
//! | Module | Job |
//! |---|---|
//! | [`compatibility`] | The verdict on an upgrade. Start here. |
//! | [`description`], `inference` | A module's layouts, as it declares them or as its type names imply. |
//! | `paths` | Where a module stores each of its types. |
//! | [`comparison`] | The differences between two types. |
//! | `members`, `defaults` | Which member of one module is which of another, and what an absent one reads as. |
//! | [`stamps`] | Which modules' layouts each stored record has. |
//! | [`records`] | Whether a module reads every live record. |
//! | `readers` | Whether it reads them as the running module does. |
//! | `shared_entries` | The types that share an entry schema, and may read its records differently. |
//! | `kept_fields` | The layout of a record that a module rewrites with fields that it does not declare. |
//! | `hidden_promises` | The check of stored promises whose types a module does not declare. |
//! | `hidden_types`, `stored_keys` | The checks of the types that a module without layouts hides. |
//! | [`sample`] | The stored records that a check has read. |
//! | `values` | The parts of a decoded record. |
//! | [`json`], [`rendering`] | The JSON form of a body, a record and a key. |

pub mod comparison;
pub mod compatibility;
mod defaults;
pub mod description;
mod hidden_promises;
mod hidden_types;
mod inference;
pub mod json;
mod kept_fields;
mod members;
mod paths;
mod readers;
pub mod records;
pub mod rendering;
pub mod sample;
mod shared_entries;
pub mod stamps;
mod stored_keys;
#[cfg(test)]
mod test_support;
mod values;

use std::{cell::Cell, collections::BTreeSet, rc::Rc};

use serde::{Deserialize, Serialize};
use vatwork_abi::{Manifest, SchemaOwner};

/// A position in a component's list of schemas, which only [`extend_schemas`] changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SchemaIndex(pub usize);

/// Appends the schemas of `manifest` that `known` lacks.
pub fn extend_schemas(known: &[SchemaOwner], manifest: &Manifest) -> Rc<[SchemaOwner]> {
    let known_set = BTreeSet::from_iter(known);
    let owners = manifest.iter_schemas().map(|(owner, _)| owner);
    known.iter().cloned().chain(owners.filter(|owner| !known_set.contains(owner))).collect()
}

/// The work that one upgrade's checks may do. A step is one type, one member or 32 bytes of text.
pub const MAX_STEP_COUNT: usize = 1 << 19;
const TEXT_BYTES_PER_STEP: usize = 32;

/// The checks need more than [`MAX_STEP_COUNT`] steps.
#[derive(Debug, PartialEq, Eq)]
pub struct TooComplex;

/// Counts the steps of one upgrade's checks.
#[derive(Default)]
pub struct Budget {
    step_count: Cell<usize>,
}

impl Budget {
    pub fn add_steps(&self, count: usize) -> Result<(), TooComplex> {
        self.step_count.update(|total| total + count);
        (self.get_step_count() <= MAX_STEP_COUNT).then_some(()).ok_or(TooComplex)
    }

    pub fn add_text(&self, text: &str) -> Result<(), TooComplex> {
        self.add_steps(1 + text.len() / TEXT_BYTES_PER_STEP)
    }

    pub fn get_step_count(&self) -> usize {
        self.step_count.get()
    }
}
