//! Writes schemas as the Rust source of one module.

use super::schema::*;

const STORES: &str = include_str!("../sources/stores.rs");

fn join_parts(parts: impl IntoIterator<Item = String>, separator: &str) -> String {
    Vec::from_iter(parts).join(separator)
}

/// Each schema is a case with kinds of its own. A component creates the `Holder` of one case, so the
/// other cases have no live records and do not affect its upgrades.
pub fn format_module(schemas: &[&Schema]) -> String {
    if let [schema @ Schema { location: Location::RootField, .. }] = schemas {
        return format!("{STORES}{}component!(Holder0);", format_case(schema, 0));
    }
    let (mut cases, mut kinds, mut arms) = (String::new(), String::new(), String::new());
    for (index, schema) in schemas.iter().enumerate() {
        cases += &format_case(schema, index);
        kinds += &format!(", Holder{index}");
        if schema.location == Location::Object {
            kinds += &format!(", {}", schema.format_type(&schema.value));
        }
        arms += &format!("{index} => Holder{index}::default().export().into(),");
    }
    format!(
        "{STORES}{cases}
        #[data] #[derive(Default)] pub struct Root {{}}
        #[object] impl Root {{
            pub fn create_holder(&self, case_index: u64) -> AnyRef {{ match case_index {{ {arms} _ => panic!() }} }}
        }}
        component!(Root{kinds});"
    )
}

fn format_case(schema: &Schema, index: usize) -> String {
    let mut source = schema.format_declarations(index);
    for id in schema.get_used_definitions() {
        source += &schema.format_tokens_impl(&schema.definitions[id]);
    }
    let value = schema.format_type(&schema.value);
    let receive = "self.store.received.push(value.to_tokens());";
    let (body, handler) = match schema.location {
        Location::MapEntry => ("run_on_map(&mut self.store, operation)".into(), String::new()),
        Location::QueueElement => ("run_on_queue(&mut self.store, operation)".into(), String::new()),
        Location::SetElement => ("run_on_set(&mut self.store, operation)".into(), String::new()),
        Location::RootField => ("run_on_field(&mut self.store, operation)".into(), String::new()),
        Location::Object => {
            source += &format!("#[object] impl {value} {{}}\n");
            (format!("run_on_objects::<{value}>(&mut self.store, operation)"), String::new())
        }
        Location::HandlerContext => (
            "self.store.run(operation, |promise, value| promise.watch(Self::handlers().receive(value)))".into(),
            format!("#[handler] fn receive(&mut self, value: {value}, _outcome: Outcome<AnyValue>) {{ {receive} }}"),
        ),
        Location::HandlerOutcome => (
            format!("self.store.run(operation, |promise, _: {value}| promise.cast().watch(Self::handlers().receive()))"),
            format!("#[handler] fn receive(&mut self, value: Outcome<{value}>) {{ let value = value.unwrap(); {receive} }}"),
        ),
    };
    source
        + &format!(
            "#[object] impl Holder{index} {{
            pub fn run_operation(&mut self, operation: Operation) -> Result<Rows, Rows> {{ {body} }}
            {handler}
        }}\n"
        )
}

impl Name {
    fn format_attribute(&self) -> String {
        self.attribute.iter().map(|(key, text)| format!("#[serde({key} = {text:?})] ")).collect()
    }
}

impl Variant {
    fn format_member(&self, field: &Field) -> String {
        if self.is_positional { field.id.to_string() } else { field.name.identifier.clone() }
    }

    /// `{ member: expression, ... }`
    fn format_initializers(
        &self,
        is_carrier: bool,
        format_expression: impl Fn(&Field) -> String,
    ) -> String {
        let parts = self
            .fields
            .iter()
            .map(|field| format!("{}: {}", self.format_member(field), format_expression(field)));
        let carrier = is_carrier.then(|| "unknown: Default::default()".into());
        format!("{{ {} }}", join_parts(parts.chain(carrier), ", "))
    }
}

impl Schema {
    /// The stored types and their migration steps, which is what a failure's report needs.
    pub fn format_declarations(&self, case_index: usize) -> String {
        let definitions = self.get_used_definitions().into_iter().map(|id| &self.definitions[id]);
        let source: String = definitions
            .map(|definition| self.format_definition(definition) + &self.format_step(definition))
            .collect();
        let (key, value) = (self.format_type(&self.key), self.format_type(&self.value));
        let prefix = if self.is_transient { "Transient" } else { "" };
        let store = match self.location {
            Location::MapEntry => format!("{prefix}Map<{key}, {value}>"),
            Location::QueueElement => format!("Queue<{value}>"),
            Location::SetElement => format!("{prefix}Set<{key}>"),
            Location::RootField => format!("Option<{value}>"),
            Location::Object => "Map<u8, AnyRef>".into(),
            Location::HandlerContext | Location::HandlerOutcome => "Watchers".into(),
        };
        let options = format_versions(self.holder_version, 1);
        format!(
            "{source}#[data({options})] #[derive(Default)] pub struct Holder{case_index} {{ store: {store} }}\n"
        )
    }

    pub fn format_type(&self, formatted: &Type) -> String {
        let parameters = join_parts(
            formatted.get_parameters().into_iter().map(|inner| self.format_type(inner)),
            ", ",
        );
        match formatted {
            Type::Integer { is_signed, bit_count } => {
                format!("{}{bit_count}", if *is_signed { 'i' } else { 'u' })
            }
            Type::Float { bit_count } => format!("f{bit_count}"),
            Type::String => "String".into(),
            Type::Option(_) => format!("Option<{parameters}>"),
            Type::Vec(_) => format!("Vec<{parameters}>"),
            Type::Set(_) => format!("BTreeSet<{parameters}>"),
            Type::Map(..) => format!("BTreeMap<{parameters}>"),
            Type::Tuple(_) => format!("({parameters})"),
            Type::Wrapper(_) => format!("Wrapper<{parameters}>"),
            Type::Named(id) => self.definitions[*id].identifier.clone(),
        }
    }

    fn format_definition(&self, definition: &Definition) -> String {
        let Definition { identifier, variants, .. } = definition;
        let mut options = format_versions(definition.version, definition.compatible_since);
        options.extend(
            definition
                .previous
                .map(|id| format!("previous = {},", self.definitions[id].identifier)),
        );
        options.extend(definition.is_key.then_some("key"));
        let attributes: String = definition
            .attributes
            .iter()
            .map(|attribute| format!("#[serde({attribute})] "))
            .collect();
        let item = if definition.is_enum {
            let variants = variants.iter().map(|variant| {
                variant.name.format_attribute()
                    + &variant.name.identifier
                    + &self.format_fields(variant, false)
            });
            format!("enum {identifier} {{ {} }}", join_parts(variants, ", "))
        } else {
            let terminator = if variants[0].is_positional { ";" } else { "" };
            format!(
                "struct {identifier}{}{terminator}",
                self.format_fields(&variants[0], self.is_carrier(definition))
            )
        };
        format!("#[data({options})] {attributes}pub {item}\n")
    }

    fn format_fields(&self, variant: &Variant, is_carrier: bool) -> String {
        let fields = variant.fields.iter().map(|field| {
            let field_type = self.format_type(&field.field_type);
            if variant.is_positional {
                return field_type;
            }
            let mut attributes = field.name.format_attribute();
            attributes.extend(field.has_default.then_some("#[serde(default)] "));
            let predicate = if let Type::Vec(_) = field.field_type {
                "Vec::is_empty"
            } else {
                "Option::is_none"
            };
            attributes.extend(
                field
                    .skips_empty
                    .then(|| format!("#[serde(skip_serializing_if = {predicate:?})] ")),
            );
            format!("{attributes}{}: {field_type}", field.name.identifier)
        });
        let carrier = is_carrier.then(|| "unknown: UnknownFields".into());
        match join_parts(fields.chain(carrier), ", ") {
            fields if fields.is_empty() => fields,
            fields if variant.is_positional => format!("({fields})"),
            fields => format!(" {{ {fields} }}"),
        }
    }

    fn format_step(&self, definition: &Definition) -> String {
        let Some(previous) = definition.previous.map(|id| &self.definitions[id]) else {
            return String::new();
        };
        let initializers =
            definition.variants[0].format_initializers(self.is_carrier(definition), |field| {
                let old_field = previous.variants[0].find_field(field.id);
                let member = old_field
                    .map(|field| previous.variants[0].format_member(field))
                    .unwrap_or_default();
                match Conversion::select(old_field, field) {
                    Conversion::Rescale => format!("(old.{member} as u8 / 4 + 3) as _"),
                    Conversion::Carry => format!("old.{member}"),
                    Conversion::Reset => "Tokens::from_tokens(&[])".into(),
                }
            });
        let (old, new) = (&previous.identifier, &definition.identifier);
        format!(
            "impl From<{old}> for {new} {{ fn from(old: {old}) -> Self {{ Self {initializers} }} }}\n"
        )
    }

    /// A value's tokens are its variant's index and then its fields.
    fn format_tokens_impl(&self, definition: &Definition) -> String {
        let [mut read_arms, mut write_arms, mut rotate_arms] = [const { String::new() }; 3];
        for (index, variant) in definition.variants.iter().enumerate() {
            let path = if definition.is_enum {
                format!("Self::{}", variant.name.identifier)
            } else {
                "Self".into()
            };
            read_arms += &format!(
                "{index} => {path} {},",
                variant.format_initializers(self.is_carrier(definition), |_| "Tokens::read(input)"
                    .into())
            );
            let pattern = variant.format_initializers(false, |field| format!("value{}", field.id));
            let pattern =
                pattern.replace(" }", if variant.fields.is_empty() { " }" } else { ", .. }" });
            let writes: String = variant
                .fields
                .iter()
                .map(|field| format!("value{}.write(output);", field.id))
                .collect();
            write_arms += &format!("{path} {pattern} => {{ output.push({index}); {writes} }}");
            rotate_arms += &format!(
                "{path} {pattern} => {{ {} }}",
                writes.replace("write(output)", "rotate()")
            );
        }
        format!(
            "impl Tokens for {} {{
                fn read(input: &mut Input) -> Self {{ match u8::read(input) {{ {read_arms} _ => panic!() }} }}
                fn write(&self, output: &mut Vec<i128>) {{ match self {{ {write_arms} }} }}
                fn rotate(&mut self) {{ match self {{ {rotate_arms} }} }}
            }}\n",
            definition.identifier,
        )
    }
}

fn format_versions(version: u32, compatible_since: u32) -> String {
    match version {
        1 => String::new(),
        _ if compatible_since == version => format!("version = {version},"),
        _ => format!("version = {version}, compatible_since = {compatible_since},"),
    }
}
