//! Describes Rust types by text for the manifest, and finds the types that collections store.

use std::any::TypeId;

use vatwork_abi::{FieldSpec, Record, Schema, Value};

use crate::{
    Data, Result,
    layout::{DescribeLayout, LayoutCollector},
    record::Stored,
    runtime::host::get_syscall_count,
};

pub(crate) type DescribeFields = fn(&mut SchemaCollector) -> Vec<FieldSpec>;

/// A type that is stored as a whole record.
#[derive(Clone, Copy)]
pub struct RecordType {
    version: u32,
    oldest_version: u32,
    describe_fields: DescribeFields,
    pub(crate) describe_layout: DescribeLayout,
    pub(crate) migrate: fn(&Record) -> Value,
}

impl RecordType {
    pub const fn of<T: Data>() -> Self {
        Self {
            version: T::VERSION,
            oldest_version: T::OLDEST_VERSION,
            describe_fields: T::describe_fields,
            describe_layout: T::describe_layout,
            migrate: |record| Stored::<T>::from_record(record).to_record().value,
        }
    }

    pub(crate) fn describe(&self, name: &str, collector: &mut SchemaCollector) -> Schema {
        let Self { version, oldest_version, describe_fields, .. } = *self;
        Schema { name: name.into(), version, oldest_version, fields: describe_fields(collector) }
    }
}

/// The state of a traversal of [`Data`] types. It collects the types that collections store.
#[derive(Default)]
pub struct SchemaCollector {
    /// Whether `#[data]` types are described by name. Otherwise they are described by structure, so
    /// that renaming a nested type is compatible and changing its fields is not.
    is_nominal: bool,
    /// The `#[data]` types being described, outermost first.
    enclosing_types: Vec<&'static str>,
    visited_entry_types: Vec<TypeId>,
    /// Each entry schema, and the types that have its name.
    entries: Vec<(Schema, Vec<RecordType>)>,
}

impl SchemaCollector {
    /// The name of the entry schema of collections that store `T`.
    pub(crate) fn get_entry_name<T: Data>() -> String {
        T::describe_type(&mut Self { is_nominal: true, ..Self::default() })
    }

    /// Describes a `#[data]` type. A recursive occurrence is `^n`: the nth enclosing type.
    #[doc(hidden)]
    pub fn describe_named_type(
        &mut self,
        rust_type: &'static str,
        describe_name: fn(&mut Self) -> String,
        describe_structure: fn(&mut Self) -> String,
    ) -> String {
        if self.is_nominal {
            return describe_name(self);
        }
        if let Some(index) = self.enclosing_types.iter().rev().position(|&name| name == rust_type) {
            return format!("^{index}");
        }
        self.enclosing_types.push(rust_type);
        let structure = describe_structure(self);
        self.enclosing_types.pop();
        structure
    }

    /// Replaces each NUL character of `template` with the description of the next of `types`.
    #[doc(hidden)]
    #[inline(never)]
    pub fn fill_template(&mut self, template: &str, types: &[fn(&mut Self) -> String]) -> String {
        let mut types = types.iter();
        let mut description = String::new();
        for part in template.split('\0') {
            description.push_str(part);
            description.extend(types.next().map(|describe_type| describe_type(self)));
        }
        description
    }

    #[doc(hidden)]
    #[inline(never)]
    pub fn describe_field(
        &mut self,
        name: &str,
        is_optional: bool,
        template: &str,
        types: &[fn(&mut Self) -> String],
    ) -> FieldSpec {
        FieldSpec { name: name.into(), type_name: self.fill_template(template, types), is_optional }
    }

    /// Records that a collection stores `T`, and returns the entry schema's name.
    pub(crate) fn register_entry<T: Data>(&mut self) -> String {
        let name = Self::get_entry_name::<T>();
        if !self.is_nominal && !self.visited_entry_types.contains(&TypeId::of::<T>()) {
            self.visited_entry_types.push(TypeId::of::<T>());
            self.add_entry(&name, RecordType::of::<T>());
        }
        name
    }

    fn add_entry(&mut self, name: &str, record_type: RecordType) {
        let enclosing_types = std::mem::take(&mut self.enclosing_types);
        let schema = record_type.describe(name, self);
        self.enclosing_types = enclosing_types;
        match self.entries.iter_mut().find(|(existing, _)| existing.name == name) {
            None => self.entries.push((schema, vec![record_type])),
            Some((existing, types)) => {
                assert!(
                    *existing == schema,
                    "collections store two different types named {name}: rename one with #[data(name)]"
                );
                types.push(record_type);
            }
        }
    }

    /// For each entry schema, the functions that describe the types of that name.
    pub(crate) fn iter_entry_layouts(&self) -> impl Iterator<Item = Vec<DescribeLayout>> {
        self.entries
            .iter()
            .map(|(_, types)| types.iter().map(|entry| entry.describe_layout).collect())
    }

    pub(crate) fn get_entry_schemas(&self) -> Vec<Schema> {
        self.entries.iter().map(|(schema, _)| schema.clone()).collect()
    }

    /// The event does not tell which of the types that share `name` is that of `record`, so those
    /// with separate code must yield one value and have no effect. `None` if no entry schema has `name`.
    pub(crate) fn migrate_entry(&self, name: &str, record: &Record) -> Option<Result<Value>> {
        let (_, types) = self.entries.iter().find(|(schema, _)| schema.name == name)?;
        let old_syscall_count = get_syscall_count();
        let value = (types[0].migrate)(record);
        let mut layouts = LayoutCollector::default();
        let mut others = types[1..].iter().filter(|other| {
            let [first, other] =
                [&types[0], *other].map(|entry| (entry.describe_layout)(&mut layouts));
            !layouts.has_same_code(first, other)
        });
        let is_unambiguous = others.all(|other| {
            (other.migrate)(record) == value && get_syscall_count() == old_syscall_count
        });
        Some(is_unambiguous.then_some(value).ok_or_else(|| {
            format!(
                "collections store several types named {name}, whose steps or defaults differ or \
                 make syscalls: let the component get and insert each of their entries instead"
            )
            .into()
        }))
    }
}
