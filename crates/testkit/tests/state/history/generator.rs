//! Generates a schema, and mutates it into a history.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::schema::*;

/// What the documentation promises about a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Safety {
    /// The upgrade and its rollback are accepted.
    Reversible,
    /// The upgrade is accepted.
    Forward,
    /// The upgrade is accepted after `migrate`.
    Migrated,
    /// Either may be refused.
    Unknown,
}

pub struct Version {
    pub schema: Schema,
    /// These two describe the change from the preceding version.
    pub mutations: Vec<Mutation>,
    pub safety: Safety,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mutation {
    AddOptionalField,
    ReorderMembers,
    RenameType,
    RenameKeepingWireName,
    AddVariant,
    WidenInteger,
    WrapInOption,
    RenameWithAlias,
    AddStep,
    RaiseCompatibleVersion,
    AddRequiredField,
    RemoveMember,
    RestoreField,
    Rename,
    Retype,
    ToggleFieldAttribute,
    ToggleTypeAttribute,
    RaiseVersion,
    ReuseVersion,
    DropStep,
    RetypeKey,
    ToggleDurability,
    RaiseHolderVersion,
    DropAlias,
    ReuseAlias,
    WrapDefaultInOption,
    DiscardField,
}
use Mutation::*;

const ADDITIVE_MUTATIONS: [Mutation; 6] = [
    AddOptionalField,
    AddOptionalField,
    AddOptionalField,
    ReorderMembers,
    RenameType,
    RenameKeepingWireName,
];
const FORWARD_MUTATIONS: [Mutation; 7] = [
    AddVariant,
    WidenInteger,
    WrapInOption,
    RenameWithAlias,
    AddStep,
    AddStep,
    RaiseCompatibleVersion,
];
const HAZARDOUS_MUTATIONS: [Mutation; 17] = [
    AddRequiredField,
    RemoveMember,
    RemoveMember,
    RestoreField,
    RestoreField,
    Rename,
    Rename,
    Retype,
    Retype,
    ToggleFieldAttribute,
    ToggleTypeAttribute,
    RaiseVersion,
    ReuseVersion,
    DropStep,
    RetypeKey,
    ToggleDurability,
    RaiseHolderVersion,
];

/// Each version has one mutation of each sequence, so that the later ones meet idle records.
const IDLE_RECORD_SEQUENCES: [[Mutation; 4]; 6] = [
    [RenameWithAlias, DropAlias, RenameWithAlias, ReuseAlias],
    [AddOptionalField, RenameWithAlias, DropAlias, AddStep],
    [RenameWithAlias, AddOptionalField, ReuseAlias, DropAlias],
    [AddOptionalField, AddOptionalField, WrapDefaultInOption, WrapDefaultInOption],
    [DiscardField, RestoreField, DiscardField, RestoreField],
    [RaiseCompatibleVersion, RemoveMember, RenameWithAlias, DropAlias],
];

/// What the histories of a test have in common.
#[derive(Clone, Copy, Default)]
pub struct HistoryOptions {
    pub has_carriers: bool,
    /// Whether the mutations are one of [`IDLE_RECORD_SEQUENCES`]. No check could follow a reused
    /// name across a version that never ran, so a walk then skips no version.
    pub targets_idle_records: bool,
    /// The number of versions, from the first, that the SDK of release 0.1 builds.
    pub released_count: usize,
}

pub struct Generator {
    random: ChaCha8Rng,
    /// Makes type names unique within a module.
    case_index: usize,
    last_id: MemberId,
    /// Each with its definition and variant.
    removed_fields: Vec<(DefinitionId, MemberId, Field)>,
}

impl Generator {
    pub fn generate_history(
        seed: u64,
        case_index: usize,
        locations: &[Location],
        HistoryOptions { has_carriers, targets_idle_records, .. }: HistoryOptions,
        version_count: usize,
    ) -> Vec<Version> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(case_index as u64);
        let mut generator = Self { random, case_index, last_id: 0, removed_fields: Vec::new() };
        let schema = std::iter::repeat_with(|| generator.generate_schema(locations, has_carriers))
            .find(Schema::is_valid)
            .unwrap();
        // Some histories have only changes that must be accepted.
        let groups: [&[Mutation]; 3] =
            [&ADDITIVE_MUTATIONS, &FORWARD_MUTATIONS, &HAZARDOUS_MUTATIONS];
        let candidates = groups[..*[1, 2, 3, 3, 3].choose(&mut generator.random).unwrap()].concat();
        let mut history =
            vec![Version { schema, mutations: Vec::new(), safety: Safety::Reversible }];
        while history.len() < version_count {
            let schema = &history.last().unwrap().schema;
            let sequence = IDLE_RECORD_SEQUENCES[case_index % IDLE_RECORD_SEQUENCES.len()];
            let (candidates, mutation_count) = match targets_idle_records {
                true => (&sequence[history.len() - 1..][..1], 1),
                false => (&candidates[..], generator.random.random_range(1..=2)),
            };
            history.push(generator.generate_version(schema, candidates, mutation_count));
        }
        history
    }

    fn generate_version(
        &mut self,
        schema: &Schema,
        candidates: &[Mutation],
        mutation_count: usize,
    ) -> Version {
        let mut version =
            Version { schema: schema.clone(), mutations: Vec::new(), safety: Safety::Reversible };
        for _ in 0..100 {
            let (mutation, mut mutated) =
                (*candidates.choose(&mut self.random).unwrap(), version.schema.clone());
            if let Some(safety) = self.apply_mutation(mutation, &mut mutated)
                && mutated != version.schema
                && mutated.is_valid()
            {
                version.mutations.push(mutation);
                (version.schema, version.safety) = (mutated, version.safety.max(safety));
            }
            if version.mutations.len() == mutation_count {
                break;
            }
        }
        version
    }

    fn generate_schema(&mut self, locations: &[Location], has_carriers: bool) -> Schema {
        use Location::*;
        let location = *locations.choose(&mut self.random).unwrap();
        let is_collection = matches!(location, MapEntry | SetElement);
        let mut schema = Schema {
            location,
            is_transient: is_collection && self.random.random_bool(0.1),
            has_carriers,
            holder_version: 1,
            key: if location == RootField { Type::Tuple(Vec::new()) } else { U8 },
            value: Type::Tuple(Vec::new()),
            definitions: Vec::new(),
        };
        if location == SetElement || is_collection && self.random.random_bool(0.3) {
            schema.key = self.generate_key(&mut schema);
        }
        if location != SetElement {
            let is_enum = location != Object && self.random.random_bool(0.15);
            schema.value = self.generate_definition(&mut schema, is_enum, 2);
        }
        schema
    }

    fn generate_key(&mut self, schema: &mut Schema) -> Type {
        let is_enum = match self.random.random_range(0..6) {
            0 => return self.generate_ordered_scalar(),
            1 => {
                return Type::Tuple(vec![
                    self.generate_ordered_scalar(),
                    self.generate_key(schema),
                ]);
            }
            index => index < 4,
        };
        let field_type = self.generate_ordered_scalar();
        let field_types = if is_enum { Vec::new() } else { vec![field_type; 2] };
        let variants = (0..if is_enum { 3 } else { 1 })
            .map(|_| self.create_variant(field_types.clone(), false));
        let variants = variants.collect();
        self.add_definition(schema, variants, is_enum, true)
    }

    fn generate_ordered_scalar(&mut self) -> Type {
        match *[0, 8, 16, 32, 32, 64, 64, 128].choose(&mut self.random).unwrap() {
            0 => Type::String,
            bit_count => Type::Integer { is_signed: self.random.random_bool(0.3), bit_count },
        }
    }

    fn generate_type(&mut self, schema: &mut Schema, depth: u32) -> Type {
        let choice = self.random.random_range(0..if depth == 0 { 8 } else { 22 });
        let mut generate_inner = |generator: &mut Self| {
            Box::new(match generator.random.random_bool(0.5) {
                true => generator.generate_definition(schema, false, depth - 1),
                false => generator.generate_type(schema, depth - 1),
            })
        };
        match choice {
            0..6 => self.generate_ordered_scalar(),
            6 => Type::Float { bit_count: *[32, 64].choose(&mut self.random).unwrap() },
            7 => Type::Option(self.generate_ordered_scalar().into()),
            8 | 9 => Type::Option(generate_inner(self)),
            10 | 11 => Type::Vec(generate_inner(self)),
            12 => Type::Set(U8.into()),
            13 => Type::Map(
                [U8, Type::String].choose(&mut self.random).unwrap().clone().into(),
                generate_inner(self),
            ),
            14 => Type::Tuple(vec![self.generate_ordered_scalar(), *generate_inner(self)]),
            15 => Type::Wrapper(generate_inner(self)),
            // A second use of a type, or a recursive one.
            16 => match (0..schema.definitions.len()).choose(&mut self.random) {
                Some(id)
                    if schema.definitions[id].previous.is_none()
                        && !schema.definitions[id].is_key =>
                {
                    Type::Vec(Type::Named(id).into())
                }
                _ => U8,
            },
            _ => self.generate_definition(schema, choice < 19, depth - 1),
        }
    }

    fn generate_definition(&mut self, schema: &mut Schema, is_enum: bool, depth: u32) -> Type {
        let variants =
            (0..if is_enum { 2 } else { 1 }).map(|_| self.generate_variant(schema, is_enum, depth));
        let variants = variants.collect();
        let generated = self.add_definition(schema, variants, is_enum, false);
        if is_enum && self.random.random_bool(0.4) {
            let attribute =
                *[TAG_ATTRIBUTE, ADJACENT_TAG_ATTRIBUTE].choose(&mut self.random).unwrap();
            schema.definitions.last_mut().unwrap().attributes.insert(attribute);
        }
        generated
    }

    fn generate_variant(&mut self, schema: &mut Schema, is_enum: bool, depth: u32) -> Variant {
        let field_count = self.random.random_range(0..3) + u32::from(!is_enum);
        let field_types = (0..field_count).map(|_| self.generate_type(schema, depth)).collect();
        let is_positional = field_count > 0 && self.random.random_bool(0.15);
        self.create_variant(field_types, is_positional)
    }

    fn add_definition(
        &mut self,
        schema: &mut Schema,
        variants: Vec<Variant>,
        is_enum: bool,
        is_key: bool,
    ) -> Type {
        schema.definitions.push(Definition {
            identifier: self.create_type_name(),
            is_enum,
            is_key,
            variants,
            attributes: Default::default(),
            version: 1,
            compatible_since: 1,
            previous: None,
        });
        Type::Named(schema.definitions.len() - 1)
    }

    fn create_variant(&mut self, field_types: Vec<Type>, is_positional: bool) -> Variant {
        let fields = field_types.into_iter().zip(0..).map(|(field_type, index)| {
            let is_renamable = self.random.random_bool(0.5);
            let field = self.create_field(field_type, is_renamable);
            Field { id: if is_positional { index } else { field.id }, ..field }
        });
        let (fields, name) = (fields.collect(), self.create_name("Variant"));
        Variant { id: self.last_id, name, fields, is_positional }
    }

    /// A field is either renamable, and then its name has an underscore, or else can be added and
    /// removed. No check could tell a field that returns under another name from a new field.
    fn create_field(&mut self, field_type: Type, is_renamable: bool) -> Field {
        let name = self.create_name(if is_renamable { "field_" } else { "field" });
        Field { id: self.last_id, name, field_type, has_default: false, skips_empty: false }
    }

    fn create_name(&mut self, prefix: &str) -> Name {
        self.last_id += 1;
        Name { identifier: format!("{prefix}{}", self.last_id), attribute: None }
    }

    fn create_type_name(&mut self) -> String {
        self.create_name(&format!("Case{}Type", self.case_index)).identifier
    }

    /// Returns `None` if `mutation` does not apply to the randomly selected type.
    fn apply_mutation(&mut self, mutation: Mutation, schema: &mut Schema) -> Option<Safety> {
        let is_collection = matches!(schema.location, Location::MapEntry | Location::SetElement);
        match mutation {
            ToggleDurability if is_collection => schema.is_transient ^= true,
            RetypeKey if is_collection => {
                *self.select_type(&mut schema.key) = self.generate_ordered_scalar()
            }
            RaiseHolderVersion => schema.holder_version += 1,
            ToggleDurability | RetypeKey => return None,
            _ => return self.mutate_definition(mutation, schema),
        }
        // An author whose change is refused tries this.
        schema.holder_version += u32::from(self.random.random_bool(0.5));
        Some(Safety::Unknown)
    }

    fn mutate_definition(&mut self, mutation: Mutation, schema: &mut Schema) -> Option<Safety> {
        let outermost = if let Type::Named(id) = schema.value { Some(id) } else { None };
        let id = match outermost {
            Some(id) if self.random.random_bool(0.3) => id,
            _ => schema.get_used_definitions().into_iter().choose(&mut self.random)?,
        };
        let is_previous = schema.definitions.iter().any(|other| other.previous == Some(id));
        let is_record = outermost == Some(id)
            && matches!(
                schema.location,
                Location::MapEntry | Location::QueueElement | Location::Object
            );
        let is_in_sequence = schema.is_in_sequence(id);
        let can_lose_fields = !schema.is_carrier(&schema.definitions[id])
            && schema.location != Location::HandlerOutcome;
        let new_type = self.generate_type(schema, 1);
        let mut definition = schema.definitions[id].clone();
        let is_key = definition.is_key;
        let safety = match mutation {
            RenameType if outermost != Some(id) => {
                definition.identifier = self.create_type_name();
                Safety::Reversible
            }
            AddStep if !definition.is_enum && !is_key && !is_previous => {
                let previous =
                    Definition { identifier: self.create_type_name(), ..definition.clone() };
                definition.previous = Some(schema.definitions.len());
                schema.definitions.push(previous);
                definition.version += 1;
                definition.compatible_since = definition.version;
                if let Some(field) = definition.variants[0].fields.choose_mut(&mut self.random)
                    && self.random.random_bool(0.3)
                {
                    field.field_type = new_type;
                }
                if is_record && !is_in_sequence { Safety::Forward } else { Safety::Unknown }
            }
            RaiseCompatibleVersion if !is_key => {
                definition.version += 1;
                Safety::Forward
            }
            RaiseVersion if !is_key => {
                definition.version += 1;
                (definition.compatible_since, definition.previous) = (definition.version, None);
                Safety::Unknown
            }
            ReuseVersion if definition.version > 1 => {
                definition.version -= 1;
                if definition.compatible_since > definition.version {
                    (definition.compatible_since, definition.previous) = (1, None);
                }
                Safety::Unknown
            }
            DropStep => definition.previous.take().map(|_| Safety::Unknown)?,
            ToggleTypeAttribute => {
                let attributes = [
                    TAG_ATTRIBUTE,
                    ADJACENT_TAG_ATTRIBUTE,
                    r#"rename_all = "camelCase""#,
                    "deny_unknown_fields",
                ];
                let attribute = *attributes.choose(&mut self.random)?;
                if !definition.attributes.insert(attribute) {
                    definition.attributes.remove(attribute);
                }
                Safety::Unknown
            }
            DiscardField if !is_key => {
                definition.version += 1;
                let variant = definition.variants.choose_mut(&mut self.random)?;
                self.mutate_fields(RemoveMember, id, variant, new_type)?
            }
            AddVariant if definition.is_enum => {
                let variant = match is_key {
                    true => self.create_variant(Vec::new(), false),
                    false => self.create_variant(vec![new_type], false),
                };
                definition.variants.push(variant);
                Safety::Forward
            }
            _ if definition.is_enum && (is_key || self.random.random_bool(0.4)) => {
                self.mutate_variants(mutation, &mut definition)?
            }
            _ => {
                let is_closed = definition.attributes.contains("deny_unknown_fields");
                let variant = definition.variants.choose_mut(&mut self.random)?;
                match self.mutate_fields(mutation, id, variant, new_type)? {
                    Safety::Reversible
                        if mutation == AddOptionalField && (can_lose_fields || is_closed) =>
                    {
                        Safety::Forward
                    }
                    safety => safety,
                }
            }
        };
        let has_renaming_rule =
            definition.attributes.iter().any(|attribute| attribute.starts_with("rename_all"));
        schema.definitions[id] = definition;
        if is_key && !matches!(mutation, AddVariant | RenameType) {
            schema.holder_version += u32::from(self.random.random_bool(0.5));
            return Some(Safety::Unknown);
        }
        let changes_wire_name =
            has_renaming_rule && matches!(mutation, RenameKeepingWireName | RenameWithAlias);
        if safety == Safety::Unknown
            && let Some(id) = outermost
            && self.random.random_bool(0.3)
        {
            schema.definitions[id].version += 1;
        }
        Some(if changes_wire_name { Safety::Unknown } else { safety })
    }

    fn mutate_variants(
        &mut self,
        mutation: Mutation,
        definition: &mut Definition,
    ) -> Option<Safety> {
        let index = self.random.random_range(0..definition.variants.len());
        match mutation {
            // The first variant stays first, since zero tokens must yield the same value.
            ReorderMembers => definition.variants[1..].shuffle(&mut self.random),
            ReuseAlias if !definition.is_key => {
                let name = take_alias(&mut definition.variants[index].name)?;
                definition
                    .variants
                    .push(Variant { name, ..self.create_variant(Vec::new(), false) });
                return Some(Safety::Unknown);
            }
            RemoveMember if index > 0 => {
                return Some(definition.variants.remove(index)).map(|_| Safety::Unknown);
            }
            _ => {
                return self.rename_member(
                    mutation,
                    &mut definition.variants[index].name,
                    "Variant",
                );
            }
        }
        Some(Safety::Reversible)
    }

    fn mutate_fields(
        &mut self,
        mutation: Mutation,
        id: DefinitionId,
        variant: &mut Variant,
        new_type: Type,
    ) -> Option<Safety> {
        let is_named = !variant.is_positional && !variant.fields.is_empty();
        match mutation {
            AddOptionalField if is_named => {
                let has_default = new_type.implements_default() && self.random.random_bool(0.5);
                let field_type = if has_default { new_type } else { Type::Option(new_type.into()) };
                let field = Field { has_default, ..self.create_field(field_type, false) };
                variant.fields.insert(self.random.random_range(0..=variant.fields.len()), field);
                return Some(Safety::Reversible);
            }
            ReorderMembers if is_named => {
                variant.fields.shuffle(&mut self.random);
                return Some(Safety::Reversible);
            }
            AddRequiredField | AddOptionalField => {
                let field = self.create_field(new_type, false);
                let id =
                    if variant.is_positional { variant.fields.len() as MemberId } else { field.id };
                variant.fields.push(Field { id, ..field });
                return (mutation == AddRequiredField).then_some(Safety::Unknown);
            }
            RestoreField if !variant.is_positional => {
                let candidates =
                    self.removed_fields.iter().filter(|(definition, variant_id, field)| {
                        (*definition, *variant_id) == (id, variant.id)
                            && variant.find_field(field.id).is_none()
                    });
                let mut field = candidates.choose(&mut self.random)?.2.clone();
                if self.random.random_bool(0.5) {
                    field.field_type = Type::Option(self.generate_ordered_scalar().into());
                }
                variant.fields.push(field);
                return Some(Safety::Unknown);
            }
            _ => {}
        }
        let index = (0..variant.fields.len()).choose(&mut self.random)?;
        let field = &mut variant.fields[index];
        let is_renamable = field.name.identifier.contains('_');
        match mutation {
            RemoveMember if variant.is_positional => drop(variant.fields.pop()),
            RemoveMember if !is_renamable => {
                self.removed_fields.push((id, variant.id, variant.fields.remove(index)))
            }
            Retype => *self.select_type(&mut field.field_type) = new_type,
            ToggleFieldAttribute if self.random.random_bool(0.5) => field.has_default ^= true,
            ToggleFieldAttribute => field.skips_empty ^= true,
            WidenInteger => {
                let Type::Integer { bit_count: bit_count @ ..128, .. } =
                    self.select_type(&mut field.field_type)
                else {
                    return None;
                };
                *bit_count *= 2;
                return Some(Safety::Forward);
            }
            ReuseAlias if is_named => {
                let name = take_alias(&mut field.name)?;
                let field_type = Type::Option(field.field_type.clone().into());
                variant.fields.push(Field { name, ..self.create_field(field_type, true) });
            }
            WrapDefaultInOption if field.has_default => {
                field.field_type = Type::Option(field.field_type.clone().into());
                return Some(Safety::Migrated);
            }
            WrapInOption if !field.has_default => {
                field.field_type = Type::Option(field.field_type.clone().into());
                return Some(Safety::Forward);
            }
            _ if is_named && is_renamable => {
                return self.rename_member(mutation, &mut field.name, "field_");
            }
            _ => return None,
        }
        Some(Safety::Unknown)
    }

    fn rename_member(
        &mut self,
        mutation: Mutation,
        name: &mut Name,
        prefix: &str,
    ) -> Option<Safety> {
        let (attribute, safety) = match (mutation, &name.attribute) {
            (DropAlias, _) => return take_alias(name).map(|_| Safety::Migrated),
            (Rename, _) => (None, Safety::Unknown),
            (RenameKeepingWireName, None) => (Some("rename"), Safety::Reversible),
            (RenameWithAlias, None) => (Some("alias"), Safety::Forward),
            _ => return None,
        };
        let attribute = attribute.map(|attribute| (attribute, name.identifier.clone()));
        *name = Name { attribute, ..self.create_name(prefix) };
        Some(safety)
    }

    /// `outer` or one of its parameters, at any depth.
    fn select_type<'a>(&mut self, outer: &'a mut Type) -> &'a mut Type {
        match (0..outer.get_parameters().len()).choose(&mut self.random) {
            Some(index) if self.random.random_bool(0.7) => {
                self.select_type(outer.get_parameters_mut().swap_remove(index))
            }
            _ => outer,
        }
    }
}

/// Removes the alias of `name`, and returns it as a name.
fn take_alias(name: &mut Name) -> Option<Name> {
    let (_, identifier) = name.attribute.take_if(|(key, _)| *key == "alias")?;
    Some(Name { identifier, attribute: None })
}
