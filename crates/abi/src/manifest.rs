//! A module's description of its interface and stored state.

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};

use crate::{Durability, layout::Layouts};

/// The output of `vatwork_describe`, in which `layouts` may follow the other fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The package name and version, for display only.
    pub name: String,
    pub version: String,
    pub root_kind: String,
    pub on_trap: TrapPolicy,
    pub kinds: Vec<KindSpec>,
    /// One element for each handler, describing its context.
    pub handlers: Vec<Schema>,
    /// One element for each type that collections store.
    pub entry_schemas: Vec<Schema>,
    /// If this is absent, the kernel infers what it can from each `type_name`.
    #[serde(skip)]
    pub layouts: Option<Layouts>,
}

/// Which trapped events stay at the head of the queue, until the component is upgraded or resumed. After any other
/// trap, the kernel rejects the call or records a dead letter, and continues.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TrapPolicy {
    /// None.
    #[default]
    Reject,
    /// Those of every method and handler.
    Suspend,
    /// Those of the listed methods and handlers.
    SuspendIn(Vec<EntryPoint>),
}

/// The code that handles a message or a notification.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EntryPoint {
    Method { kind: String, name: String },
    Handler(String),
}

impl TrapPolicy {
    /// Whether a trap in `entry_point` suspends the component.
    pub fn must_complete(&self, entry_point: &EntryPoint) -> bool {
        match self {
            Self::Reject => false,
            Self::Suspend => true,
            Self::SuspendIn(entry_points) => entry_points.contains(entry_point),
        }
    }
}

impl fmt::Display for EntryPoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Method { kind, name } => write!(formatter, "{kind}.{name}"),
            Self::Handler(name) => formatter.write_str(name),
        }
    }
}

/// A class of objects. `schema.name` is the kind's name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KindSpec {
    pub schema: Schema,
    pub durability: Durability,
    pub methods: Vec<MethodSpec>,
}

/// A method. Its arguments are a CBOR map keyed by parameter name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MethodSpec {
    pub name: String,
    pub parameters: Vec<FieldSpec>,
    pub result_type: String,
    pub is_idempotent: bool,
}

/// The layout of stored records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    pub name: String,
    /// The version that this module writes.
    pub version: u32,
    /// This module reads `oldest_version..=version`.
    pub oldest_version: u32,
    pub fields: Vec<FieldSpec>,
}

/// A record field or a method parameter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldSpec {
    pub name: String,
    /// Two types with the same `type_name` have the same encoding.
    pub type_name: String,
    /// Whether a body without this field decodes.
    pub is_optional: bool,
}

/// Identifies one [`Schema`] of a manifest.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SchemaOwner {
    Kind(String),
    Handler(String),
    Entry(String),
}

impl fmt::Display for SchemaOwner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Kind(name) => write!(formatter, "kind {name:?}"),
            Self::Handler(name) => write!(formatter, "handler {name:?}"),
            Self::Entry(name) => write!(formatter, "collection entry {name:?}"),
        }
    }
}

impl Manifest {
    /// The schemas of the kinds, then of the handlers, then of the entries.
    pub fn iter_schemas(&self) -> impl Iterator<Item = (SchemaOwner, &Schema)> {
        type CreateOwner = fn(String) -> SchemaOwner;
        let kinds = self.kinds.iter().map(|kind| (SchemaOwner::Kind as CreateOwner, &kind.schema));
        let handlers = self.handlers.iter().map(|schema| (SchemaOwner::Handler as _, schema));
        let entries = self.entry_schemas.iter().map(|schema| (SchemaOwner::Entry as _, schema));
        let schemas = kinds.chain(handlers).chain(entries);
        schemas.map(|(create_owner, schema)| (create_owner(schema.name.clone()), schema))
    }

    /// The methods of each kind, and then the handlers.
    pub fn iter_entry_points(&self) -> impl Iterator<Item = EntryPoint> {
        let methods = self.kinds.iter().flat_map(|KindSpec { schema, methods, .. }| {
            methods.iter().map(|method| EntryPoint::Method {
                kind: schema.name.clone(),
                name: method.name.clone(),
            })
        });
        methods.chain(self.handlers.iter().map(|schema| EntryPoint::Handler(schema.name.clone())))
    }

    pub fn list_suspending_entry_points(&self) -> BTreeSet<EntryPoint> {
        match &self.on_trap {
            TrapPolicy::Reject => BTreeSet::new(),
            TrapPolicy::Suspend => self.iter_entry_points().collect(),
            TrapPolicy::SuspendIn(entry_points) => entry_points.iter().cloned().collect(),
        }
    }

    pub fn find_kind(&self, name: &str) -> Option<&KindSpec> {
        self.kinds.iter().find(|kind| kind.schema.name == name)
    }

    pub fn find_schema(&self, owner: &SchemaOwner) -> Option<&Schema> {
        let (schemas, name) = match owner {
            SchemaOwner::Kind(name) => return self.find_kind(name).map(|kind| &kind.schema),
            SchemaOwner::Handler(name) => (&self.handlers, name),
            SchemaOwner::Entry(name) => (&self.entry_schemas, name),
        };
        schemas.iter().find(|schema| schema.name == *name)
    }
}

impl KindSpec {
    pub fn find_method(&self, name: &str) -> Option<&MethodSpec> {
        self.methods.iter().find(|method| method.name == name)
    }
}
