//! Parses `#[serde(...)]` attributes, and refuses those whose encoding a layout cannot describe.

use quote::ToTokens;
use syn::{
    Attribute, Error, Expr, ExprLit, Ident, Lit, Meta, MetaNameValue, Result, Token, ext::IdentExt,
    punctuated::Punctuated,
};

/// The functions of `skip_serializing_if` that hold for the default of a type and no other value.
const EMPTINESS_PREDICATES: [&str; 7] = [
    OPTION_PREDICATE,
    "String::is_empty",
    "str::is_empty",
    "Vec::is_empty",
    "VecDeque::is_empty",
    "BTreeMap::is_empty",
    "BTreeSet::is_empty",
];
const OPTION_PREDICATE: &str = "Option::is_none";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DefaultOption {
    /// `default`
    Trait,
    /// `default = "path"`
    Function,
}

/// The options of a type, a variant or a field. Serde checks which option is allowed where.
#[derive(Default)]
pub struct SerdeOptions {
    pub rename: Option<String>,
    pub rename_all: Option<String>,
    pub rename_all_fields: Option<String>,
    pub aliases: Vec<String>,
    pub tag: Option<String>,
    pub content: Option<String>,
    pub default: Option<DefaultOption>,
    /// The path of a [`DefaultOption::Function`].
    pub default_function: Option<String>,
    pub is_skipped: bool,
    pub is_transparent: bool,
    pub denies_unknown_fields: bool,
    /// Whether the struct has a member of type `UnknownFields`.
    pub carries_unknown_fields: bool,
    pub uses_serde_bytes: bool,
    /// The element of [`EMPTINESS_PREDICATES`] that `skip_serializing_if` names.
    pub emptiness_predicate: Option<&'static str>,
    /// The options that a `type_name` shows, such as ` #[tag="type"]`.
    pub suffix: String,
}

impl SerdeOptions {
    pub fn parse(attributes: &[Attribute]) -> Result<Self> {
        let mut options = Self::default();
        for attribute in attributes.iter().filter(|attribute| attribute.path().is_ident("serde")) {
            for option in
                attribute.parse_args_with(Punctuated::<Meta, Token![,]>::parse_terminated)?
            {
                options.add_option(&option)?;
            }
        }
        Ok(options)
    }

    fn add_option(&mut self, option: &Meta) -> Result<()> {
        let name = option.path().to_token_stream().to_string();
        let value = match option {
            Meta::NameValue(MetaNameValue {
                value: Expr::Lit(ExprLit { lit: Lit::Str(value), .. }),
                ..
            }) => Some(value.value()),
            _ => None,
        };
        match (name.as_str(), value) {
            ("bound" | "crate" | "expecting", _) => {}
            ("default", None) => self.default = Some(DefaultOption::Trait),
            ("default", path) => {
                (self.default, self.default_function) = (Some(DefaultOption::Function), path)
            }
            ("skip", _) => self.is_skipped = true,
            ("deny_unknown_fields", _) => self.denies_unknown_fields = true,
            ("alias", Some(alias)) => self.aliases.push(alias),
            ("rename", Some(name)) => self.rename = Some(name),
            (name, value) => {
                if self.add_encoding_option(name, value).is_none() {
                    return Err(Error::new_spanned(option, describe_refusal(name)));
                }
                // The compiler's spacing of tokens is not stable across versions.
                let text = option.to_token_stream().to_string().replace([' ', '\n'], "");
                self.suffix += &format!(" #[{text}]");
            }
        }
        Ok(())
    }

    /// Returns `None` if the option is not supported.
    fn add_encoding_option(&mut self, name: &str, value: Option<String>) -> Option<()> {
        let has_path_suffix = |suffix: &str| {
            let prefix = value.as_ref().and_then(|path| path.strip_suffix(suffix));
            prefix.is_some_and(|prefix| prefix.is_empty() || prefix.ends_with("::"))
        };
        match name {
            "transparent" => self.is_transparent = true,
            "rename_all" => self.rename_all = Some(value?),
            "rename_all_fields" => self.rename_all_fields = Some(value?),
            "tag" => self.tag = Some(value?),
            "content" => self.content = Some(value?),
            "with" if has_path_suffix("serde_bytes") => self.uses_serde_bytes = true,
            "skip_serializing_if" => {
                let mut predicates = EMPTINESS_PREDICATES.into_iter();
                self.emptiness_predicate = Some(predicates.find(|name| has_path_suffix(name))?);
            }
            _ => return None,
        }
        Some(())
    }

    /// The member's name before any `rename_all` rule.
    pub fn get_declared_name(&self, identifier: &Ident) -> String {
        self.rename.clone().unwrap_or_else(|| identifier.unraw().to_string())
    }

    pub fn is_omitted_if_empty(&self) -> bool {
        self.emptiness_predicate.is_some()
    }

    /// Whether a field that `skip_serializing_if` omits is read as the value that it had.
    pub fn restores_omitted_value(&self, container: &Self) -> bool {
        match (self.emptiness_predicate, self.default) {
            (None, _) | (_, Some(DefaultOption::Trait)) => true,
            (Some(OPTION_PREDICATE), None) => container.default.is_none() && !self.uses_serde_bytes,
            _ => false,
        }
    }
}

fn describe_refusal(option: &str) -> String {
    let cause = match option {
        "untagged" => {
            "the stored value does not name its variant, so it could be read as another. Remove \
             the option, or use `tag`"
        }
        "flatten" => {
            "it hides which type a stored field belongs to, and cannot read 128-bit integers. \
             Remove the option, or declare the fields directly"
        }
        "other" => "it would replace a stored variant with this one",
        "skip_serializing" | "skip_deserializing" => {
            "the value that is read would differ from the one that was written. Use `skip`"
        }
        "skip_serializing_if" => {
            "the omitted value is unknown. Use `Option::is_none`, or `is_empty` of a standard type"
        }
        "rename" | "rename_all" | "rename_all_fields" => {
            "writing and reading must use the same name. Give it as one string"
        }
        _ => "upgrades could not check the encoding. Declare the type that is to be stored",
    };
    format!("#[data] does not support this use of #[serde({option})]: {cause}")
}
