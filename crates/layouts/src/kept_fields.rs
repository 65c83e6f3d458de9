//! Describes the records that a module rewrites with fields that it does not declare.
//!
//! Such a record has the module's own layout, and only the kept fields of an earlier one. A stamp
//! that named the earlier module would also claim its former names and absent fields, which the
//! rewrite has replaced. So the stamp names an *extended layout*: a description of no real module,
//! which has one schema, and whose structs have the kept fields added.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
};

use vatwork_abi::{
    FieldSpec, KindSpec, Manifest, ModuleHash, Schema, SchemaOwner,
    layout::{Field, Layouts, Type, TypeIndex},
};
use vatwork_types::hash_module;

use super::{
    Budget, TooComplex,
    comparison::{Difference, Effect, MemberId},
    description::{ModuleDescription, ModuleLayouts},
    records::Modules,
};

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to a Vec cannot fail")
}

type Result<T> = std::result::Result<T, TooComplex>;

/// Extended layouts are stored. This bounds those of one upgrade at 8 MiB.
const BYTES_PER_STEP: usize = 16;

/// A type, and whether it describes a promise's value rather than a stored one.
type TypeUse = (TypeIndex, bool);

/// For each module, its fields that a struct of the new module lacks and keeps.
#[derive(Clone, Default)]
pub struct KeptFields(BTreeMap<ModuleHash, BTreeSet<(TypeUse, MemberId)>>);

pub fn get_field(module: &ModuleDescription, (container, index): MemberId) -> &Field {
    match module.get_type(container) {
        Type::Struct(definition) => &definition.fields[index],
        other => unreachable!("a field belongs to type={other:?}"),
    }
}

impl KeptFields {
    /// `difference` is between a live record of `writer` and the new module.
    pub fn add_field(&mut self, writer: &ModuleDescription, difference: &Difference) {
        let field = match difference.effect {
            Effect::CarriedField(id, holder) => ((holder, false), id),
            Effect::IgnoredField(id, holder) => ((holder, true), id),
            _ => return,
        };
        self.0.entry(writer.hash).or_default().insert(field);
    }

    /// The extended layouts of the records of `owner` that `new` writes with these fields.
    pub fn extend_layouts(
        &self,
        owner: &SchemaOwner,
        new: &ModuleDescription,
        modules: &Modules,
        budget: &Budget,
    ) -> Result<Vec<Rc<ModuleDescription>>> {
        let mut extended = Vec::new();
        for (hash, fields) in &self.0 {
            let writer = &*modules[hash];
            // Two structs of `writer` may have become one, which can have each name only once.
            let mut groups = Vec::<AddedFields>::new();
            for &(holder, id) in fields {
                let field = get_field(writer, id);
                budget.add_steps(1 + groups.len())?;
                let has_name = |group: &AddedFields| {
                    group.get(&holder).is_some_and(|fields| fields.contains_key(&field.name))
                };
                let index = groups.iter().take_while(|group| has_name(group)).count();
                groups.resize_with(groups.len().max(index + 1), AddedFields::new);
                groups[index].entry(holder).or_default().insert(&field.name, field);
            }
            for added_fields in &groups {
                let (layouts, copies, pending, is_extended) = Default::default();
                let modules = [new, writer];
                let builder =
                    LayoutBuilder { modules, added_fields, layouts, copies, pending, is_extended };
                extended.extend(builder.build_description(owner, budget)?.map(Rc::new));
            }
        }
        Ok(extended)
    }
}

type AddedFields<'a> = BTreeMap<TypeUse, BTreeMap<&'a String, &'a Field>>;

/// An index of [`LayoutBuilder::modules`], and a type of that module.
type Source = (usize, TypeUse);
const NEW: usize = 0;
const WRITER: usize = 1;

/// Copies the types that one record reaches. The result depends only on their structure, so equal
/// layouts get equal hashes.
struct LayoutBuilder<'a> {
    modules: [&'a ModuleDescription; 2],
    added_fields: &'a AddedFields<'a>,
    layouts: Layouts,
    copies: BTreeMap<Source, TypeIndex>,
    pending: Vec<Source>,
    is_extended: bool,
}

impl LayoutBuilder<'_> {
    fn queue_copy(&mut self, source: Source) -> TypeIndex {
        *self.copies.entry(source).or_insert_with(|| {
            self.pending.push(source);
            self.layouts.add_type(Type::Tuple(Vec::new()))
        })
    }

    fn copy_type(&mut self, source: Source, budget: &Budget) -> Result<()> {
        let (side, type_use @ (index, is_awaited)) = source;
        let (module, copy) = (self.modules[side], self.copies[&source]);
        let mut copied = module.get_type(index).clone();
        let is_awaited = is_awaited || matches!(copied, Type::Promise(_));
        for part in copied.list_parts_mut() {
            *part = self.queue_copy((side, (*part, is_awaited)));
        }
        if let (Type::Struct(definition), NEW) = (&mut copied, side) {
            for field in self.added_fields.get(&type_use).into_iter().flat_map(BTreeMap::values) {
                let value = self.queue_copy((WRITER, (field.value, is_awaited)));
                // The record has the field under its name, which the module does not read.
                definition.fields.push(Field { value, aliases: Vec::new(), ..(*field).clone() });
                self.is_extended = true;
            }
        }
        if let Some(value) = module.find_handle_value(index) {
            let value = self.queue_copy((side, (value, false)));
            self.layouts.add_type(Type::Map { key: copy, value });
        }
        budget.add_steps(1 + encode(&copied).len() / BYTES_PER_STEP)?;
        *self.layouts.get_type_mut(copy) = copied;
        Ok(())
    }

    /// `None` if no struct that `owner` reaches has an added field.
    fn build_description(
        mut self,
        owner: &SchemaOwner,
        budget: &Budget,
    ) -> Result<Option<ModuleDescription>> {
        let new = self.modules[NEW];
        let Some((schema, mut record)) = new.find_record(owner) else { return Ok(None) };
        record.value = self.queue_copy((NEW, (record.value, false)));
        if let Some(input) = &mut record.input {
            input.outcomes = self.queue_copy((NEW, (input.outcomes, true)));
        }
        while let Some(source) = self.pending.pop() {
            self.copy_type(source, budget)?;
        }
        if !self.is_extended {
            return Ok(None);
        }
        self.layouts.records.push(record);
        let mut manifest = Manifest {
            name: new.manifest.name.clone(),
            version: "extended".into(),
            root_kind: new.manifest.root_kind.clone(),
            on_trap: new.manifest.on_trap.clone(),
            kinds: Vec::new(),
            handlers: Vec::new(),
            entry_schemas: Vec::new(),
            layouts: None,
        };
        // Its text must equal no module's, because that would stand for an equal layout.
        let fields =
            vec![FieldSpec { name: String::new(), type_name: String::new(), is_optional: true }];
        let schema = Schema { fields, ..schema.clone() };
        match (owner, new.find_kind(owner)) {
            (_, Some((kind, _))) => manifest.kinds.push(KindSpec {
                schema,
                durability: kind.durability,
                methods: Vec::new(),
            }),
            (SchemaOwner::Handler(_), _) => manifest.handlers.push(schema),
            _ => manifest.entry_schemas.push(schema),
        }
        let hash = hash_module(&encode(&(&manifest, &self.layouts)));
        let layouts = Some(ModuleLayouts::from_declaration(self.layouts));
        ModuleDescription::new(hash, Arc::new(manifest), layouts, budget).map(Some)
    }
}
