//! Builds the graph of types by which the kernel checks upgrades.

use std::any::TypeId;

use serde_bytes::ByteBuf;
use vatwork_abi::layout::{
    CollectionType, EnumType, Field, FieldDefault, Layouts, MemberKind, NamedType, StructType,
    Tagging, Type, TypeIndex, UnknownFieldHandling, Variant, apply_rename_rule,
};

pub type DescribeLayout = fn(&mut LayoutCollector) -> TypeIndex;

/// Describes what serde writes for a type.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be sent or stored without #[data]",
    note = "upgrades could not check a hand-written implementation of Data"
)]
pub trait Layout: 'static {
    fn describe_layout(collector: &mut LayoutCollector) -> TypeIndex;
}

/// Describes what `Key::write_key` writes.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot be a collection key without #[data(key)]",
    note = "upgrades could not check a hand-written implementation of Key"
)]
pub trait KeyLayout {
    fn describe_key(collector: &mut LayoutCollector) -> TypeIndex;
}

/// A key whose layout is a `Scalar`.
pub trait ScalarKey: Layout {}

#[diagnostic::do_not_recommend]
impl<T: ScalarKey> KeyLayout for T {
    fn describe_key(collector: &mut LayoutCollector) -> TypeIndex {
        T::describe_layout(collector)
    }
}

/// Describes what `serde_bytes` writes for a type.
#[diagnostic::on_unimplemented(message = "#[data] does not support serde_bytes for `{Self}`")]
pub trait Bytes {
    fn to_byte_buffer(&self) -> Option<ByteBuf>;

    fn describe_bytes(collector: &mut LayoutCollector) -> TypeIndex {
        ByteBuf::describe_layout(collector)
    }
}

impl Bytes for Vec<u8> {
    fn to_byte_buffer(&self) -> Option<ByteBuf> {
        Some(self.clone().into())
    }
}

impl Bytes for ByteBuf {
    fn to_byte_buffer(&self) -> Option<ByteBuf> {
        Some(self.clone())
    }
}

impl<const LENGTH: usize> Bytes for [u8; LENGTH] {
    fn to_byte_buffer(&self) -> Option<ByteBuf> {
        Some(self.to_vec().into())
    }

    fn describe_bytes(collector: &mut LayoutCollector) -> TypeIndex {
        collector.add_scalar(&format!("ByteArray<{LENGTH}>"))
    }
}

impl<T: Bytes> Bytes for Option<T> {
    fn to_byte_buffer(&self) -> Option<ByteBuf> {
        self.as_ref()?.to_byte_buffer()
    }

    fn describe_bytes(collector: &mut LayoutCollector) -> TypeIndex {
        collector.add_wrapper(Type::Optional, T::describe_bytes)
    }
}

/// What `#[data]` knows about a type.
pub struct NamedShape<'a> {
    pub name: &'a str,
    pub version: u32,
    pub compatible_since: u32,
    pub previous: Option<DescribeLayout>,
    pub shape: Shape<'a>,
}

pub enum Shape<'a> {
    Unit,
    Newtype(DescribeLayout),
    Tuple(&'a [DescribeLayout]),
    Struct {
        fields: &'a [FieldShape<'a>],
        unknown_fields: UnknownFieldHandling,
    },
    Enum {
        tag: Option<&'a str>,
        content: Option<&'a str>,
        variants: &'a [(MemberName<'a>, Shape<'a>)],
    },
}

pub struct FieldShape<'a> {
    pub name: MemberName<'a>,
    pub value: DescribeLayout,
    pub default: FieldDefault,
    pub default_source: Option<DefaultSource>,
    pub is_omitted_if_empty: bool,
}

/// The author's code that computes a field's default.
#[derive(Clone, Copy)]
pub struct DefaultSource {
    /// Whether it builds the whole struct.
    pub is_of_container: bool,
    pub encode: fn() -> vatwork_abi::Value,
}

/// Each with its struct and the index of its field.
pub(crate) type DefaultSources = Vec<(TypeIndex, usize, DefaultSource)>;

pub fn encode_default(value: &impl serde::Serialize) -> vatwork_abi::Value {
    vatwork_abi::codec::encode_value(value).unwrap_or_else(|_| panic!("cannot encode a default"))
}

pub struct MemberName<'a> {
    pub name: &'a str,
    /// The `rename_all` rule that applies to `name`.
    pub rule: Option<&'a str>,
    pub aliases: &'a [&'a str],
}

impl MemberName<'_> {
    /// The encoded name and the aliases.
    fn resolve_names(&self, kind: MemberKind) -> (String, Vec<String>) {
        let name = self.rule.and_then(|rule| apply_rename_rule(rule, kind, self.name));
        let aliases = self.aliases.iter().map(|&alias| alias.into()).collect();
        (name.unwrap_or_else(|| self.name.into()), aliases)
    }
}

/// The state of a traversal of [`Layout`] types. Each `#[data]` type is described once.
#[derive(Default)]
pub struct LayoutCollector {
    layouts: Layouts,
    named_types: Vec<(TypeId, TypeIndex)>,
    /// Each collection's handle, with its value type.
    handles: Vec<(TypeIndex, DescribeLayout)>,
    /// Whether the layout of an entry schema omits the type of a promise or a resolver, or the defaults
    /// of another type that shares its name.
    has_incomplete_entry: bool,
    default_sources: DefaultSources,
}

impl LayoutCollector {
    #[inline(never)]
    pub fn add_type(&mut self, added: Type) -> TypeIndex {
        self.layouts.add_type(added)
    }

    #[inline(never)]
    pub fn add_scalar(&mut self, name: &str) -> TypeIndex {
        self.add_type(Type::Scalar(name.into()))
    }

    #[inline(never)]
    pub fn add_wrapper(&mut self, wrap: fn(TypeIndex) -> Type, part: DescribeLayout) -> TypeIndex {
        let part = part(self);
        self.add_type(wrap(part))
    }

    #[inline(never)]
    pub fn describe_value_type(&mut self, rust_type: TypeId, named: &NamedShape) -> TypeIndex {
        if let Some((_, index)) = self.named_types.iter().find(|(known, _)| *known == rust_type) {
            return *index;
        }
        // A recursive occurrence needs the index before the type is complete.
        let index = self.add_scalar(Type::UNIT);
        self.named_types.push((rust_type, index));
        *self.layouts.get_type_mut(index) = self.build_named_type(named);
        index
    }

    /// A key cannot contain itself.
    #[inline(never)]
    pub fn describe_key_type(&mut self, named: &NamedShape) -> TypeIndex {
        let named = self.build_named_type(named);
        self.add_type(named)
    }

    fn build_named_type(&mut self, named: &NamedShape) -> Type {
        Type::Named(NamedType {
            name: named.name.into(),
            version: named.version,
            compatible_since: named.compatible_since,
            previous: named.previous.map(|describe| describe(self)),
            body: self.describe_shape(&named.shape),
        })
    }

    #[inline(never)]
    pub fn describe_shape(&mut self, shape: &Shape) -> TypeIndex {
        let described = match *shape {
            Shape::Unit => Type::Scalar(Type::UNIT.into()),
            Shape::Newtype(describe) => return describe(self),
            Shape::Tuple(parts) => Type::Tuple(parts.iter().map(|part| part(self)).collect()),
            Shape::Struct { fields, unknown_fields } => {
                let sources = fields.iter().map(|field| field.default_source).enumerate();
                let fields = fields.iter().map(|field| self.describe_field(field)).collect();
                let container = self.add_type(Type::Struct(StructType { fields, unknown_fields }));
                let sources =
                    sources.filter_map(|(index, source)| Some((container, index, source?)));
                self.default_sources.extend(sources);
                return container;
            }
            Shape::Enum { tag, content, variants } => {
                let tagging = match (tag.map(String::from), content.map(String::from)) {
                    (Some(tag), Some(content)) => Tagging::Adjacent { tag, content },
                    (Some(tag), None) => Tagging::Internal { tag },
                    (None, _) => Tagging::External,
                };
                let variants = variants.iter().map(|variant| self.describe_variant(variant));
                Type::Enum(EnumType { tagging, variants: variants.collect() })
            }
        };
        self.add_type(described)
    }

    fn describe_field(&mut self, field: &FieldShape) -> Field {
        let FieldShape { default, is_omitted_if_empty, .. } = *field;
        let (name, aliases) = field.name.resolve_names(MemberKind::Field);
        Field { name, aliases, value: (field.value)(self), default, is_omitted_if_empty }
    }

    fn describe_variant(&mut self, (name, payload): &(MemberName, Shape)) -> Variant {
        let (name, aliases) = name.resolve_names(MemberKind::Variant);
        let payload = (!matches!(payload, Shape::Unit)).then(|| self.describe_shape(payload));
        Variant { name, aliases, payload }
    }

    pub(crate) fn add_handle(
        &mut self,
        handle: CollectionType,
        describe_value: Option<DescribeLayout>,
    ) -> TypeIndex {
        let index = self.add_type(Type::Collection(handle));
        self.handles.extend(describe_value.map(|describe| (index, describe)));
        index
    }

    /// Describes the types that share the name of an entry schema. They have equal `type_name`s, which
    /// omit the types of promises' values. The result omits those in which they differ.
    pub(crate) fn describe_shared_entry(&mut self, types: &[DescribeLayout]) -> TypeIndex {
        let (first, mut differing) = (types[0](self), Vec::new());
        for describe in &types[1..] {
            let other = describe(self);
            let mut pairs = Vec::new();
            let is_equal = self.compare_types(first, other, &mut pairs, &mut differing);
            assert!(is_equal, "collections store two different types under one name");
            self.has_incomplete_entry |= (self.default_sources.iter())
                .any(|(container, ..)| pairs.iter().any(|(_, other)| other == container));
        }
        if differing.is_empty() {
            return first;
        }
        self.has_incomplete_entry = true;
        self.copy_without_values(first, &differing, &mut Vec::new())
    }

    /// Returns whether the types are equal, apart from their names and from the values of the
    /// promises and resolvers that it adds to `differing`.
    fn compare_types(
        &self,
        first: TypeIndex,
        other: TypeIndex,
        assumed_equal: &mut Vec<(TypeIndex, TypeIndex)>,
        differing: &mut Vec<TypeIndex>,
    ) -> bool {
        if first == other || assumed_equal.contains(&(first, other)) {
            return true;
        }
        assumed_equal.push((first, other));
        let [(first_shell, first_parts), (other_shell, other_parts)] =
            [first, other].map(|index| self.layouts.get_type(index).split_parts());
        let mut pairs = first_parts.into_iter().zip(other_parts);
        let are_parts_equal = first_shell == other_shell
            && pairs
                .all(|(first, other)| self.compare_types(first, other, assumed_equal, differing));
        let has_value = matches!(first_shell, Type::Promise(_) | Type::Resolver(_));
        differing.extend((has_value && !are_parts_equal).then_some(first));
        has_value || are_parts_equal
    }

    /// Whether both types decode through the same steps, defaults and implementations of `Ord`.
    pub(crate) fn has_same_code(&self, first: TypeIndex, other: TypeIndex) -> bool {
        // The flag says whether the types are part of a set's element or of a map's key.
        let (mut pending, mut visited) = (vec![(first, other, false)], Vec::new());
        while let Some(pair @ (first, other, is_ordered)) = pending.pop() {
            if first == other || visited.contains(&pair) {
                continue;
            }
            visited.push(pair);
            let [(first_shell, first_parts), (other_shell, other_parts)] =
                [first, other].map(|index| self.layouts.get_type(index).split_parts());
            let has_own_code = match self.layouts.get_type(first) {
                Type::Named(named) => is_ordered || named.previous.is_some(),
                Type::Struct(definition) => {
                    definition.fields.iter().any(|field| self.layouts.has_own_default(field))
                }
                _ => false,
            };
            if has_own_code || first_shell != other_shell {
                return false;
            }
            if matches!(first_shell, Type::Promise(_) | Type::Resolver(_) | Type::Collection(_)) {
                continue;
            }
            let has_key = matches!(first_shell, Type::Set(_) | Type::Map { .. });
            for (index, (first, other)) in first_parts.into_iter().zip(other_parts).enumerate() {
                pending.push((first, other, is_ordered || (has_key && index == 0)));
            }
        }
        true
    }

    /// Copies the type `index`, without the values of the promises and resolvers in `omitted`.
    fn copy_without_values(
        &mut self,
        index: TypeIndex,
        omitted: &[TypeIndex],
        copies: &mut Vec<(TypeIndex, TypeIndex)>,
    ) -> TypeIndex {
        if let Some((_, copy)) = copies.iter().find(|(source, _)| *source == index) {
            return *copy;
        }
        let mut copied = self.layouts.get_type(index).clone();
        match &mut copied {
            Type::Collection(_) => return index,
            Type::Promise(value) | Type::Resolver(value) if omitted.contains(&index) => {
                *value = None
            }
            _ => {}
        }
        let copy = self.add_scalar(Type::UNIT);
        copies.push((index, copy));
        for part in copied.list_parts_mut() {
            *part = self.copy_without_values(*part, omitted, copies);
        }
        *self.layouts.get_type_mut(copy) = copied;
        copy
    }

    /// See [`Layouts::iter_handle_values`]. Every handle gets a declaration, because collections of
    /// such handles share an entry schema too. Describing a value can add handles.
    fn declare_handle_values(&mut self) {
        while let Some((key, describe)) = self.handles.pop().filter(|_| self.has_incomplete_entry) {
            let value = describe(self);
            self.add_type(Type::Map { key, value });
        }
    }

    /// Also returns the source of each default.
    pub(crate) fn into_parts(mut self) -> (Layouts, DefaultSources) {
        self.declare_handle_values();
        let sources = std::mem::take(&mut self.default_sources);
        (self.into_layouts(), sources)
    }

    /// Panics if a value could be written and then not be read.
    pub fn into_layouts(mut self) -> Layouts {
        self.declare_handle_values();
        for candidate in &self.layouts.types {
            if let Type::Named(NamedType { name, body, .. }) = candidate
                && let Type::Enum(EnumType { tagging: Tagging::Internal { .. }, .. }) =
                    self.layouts.get_type(*body)
                && let Some(scalar) = self.find_unbufferable_scalar(*body)
            {
                panic!(
                    "serde cannot read the {scalar} in {name}, which has #[serde(tag)]: add the \
                     option `content`"
                );
            }
        }
        self.layouts
    }

    /// Serde copies the payload of an internally tagged enum to a buffer, which has no 128-bit
    /// integers.
    fn find_unbufferable_scalar(&self, root: TypeIndex) -> Option<&str> {
        let names = ["u128", "i128", Type::ANY_VALUE];
        let (mut pending, mut is_visited) = (vec![root], vec![false; self.layouts.types.len()]);
        while let Some(index) = pending.pop() {
            match self.layouts.get_type(index) {
                _ if std::mem::replace(&mut is_visited[index.0 as usize], true) => {}
                Type::Scalar(name) if names.contains(&&**name) => return Some(name),
                Type::Named(named) => pending.push(named.body),
                Type::Promise(_) | Type::Resolver(_) | Type::Collection(_) => {}
                container => pending.extend(container.list_parts()),
            }
        }
        None
    }
}
