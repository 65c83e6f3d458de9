//! Parses a collection's stored key, as the Rust SDK encodes it.

use vatwork_abi::layout::{Type, TypeIndex};

use super::{Budget, TooComplex, description::ModuleDescription, paths::collect_stored_types};

/// A module's hash has this many bytes, and a reference an epoch and a counter.
pub const HASH_BYTES: usize = 32;
pub const REFERENCE_BYTES: usize = 16;

pub enum KeyMatch {
    Readable,
    /// It has the shape of the type, but this name in place of a variant.
    UnknownVariant(String),
    OtherType,
}

pub fn has_enum(
    module: &ModuleDescription,
    key: TypeIndex,
    budget: &Budget,
) -> Result<bool, TooComplex> {
    let mut parts = collect_stored_types(module, key, budget)?.into_iter();
    Ok(parts.any(|part| matches!(module.get_type(part), Type::Enum(_))))
}

/// Reads up to the `00 00` that ends a string, in which a zero byte is `00 01`.
pub fn read_string<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = input.windows(2).position(|pair| pair == [0, 0])?;
    input.split_off(..length + 2).map(|string| &string[..length])
}

fn skip_scalar(name: &str, input: &mut &[u8]) -> Option<()> {
    let bit_count = name.strip_prefix(['u', 'i']).and_then(|bits| bits.parse::<usize>().ok());
    let length = match name {
        "String" | "ByteBuf" => return read_string(input).map(drop),
        Type::UNIT => 0,
        "bool" => 1,
        "ModuleHash" => HASH_BYTES,
        _ => bit_count.map_or(REFERENCE_BYTES, |bit_count| bit_count / 8),
    };
    input.split_off(..length).map(drop)
}

pub fn match_key(
    module: &ModuleDescription,
    key_type: TypeIndex,
    mut input: &[u8],
    budget: &Budget,
) -> Result<KeyMatch, TooComplex> {
    let (mut pending, mut result) = (vec![key_type], KeyMatch::Readable);
    while let Some(index) = pending.pop() {
        budget.add_steps(1)?;
        match module.get_type(index) {
            Type::Scalar(name) if skip_scalar(name, &mut input).is_some() => {}
            Type::Named(named) => pending.push(named.body),
            container @ (Type::Struct(_) | Type::Tuple(_)) => {
                pending.extend(container.list_parts().into_iter().rev())
            }
            Type::Enum(definition) => {
                let Some(name) = read_string(&mut input) else { return Ok(KeyMatch::OtherType) };
                if !definition.variants.iter().any(|variant| variant.name.as_bytes() == name) {
                    result = KeyMatch::UnknownVariant(String::from_utf8_lossy(name).into_owned());
                }
            }
            _ => return Ok(KeyMatch::OtherType),
        }
    }
    Ok(if input.is_empty() { result } else { KeyMatch::OtherType })
}
