//! Describes a type by recording what its `Deserialize` implementation asks for.
//!
//! Each pass decodes one made-up value, and each visit to an enum takes its next variant.

use std::{any::type_name, collections::BTreeMap};

use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeSeed, IntoDeserializer, Visitor, value::Error},
};

use crate::description::Description;

/// Also a valid `ModuleHash`, and a positive number.
const SAMPLE_TEXT: &str = "0000000000000000000000000000000000000000000000000000000000000001";
const MAX_PASS_COUNT: usize = 1_000_000;

#[derive(Default)]
pub struct Tracer {
    pub description: Description,
    /// The Rust path that each name of the description stands for.
    paths: BTreeMap<String, &'static str>,
    enums: BTreeMap<String, EnumProgress>,
    /// The layout being recorded.
    words: Vec<String>,
    /// The types that enclose the current value.
    open_types: Vec<String>,
    /// Set inside a type that encloses itself: the value is as small as possible and not recorded.
    is_recursive: bool,
}

struct EnumProgress {
    variant_count: usize,
    visit_count: usize,
}

impl Tracer {
    /// Returns the layout of `T`, and adds the types in it to the description.
    pub fn trace_type<T: Deserialize<'static>>(&mut self) -> String {
        for _ in 0..MAX_PASS_COUNT {
            let (_, layout) = self
                .record_layout(|tracer| T::deserialize(tracer))
                .unwrap_or_else(|error| panic!("cannot trace type={}: {error}", type_name::<T>()));
            if self.enums.values().all(|known| known.visit_count >= known.variant_count) {
                return layout;
            }
        }
        panic!("cannot reach every variant in type={}", type_name::<T>())
    }

    fn record_layout<T>(
        &mut self,
        decode: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<(T, String), Error> {
        let start_index = self.words.len();
        let value = decode(self)?;
        Ok((value, self.words.split_off(start_index).join(" ")))
    }

    fn push_word(&mut self, word: &str) {
        self.words.push(word.to_owned());
    }

    /// Omits modules, so that moving a type changes no pin, unless two types would get one name.
    fn name_type<T>(&mut self) -> String {
        let path = type_name::<T>();
        let shorten_path = |path: &str| match (path.split_once("::"), path.rsplit_once("::")) {
            (Some((package, _)), Some((_, item))) => match package.strip_prefix("vatwork_") {
                Some(package) => format!("{package}::{item}"),
                None => item.to_owned(),
            },
            _ => path.to_owned(),
        };
        let compact_path = path.replace(' ', "");
        let name: String =
            compact_path.split_inclusive(['<', ',', '(']).map(shorten_path).collect();
        if *self.paths.entry(name.clone()).or_insert(path) == path { name } else { compact_path }
    }

    fn visit_type<T>(
        &mut self,
        name: String,
        decode: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.push_word(&name);
        let was_recursive = self.is_recursive;
        self.is_recursive |= self.open_types.contains(&name);
        self.open_types.push(name);
        let result = decode(self);
        self.open_types.pop();
        self.is_recursive = was_recursive;
        result
    }

    /// Records one field or variant of the innermost open type.
    fn visit_member<T>(
        &mut self,
        (index, member): (usize, &str),
        is_enum: bool,
        decode: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (value, layout) = self.record_layout(decode)?;
        if !self.is_recursive {
            let name = self.open_types.last().expect("a member has a type").clone();
            let definition = self.description.types.entry(name).or_default();
            definition.is_enum = is_enum;
            definition.members.insert(index, (member.to_owned(), layout));
        }
        Ok(value)
    }

    fn visit_struct<'de, V: Visitor<'de>>(
        &mut self,
        name: String,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.visit_type(name, |tracer| visitor.visit_seq(Fields { tracer, fields, index: 0 }))
    }

    fn create_collection(&mut self, word: &str) -> Elements<'_> {
        self.push_word(word);
        Elements { remaining_count: usize::from(!self.is_recursive), tracer: self }
    }
}

macro_rules! define_primitives {
    ($($method:ident $visit:ident $word:literal $sample:expr;)+) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.push_word($word);
            visitor.$visit($sample)
        }
    )+};
}

impl<'de> Deserializer<'de> for &mut Tracer {
    type Error = Error;

    define_primitives! {
        deserialize_bool visit_bool "bool" true;
        deserialize_u8 visit_u8 "u8" 1;
        deserialize_u16 visit_u16 "u16" 1;
        deserialize_u32 visit_u32 "u32" 1;
        deserialize_u64 visit_u64 "u64" 1;
        deserialize_u128 visit_u128 "u128" 1;
        deserialize_i8 visit_i8 "i8" 1;
        deserialize_i16 visit_i16 "i16" 1;
        deserialize_i32 visit_i32 "i32" 1;
        deserialize_i64 visit_i64 "i64" 1;
        deserialize_i128 visit_i128 "i128" 1;
        deserialize_f32 visit_f32 "f32" 1.0;
        deserialize_f64 visit_f64 "f64" 1.0;
        deserialize_char visit_char "char" '0';
        deserialize_str visit_borrowed_str "str" SAMPLE_TEXT;
        deserialize_string visit_borrowed_str "str" SAMPLE_TEXT;
        deserialize_bytes visit_borrowed_bytes "bytes" &[];
        deserialize_byte_buf visit_borrowed_bytes "bytes" &[];
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(format!("postcard cannot decode {}", type_name::<V::Value>())))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.push_word("option");
        if self.is_recursive { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.push_word("unit");
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.create_collection("seq"))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.create_collection("map"))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, layout) = self.record_layout(|tracer| {
            visitor.visit_seq(Elements { tracer, remaining_count: length })
        })?;
        self.words.push(match layout.split(' ').all(|word| word == "u8") {
            true => format!("[u8;{length}]"),
            false => format!("( {layout} )"),
        });
        Ok(value)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let name = self.name_type::<V::Value>();
        self.visit_struct(name, fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let name = self.name_type::<V::Value>();
        self.visit_type(name.clone(), |tracer| {
            let mut index = 0;
            if !tracer.is_recursive {
                let unvisited = EnumProgress { variant_count: variants.len(), visit_count: 0 };
                let progress = tracer.enums.entry(name.clone()).or_insert(unvisited);
                index = progress.visit_count % variants.len();
                progress.visit_count += 1;
            }
            let name = format!("{name}::{}", variants[index]);
            tracer.visit_member((index, variants[index]), true, |tracer| {
                visitor.visit_enum(Variant { tracer, index, name })
            })
        })
    }
}

/// The elements of a tuple, a sequence or a map.
struct Elements<'a> {
    tracer: &'a mut Tracer,
    remaining_count: usize,
}

impl<'de> de::SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(remaining_count) = self.remaining_count.checked_sub(1) else { return Ok(None) };
        self.remaining_count = remaining_count;
        seed.deserialize(&mut *self.tracer).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.tracer)
    }
}

struct Fields<'a> {
    tracer: &'a mut Tracer,
    fields: &'static [&'static str],
    index: usize,
}

impl<'de> de::SeqAccess<'de> for Fields<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let member = (self.index, self.fields[self.index]);
        self.index += 1;
        self.tracer.visit_member(member, false, |tracer| seed.deserialize(tracer)).map(Some)
    }
}

struct Variant<'a> {
    tracer: &'a mut Tracer,
    index: usize,
    name: String,
}

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize((self.index as u32).into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        <()>::deserialize(self.tracer)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.tracer)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.tracer.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.tracer.visit_struct(self.name, fields, visitor)
    }
}
