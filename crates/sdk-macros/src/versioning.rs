//! The schema options shared by `#[data]`, `#[handler]` and `#[timer]`.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::{Error, LitInt, LitStr, Result, Type, parse::Parser, spanned::Spanned};

#[derive(Default)]
pub struct SchemaOptions {
    pub name: Option<LitStr>,
    pub previous: Option<Type>,
    pub is_key: bool,
    version: Option<LitInt>,
    compatible_since: Option<LitInt>,
}

impl SchemaOptions {
    pub fn parse(tokens: TokenStream) -> Result<Self> {
        let mut options = Self::default();
        let parser = syn::meta::parser(|option| {
            match option.path.require_ident()?.to_string().as_str() {
                "name" => options.name = Some(option.value()?.parse()?),
                "version" => options.version = Some(option.value()?.parse()?),
                "previous" => options.previous = Some(option.value()?.parse()?),
                "compatible_since" => options.compatible_since = Some(option.value()?.parse()?),
                "key" => options.is_key = true,
                _ => Err(option
                    .error("expected `version`, `previous`, `compatible_since`, `name` or `key`"))?,
            }
            Ok(())
        });
        parser.parse2(tokens)?;
        Ok(options)
    }

    /// The version constants and the migration step of a `Data` implementation.
    pub fn generate_versioning(&self) -> Result<TokenStream> {
        let version = parse_version(&self.version, u32::MAX)?.unwrap_or(1);
        let compatible_since = parse_version(&self.compatible_since, version)?.unwrap_or(version);
        let migration = self.previous.as_ref().map(|previous| {
            let message = format!("the previous type must have version = {}", compatible_since - 1);
            quote_spanned! {previous.span()=>
                const OLDEST_VERSION: u32 = {
                    assert!(<#previous as ::vatwork_sdk::Data>::VERSION + 1 == #compatible_since, #message);
                    <#previous as ::vatwork_sdk::Data>::OLDEST_VERSION
                };

                fn migrate_record(record: &::vatwork_sdk::abi::Record) -> ::vatwork_sdk::private::Stored<Self> {
                    ::vatwork_sdk::private::Stored::<#previous>::from_record(record).convert_value()
                }
            }
        });
        if let (Some(previous), 1) = (&self.previous, compatible_since) {
            return Err(Error::new_spanned(previous, "`previous` requires `version = 2` or later"));
        }
        Ok(quote! {
            const VERSION: u32 = #version;
            const COMPATIBLE_SINCE: u32 = #compatible_since;
            #migration
        })
    }
}

fn parse_version(literal: &Option<LitInt>, max_version: u32) -> Result<Option<u32>> {
    let Some(literal) = literal else { return Ok(None) };
    let version = literal.base10_parse()?;
    if !(1..=max_version).contains(&version) {
        return Err(Error::new_spanned(
            literal,
            format!("expected a version in 1..={max_version}"),
        ));
    }
    Ok(Some(version))
}
