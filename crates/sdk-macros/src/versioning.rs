//! The schema options shared by `#[data]`, `#[handler]` and `#[timer]`.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::{Error, Ident, LitInt, LitStr, Result, Type, parse::Parser, spanned::Spanned};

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

    pub fn get_type_name(&self, identifier: &Ident) -> String {
        self.name.as_ref().map_or_else(|| identifier.to_string(), LitStr::value)
    }

    /// `compatible_since` and `version`.
    fn parse_versions(&self) -> Result<(u32, u32)> {
        let version = parse_version(&self.version, u32::MAX)?.unwrap_or(1);
        Ok((parse_version(&self.compatible_since, version)?.unwrap_or(version), version))
    }

    /// The version constants and the migration step of a `Data` implementation.
    pub fn generate_versioning(&self) -> Result<TokenStream> {
        let (compatible_since, version) = self.parse_versions()?;
        let migration = self.previous.as_ref().map(|previous| {
            quote_spanned! {previous.span()=>
                const OLDEST_VERSION: u32 = <#previous as ::vatwork_sdk::Data>::OLDEST_VERSION;

                fn migrate_record(
                    record: &::vatwork_sdk::abi::Record,
                ) -> ::vatwork_sdk::private::Stored<Self> {
                    ::vatwork_sdk::private::Stored::<#previous>::from_record(record).convert_value()
                }
            }
        });
        Ok(quote! {
            const VERSION: u32 = #version;
            const COMPATIBLE_SINCE: u32 = #compatible_since;
            #migration
        })
    }

    /// An item that fails to compile if the migration step skips a version.
    pub fn generate_gap_check(&self) -> Result<Option<TokenStream>> {
        let Some(previous) = &self.previous else { return Ok(None) };
        let expected = self.parse_versions()?.0 - 1;
        if expected == 0 {
            return Err(Error::new_spanned(previous, "`previous` requires `version = 2` or later"));
        }
        let message = format!("the previous type must have version = {expected}");
        Ok(Some(quote_spanned! {previous.span()=>
            const _: () = assert!(<#previous as ::vatwork_sdk::Data>::VERSION == #expected, #message);
        }))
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
