//! What a stored value means, independently of any encoding.

use std::{cell::RefCell, collections::BTreeMap};

use rand::prelude::*;

use super::schema::*;

/// `Some(value)` is just `value`, so wrapping a type in `Option` changes no value.
#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Scalar(i128),
    None,
    /// The elements of any other container. A map's elements are pairs.
    List(Vec<Value>),
    Record(Record),
    /// A field that the author dropped by raising a version. It may read as anything later.
    Unspecified,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Record {
    /// The version of the type that last wrote this.
    version: u32,
    /// The version that the last migration step produces. An earlier one would misread the value.
    step_version: u32,
    variant: MemberId,
    /// This includes the fields that the running version does not know.
    fields: BTreeMap<MemberId, Value>,
}

/// Why a type cannot represent a value. No upgrade may lead to this.
type Result<T = ()> = std::result::Result<T, String>;

impl Value {
    fn is_empty(&self) -> bool {
        matches!(self, Self::None | Self::Unspecified | Self::Scalar(0))
            || *self == Self::List(Vec::new())
    }
}

/// The types of a list's elements.
fn get_element_types(container: &Type, length: usize) -> Result<Vec<Type>> {
    let types = match container {
        Type::Vec(element) | Type::Set(element) => vec![(**element).clone(); length],
        Type::Map(key, value) => {
            vec![Type::Tuple(vec![(**key).clone(), (**value).clone()]); length]
        }
        Type::Tuple(_) | Type::Wrapper(_) => {
            container.get_parameters().into_iter().cloned().collect()
        }
        _ => return Err(format!("a list is read as {container:?}")),
    };
    if types.len() == length {
        Ok(types)
    } else {
        Err(format!("length={length} is read as {container:?}"))
    }
}

fn strip_option(outer: &Type) -> &Type {
    if let Type::Option(inner) = outer { inner } else { outer }
}

impl Schema {
    fn create_record(
        &self,
        definition: &Definition,
        variant: MemberId,
        fields: BTreeMap<MemberId, Value>,
    ) -> Record {
        let step_version = definition.previous.map_or(0, |_| definition.compatible_since);
        Record { version: definition.version, step_version, variant, fields }
    }

    /// Builds a value from the integers that `next_token` supplies for each type in turn.
    fn build_value(
        &self,
        built: &Type,
        depth: u32,
        next_token: &mut dyn FnMut(&Type, u32) -> i128,
    ) -> Value {
        let length = match built {
            Type::Option(inner) if next_token(built, depth) == 1 => {
                return self.build_value(inner, depth, next_token);
            }
            Type::Option(_) => return Value::None,
            Type::Named(id) => {
                let definition = &self.definitions[*id];
                let variant = &definition.variants[next_token(built, depth) as usize];
                let fields = variant.fields.iter().map(|field| {
                    (field.id, self.build_value(&field.field_type, depth + 1, next_token))
                });
                return Value::Record(self.create_record(definition, variant.id, fields.collect()));
            }
            Type::Vec(_) | Type::Set(_) | Type::Map(..) => next_token(built, depth) as usize,
            Type::Tuple(_) | Type::Wrapper(_) => built.get_parameters().len(),
            _ => return Value::Scalar(next_token(built, depth)),
        };
        let types = get_element_types(built, length).unwrap();
        let mut elements: Vec<_> =
            types.iter().map(|element| self.build_value(element, depth, next_token)).collect();
        if let Type::Set(_) | Type::Map(..) = built {
            let get_key = |element: &Value| match if let Value::List(pair) = element {
                &pair[0]
            } else {
                element
            } {
                Value::Scalar(key) => *key,
                key => unreachable!("key={key:?} is not a scalar"),
            };
            elements.sort_by_key(get_key);
            elements.dedup_by_key(|element| get_key(element));
        }
        Value::List(elements)
    }

    pub fn parse_tokens(&self, parsed: &Type, tokens: &[i128]) -> Value {
        let mut tokens = tokens.iter();
        self.build_value(parsed, 0, &mut |_, _| tokens.next().map_or(0, |token| *token))
    }

    /// Numbers are often too large for a narrower type.
    pub fn generate_value(&self, generated: &Type, random: &mut impl Rng) -> Value {
        self.build_value(generated, 0, &mut |current, depth| match *current {
            Type::Integer { .. } if random.random_bool(0.3) => random.random_range(0..4),
            Type::Integer { is_signed: true, bit_count } => {
                random.random::<i128>() >> (128 - bit_count)
            }
            Type::Integer { bit_count, .. } => {
                (random.random::<u128>() >> (128 - bit_count).max(1)) as i128
            }
            Type::Float { bit_count } => {
                random.random_range(0..1 << if bit_count == 32 { 24 } else { 53 })
            }
            Type::String => random.random::<u16>().into(),
            Type::Option(_) => random.random_bool(0.8).into(),
            Type::Named(id) => random.random_range(0..self.definitions[id].variants.len()) as i128,
            _ if depth > 3 => 0,
            _ => random.random_range(0..3),
        })
    }

    /// `value` has been passed to [`Self::store_value`].
    pub fn format_tokens(&self, value: &Value, formatted: &Type) -> Vec<i128> {
        let (head, children) = match (value, formatted) {
            (Value::None, _) => return vec![0],
            (_, Type::Option(inner)) => (Some(1), vec![(value, (**inner).clone())]),
            (Value::Scalar(scalar), _) => return vec![*scalar],
            (Value::List(elements), _) => {
                let has_length = !matches!(formatted, Type::Tuple(_) | Type::Wrapper(_));
                let types = get_element_types(formatted, elements.len()).unwrap();
                (has_length.then_some(elements.len()), elements.iter().zip(types).collect())
            }
            (Value::Record(record), Type::Named(id)) => {
                let variants = &self.definitions[*id].variants;
                let index =
                    variants.iter().position(|variant| variant.id == record.variant).unwrap();
                let fields = variants[index].fields.iter();
                (
                    Some(index),
                    fields
                        .map(|field| (&record.fields[&field.id], field.field_type.clone()))
                        .collect(),
                )
            }
            _ => unreachable!("value={value:?} is not of type={formatted:?}"),
        };
        let tokens = children
            .into_iter()
            .flat_map(|(child, child_type)| self.format_tokens(child, &child_type));
        head.map(|head| head as i128).into_iter().chain(tokens).collect()
    }

    /// Whether reading `value` also rewrites it.
    pub fn needs_step(&self, value: &Value) -> bool {
        matches!((value, &self.value), (Value::Record(record), Type::Named(id)) if record.version < self.definitions[*id].compatible_since)
    }

    /// Turns `value` into what `reader` must see: applies the declared steps at every depth, and
    /// fills in defaults. Unknown fields stay.
    pub fn load_value(&self, value: &mut Value, reader: &Type) -> Result {
        match (value, reader) {
            (Value::Unspecified, _) | (Value::None, Type::Option(_)) => Ok(()),
            (value, Type::Option(inner)) => self.load_value(value, inner),
            (Value::Scalar(_), Type::Integer { .. } | Type::Float { .. } | Type::String) => Ok(()),
            (Value::List(elements), _) => {
                let types = get_element_types(reader, elements.len())?;
                elements
                    .iter_mut()
                    .zip(&types)
                    .try_for_each(|(element, reader)| self.load_value(element, reader))
            }
            (Value::Record(record), Type::Named(id)) => {
                self.load_record(record, &self.definitions[*id])
            }
            (value, _) => Err(format!("{value:?} is read as {}", self.format_type(reader))),
        }
    }

    fn load_record(&self, record: &mut Record, definition: &Definition) -> Result {
        let name = &definition.identifier;
        if record.step_version > definition.version {
            return Err(format!(
                "a value that was migrated to version={} is read as {name}",
                record.step_version
            ));
        }
        if let Some(previous) =
            definition.previous.filter(|_| record.version < definition.compatible_since)
        {
            self.load_record(record, &self.definitions[previous])?;
            self.apply_step(record, &self.definitions[previous], definition)?;
        }
        let variant = definition.variants.iter().find(|variant| variant.id == record.variant);
        for field in
            &variant.ok_or_else(|| format!("{name} lacks variant={}", record.variant))?.fields
        {
            if !record.fields.contains_key(&field.id) && !field.is_optional() {
                return Err(format!("a value lacks {name}.{}", field.name.identifier));
            }
            let value = record
                .fields
                .entry(field.id)
                .or_insert_with(|| self.parse_tokens(&field.field_type, &[]));
            self.load_value(value, &field.field_type)?;
        }
        Ok(())
    }

    fn apply_step(
        &self,
        record: &mut Record,
        previous: &Definition,
        definition: &Definition,
    ) -> Result {
        let mut fields = BTreeMap::new();
        for field in &definition.variants[0].fields {
            let old_field = previous.variants[0].find_field(field.id);
            let value =
                match (Conversion::select(old_field, field), record.fields.remove(&field.id)) {
                    (Conversion::Rescale, Some(Value::Scalar(old))) => {
                        Value::Scalar((old as u8 / 4 + 3).into())
                    }
                    (Conversion::Rescale | Conversion::Carry, Some(old)) => old,
                    (_, Some(old)) if old_field.is_none() && !old.is_empty() => {
                        return Err(format!(
                            "{} lacks the stored {}",
                            previous.identifier, field.name.identifier
                        ));
                    }
                    _ => self.parse_tokens(&field.field_type, &[]),
                };
            fields.insert(field.id, value);
        }
        // `version` stays until the record is stored, which marks the fields that it drops.
        *record = Record {
            version: record.version,
            ..self.create_record(definition, record.variant, fields)
        };
        record.step_version = definition.compatible_since;
        Ok(())
    }

    /// Compares the loaded `expected` with what the module read, and replaces what was unspecified.
    pub fn match_value(expected: &mut Value, observed: &Value) -> bool {
        match (expected, observed) {
            (expected @ Value::Unspecified, _) => {
                expected.clone_from(observed);
                true
            }
            (Value::List(expected), Value::List(observed)) => {
                expected.len() == observed.len()
                    && expected
                        .iter_mut()
                        .zip(observed)
                        .all(|(expected, observed)| Self::match_value(expected, observed))
            }
            (Value::Record(expected), Value::Record(observed)) => {
                expected.variant == observed.variant
                    && observed.fields.iter().all(|(id, observed)| {
                        expected
                            .fields
                            .get_mut(id)
                            .is_some_and(|expected| Self::match_value(expected, observed))
                    })
            }
            (expected, _) => expected == observed,
        }
    }

    /// Records that this version wrote the loaded `value`. Unknown fields are kept, unless the
    /// version of their type or of an enclosing one rises, which `is_drop_declared` passes down.
    pub fn store_value(&self, value: &mut Value, writer: &Type, is_drop_declared: bool) {
        match (value, strip_option(writer)) {
            (Value::List(elements), writer) => {
                let types = get_element_types(writer, elements.len()).unwrap();
                for (element, writer) in elements.iter_mut().zip(&types) {
                    self.store_value(element, writer, is_drop_declared);
                }
            }
            (Value::Record(record), Type::Named(id)) => {
                let definition = &self.definitions[*id];
                let is_drop_declared = is_drop_declared || record.version < definition.version;
                record.version = definition.version;
                let variant = definition.get_variant(record.variant);
                for (id, value) in &mut record.fields {
                    match variant.find_field(*id) {
                        Some(field) => self.store_value(value, &field.field_type, is_drop_declared),
                        None if is_drop_declared => *value = Value::Unspecified,
                        None => {}
                    }
                }
            }
            _ => {}
        }
    }

    /// Calls `visit` for the loaded `value`, and for its known parts at every depth.
    fn visit_parts(&self, value: &mut Value, visited: &Type, visit: &impl Fn(&mut Value, &Type)) {
        visit(value, strip_option(visited));
        match (value, strip_option(visited)) {
            (Value::List(elements), container) => {
                let types = get_element_types(container, elements.len()).unwrap();
                for (element, visited) in elements.iter_mut().zip(&types) {
                    self.visit_parts(element, visited, visit);
                }
            }
            (Value::Record(record), Type::Named(id)) => {
                for field in &self.definitions[*id].get_variant(record.variant).fields {
                    let part = record.fields.get_mut(&field.id).unwrap();
                    self.visit_parts(part, &field.field_type, visit);
                }
            }
            _ => {}
        }
    }

    /// Removes the unknown fields that `value` carries.
    pub fn drop_carried_fields(&self, value: &mut Value) {
        self.visit_parts(value, &self.value, &|part, part_type| {
            if let (Value::Record(record), Type::Named(id)) = (part, part_type)
                && self.is_carrier(&self.definitions[*id])
            {
                let variant = self.definitions[*id].get_variant(record.variant);
                record.fields.retain(|id, _| variant.find_field(*id).is_some());
            }
        });
    }

    /// Removes the fields of the loaded `value` that both this version and `next` declare as dropped.
    pub fn drop_discarded_fields(&self, value: &mut Value, next: &Schema) {
        self.visit_parts(value, &self.value, &|part, part_type| {
            if let (Value::Record(record), Type::Named(id)) = (part, part_type)
                && let Some(next) = next.definitions.get(*id)
                && record.version < self.definitions[*id].version.min(next.version)
            {
                let variant = self.definitions[*id].get_variant(record.variant);
                record.fields.retain(|id, _| variant.find_field(*id).is_some());
            }
        });
    }

    /// Removes the empty unknown fields that `value` does not carry. Fails if another is specified.
    pub fn drop_empty_located_fields(&self, value: &mut Value) -> Result {
        let error = RefCell::new(None);
        self.visit_parts(value, &self.value, &|part, part_type| {
            if let (Value::Record(record), Type::Named(id)) = (part, part_type)
                && !self.is_carrier(&self.definitions[*id])
            {
                let variant = self.definitions[*id].get_variant(record.variant);
                record.fields.retain(|id, field| {
                    let is_kept = variant.find_field(*id).is_some() || *field == Value::Unspecified;
                    if !is_kept && !field.is_empty() {
                        error.replace(Some(format!("field {id}={field:?} has no carrier")));
                    }
                    is_kept
                });
            }
        });
        error.into_inner().map_or(Ok(()), Err)
    }

    /// What `Tokens::rotate` does.
    pub fn rotate_value(&self, value: &mut Value) {
        self.visit_parts(value, &self.value, &|part, part_type| {
            if let (Value::List(elements), Type::Vec(_)) = (part, part_type) {
                let count = elements.len().min(1);
                elements.rotate_left(count);
            }
        });
    }

    /// Changes one part of the loaded `value`, in a way that leaves no doubt about which of its
    /// unknown fields remain.
    pub fn edit_value(&self, value: &mut Value, edited: &Type, random: &mut impl Rng) {
        match (&mut *value, strip_option(edited)) {
            (Value::Scalar(_) | Value::None, _) | (_, Type::Set(_)) => {
                *value = self.generate_value(edited, random)
            }
            _ if matches!(edited, Type::Option(_)) && random.random_bool(0.1) => {
                *value = Value::None
            }
            (Value::List(elements), edited @ (Type::Vec(_) | Type::Map(..)))
                if random.random_bool(0.4) =>
            {
                match (edited, elements.is_empty()) {
                    (_, true) => *value = self.generate_value(edited, random),
                    (Type::Vec(_), _) if random.random_bool(0.5) => elements.rotate_left(1),
                    _ => drop(elements.remove(0)),
                }
            }
            (Value::List(elements), edited) => {
                let types = get_element_types(edited, elements.len()).unwrap();
                match (elements.iter_mut().zip(&types).choose(random), edited) {
                    (Some((Value::List(pair), _)), Type::Map(_, edited)) => {
                        self.edit_value(&mut pair[1], edited, random)
                    }
                    (Some((element, edited)), _) => self.edit_value(element, edited, random),
                    (None, _) => {}
                }
            }
            (Value::Record(record), inner @ Type::Named(id)) => {
                if let Value::Record(other) = self.generate_value(inner, random)
                    && other.variant != record.variant
                    && random.random_bool(0.3)
                {
                    return *record = other;
                }
                let variant = self.definitions[*id].get_variant(record.variant);
                if let Some(field) = variant.fields.choose(random) {
                    self.edit_value(
                        record.fields.get_mut(&field.id).unwrap(),
                        &field.field_type,
                        random,
                    );
                }
            }
            (value, _) => unreachable!("value={value:?} is not of type={edited:?}"),
        }
    }
}
