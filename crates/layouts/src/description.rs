//! A module's manifest and layouts, indexed by name.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use vatwork_abi::{
    KindSpec, Manifest, ModuleHash, Schema, SchemaOwner,
    layout::{
        CollectionType, Field, FieldDefault, Layouts, NamedType, RecordLayout, Type, TypeIndex,
    },
};
use vatwork_types::manifest::is_of_old_sdk;

use super::{Budget, TooComplex, inference::infer_layouts};

/// Parsing a text costs this many times as much as comparing it.
const INFERENCE_WEIGHT: usize = 4;
/// Inferred layouts are stored, and can be far larger than their texts. This bounds them at 8 MiB.
const INFERRED_BYTES_PER_STEP: usize = 16;

#[derive(Debug, Serialize, Deserialize)]
pub struct ModuleLayouts {
    pub layouts: Layouts,
    /// Otherwise they are inferred from the manifest's type names.
    is_declared: bool,
}

impl ModuleLayouts {
    pub fn from_declaration(layouts: Layouts) -> Rc<Self> {
        Rc::new(Self { layouts, is_declared: true })
    }

    fn iter_fields(&self) -> impl Iterator<Item = &Field> {
        self.layouts.types.iter().flat_map(|candidate| match candidate {
            Type::Struct(definition) => &definition.fields[..],
            _ => &[],
        })
    }

    /// Whether the module may declare values of defaults that `self` lacks, as release 0.2 stored none.
    pub fn may_lack_default_values(&self) -> bool {
        let needs_value = |field: &Field| match field.default {
            FieldDefault::TypeDefault => !matches!(
                self.layouts.get_type(field.value),
                Type::Optional(_) | Type::Collection(_)
            ),
            default => default == FieldDefault::Custom,
        };
        self.is_declared
            && !self.layouts.has_default_values()
            && self.iter_fields().any(needs_value)
    }
}

pub struct ModuleDescription {
    pub hash: ModuleHash,
    pub manifest: Arc<Manifest>,
    pub layouts: Rc<ModuleLayouts>,
    /// Indexes of [`Layouts::records`].
    record_indexes: BTreeMap<SchemaOwner, usize>,
    /// The result of [`Layouts::iter_handle_values`].
    handle_values: BTreeMap<TypeIndex, TypeIndex>,
}

/// How a module decodes the records of one schema version.
#[derive(Clone, Copy)]
pub struct Reader {
    /// The type that the record's value is decoded as, without the `Named` that has `version`.
    pub body: TypeIndex,
    pub version: u32,
    pub kind: ReaderKind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReaderKind {
    /// The type that the module writes.
    Current,
    /// The input of a migration step.
    Previous,
    /// The module does not say which of those it is. `body` is the current type.
    Undeclared,
}

impl ModuleDescription {
    /// Infers the layouts if there are none.
    pub fn new(
        hash: ModuleHash,
        manifest: Arc<Manifest>,
        layouts: Option<Rc<ModuleLayouts>>,
        budget: &Budget,
    ) -> Result<Self, TooComplex> {
        let record_indexes: BTreeMap<_, _> =
            manifest.iter_schemas().map(|(owner, _)| owner).zip(0..).collect();
        budget.add_steps(record_indexes.len())?;
        let methods = manifest.kinds.iter().flat_map(|kind| &kind.methods);
        let fields = (manifest.iter_schemas().flat_map(|(_, schema)| &schema.fields))
            .chain(methods.clone().flat_map(|method| &method.parameters));
        let texts = (fields.flat_map(|field| [&field.name, &field.type_name]))
            .chain(methods.map(|method| &method.result_type));
        let weight = if layouts.is_some() { 1 } else { INFERENCE_WEIGHT };
        for text in texts {
            (0..weight).try_for_each(|_| budget.add_text(text))?;
        }
        let layouts = match layouts {
            Some(layouts) => layouts,
            None => {
                let layouts = infer_layouts(&manifest);
                let bytes = postcard::experimental::serialized_size(&layouts)
                    .expect("layouts can be encoded");
                budget.add_steps(bytes / INFERRED_BYTES_PER_STEP)?;
                Rc::new(ModuleLayouts { layouts, is_declared: false })
            }
        };
        let handle_values = layouts.layouts.iter_handle_values().collect();
        Ok(Self { hash, manifest, layouts, record_indexes, handle_values })
    }

    pub fn has_declared_layouts(&self) -> bool {
        self.layouts.is_declared
    }

    pub fn is_of_old_sdk(&self) -> bool {
        is_of_old_sdk(&self.manifest, Some(self.get_layouts()))
    }

    pub fn get_layouts(&self) -> &Layouts {
        &self.layouts.layouts
    }

    pub fn get_type(&self, index: TypeIndex) -> &Type {
        self.get_layouts().get_type(index)
    }

    /// The type of the values of the collection `handle`, if its entry schema omits a part of it.
    pub fn find_handle_value(&self, handle: TypeIndex) -> Option<TypeIndex> {
        self.handle_values.get(&handle).copied()
    }

    /// Whether it has a promise or a resolver whose type it declares nowhere.
    pub fn hides_promise_types(&self) -> bool {
        let mut types = self.get_layouts().types.iter();
        self.handle_values.is_empty()
            && types.any(|part| matches!(part, Type::Promise(None) | Type::Resolver(None)))
    }

    pub fn iter_owners(&self) -> impl Iterator<Item = &SchemaOwner> {
        self.record_indexes.keys()
    }

    pub fn find_record(&self, owner: &SchemaOwner) -> Option<(&Schema, RecordLayout)> {
        let index = *self.record_indexes.get(owner)?;
        let Manifest { kinds, handlers, entry_schemas, .. } = &*self.manifest;
        let schema = match owner {
            SchemaOwner::Kind(_) => &kinds[index].schema,
            SchemaOwner::Handler(_) => &handlers[index - kinds.len()],
            SchemaOwner::Entry(_) => &entry_schemas[index - kinds.len() - handlers.len()],
        };
        Some((schema, self.get_layouts().records[index]))
    }

    pub fn find_schema(&self, owner: &SchemaOwner) -> Option<&Schema> {
        self.find_record(owner).map(|(schema, _)| schema)
    }

    /// The kind that `owner` names, and its index.
    pub fn find_kind(&self, owner: &SchemaOwner) -> Option<(&KindSpec, usize)> {
        let index = *self.record_indexes.get(owner)?;
        Some((self.manifest.kinds.get(index)?, index))
    }

    /// Follows the chain of previous types to the one that decodes `version`.
    pub fn find_reader(
        &self,
        owner: &SchemaOwner,
        version: u32,
        budget: &Budget,
    ) -> Result<Option<Reader>, TooComplex> {
        let Some((_, layout)) = self.find_record(owner) else { return Ok(None) };
        self.find_reader_of_type(owner, layout.value, version, budget)
    }

    /// Like [`Self::find_reader`], for one of the types that share the schema `owner`.
    pub fn find_reader_of_type(
        &self,
        owner: &SchemaOwner,
        value_type: TypeIndex,
        version: u32,
        budget: &Budget,
    ) -> Result<Option<Reader>, TooComplex> {
        let Some(schema) = self.find_schema(owner) else { return Ok(None) };
        if !(schema.oldest_version..=schema.version).contains(&version) {
            return Ok(None);
        }
        let (mut candidate, mut kind) = (Some(value_type), ReaderKind::Current);
        if !self.has_declared_layouts() && version < schema.version {
            kind = ReaderKind::Undeclared;
        }
        while let Some(index) = candidate {
            budget.add_steps(1)?;
            let Type::Named(named) = self.get_type(index) else {
                return Ok((version == 1).then_some(Reader { body: index, version, kind }));
            };
            if named.compatible_since <= version {
                let NamedType { body, version: newest_version, .. } = *named;
                let reader = Reader { body, version: newest_version, kind };
                return Ok((version <= newest_version).then_some(reader));
            }
            (candidate, kind) = (named.previous, ReaderKind::Previous);
        }
        Ok(None)
    }

    /// The entry schemas that the layouts' collection handles name.
    pub fn collect_described_entries(&self) -> BTreeSet<&String> {
        let types = self.get_layouts().types.iter();
        let names = types.filter_map(|candidate| match candidate {
            Type::Collection(CollectionType { entry_schema, .. }) => entry_schema.as_ref(),
            _ => None,
        });
        names.collect()
    }

    /// A short text for a message.
    pub fn describe_type(&self, index: TypeIndex) -> String {
        const MAX_DEPTH: usize = 3;
        self.describe_to_depth(index, MAX_DEPTH)
    }

    fn describe_to_depth(&self, index: TypeIndex, depth: usize) -> String {
        let describe = |part: &TypeIndex| match depth {
            0 => "_".to_owned(),
            _ => self.describe_to_depth(*part, depth - 1),
        };
        match self.get_type(index) {
            Type::Named(NamedType { name, body, .. }) if name.is_empty() => describe(body),
            Type::Scalar(name) | Type::Named(NamedType { name, .. }) => name.clone(),
            Type::Optional(value) => format!("Option<{}>", describe(value)),
            Type::Sequence(element) => format!("Vec<{}>", describe(element)),
            Type::Set(element) => format!("BTreeSet<{}>", describe(element)),
            Type::Array { element, length } => format!("[{}; {length}]", describe(element)),
            Type::Tuple(elements) => format!("tuple of length {}", elements.len()),
            Type::Map { key, value } => format!("BTreeMap<{}, {}>", describe(key), describe(value)),
            Type::Struct(_) => "struct".into(),
            Type::Enum(_) => "enum".into(),
            Type::Promise(_) => "Promise".into(),
            Type::Resolver(_) => "Resolver".into(),
            Type::Collection(CollectionType { key: None, .. }) => "Queue".into(),
            Type::Collection(CollectionType { entry_schema: None, .. }) => "Set".into(),
            Type::Collection(_) => "Map".into(),
        }
    }
}
