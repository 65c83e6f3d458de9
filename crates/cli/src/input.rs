//! Modules, JSON arguments and labels given on the command line.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use vatwork_abi::{LocalName, Manifest, ModuleHash, Value, limits::MAX_MODULE_BYTES};
use vatwork_api::json::{MAX_JSON_BYTES, parse_json};
use vatwork_client::Operator;

/// A module argument: a file, an uploaded module's hash, or `tag:NAME`.
pub enum ModuleSource {
    File(Vec<u8>, Box<Manifest>),
    Stored(ModuleHash),
}

impl ModuleSource {
    pub fn read(text: &str) -> Result<Self> {
        match text.parse() {
            Ok(module) if !Path::new(text).exists() => Ok(Self::Stored(module)),
            _ => {
                read_module(text.as_ref()).map(|(wasm, manifest)| Self::File(wasm, manifest.into()))
            }
        }
    }

    /// For a tag, this stays the same when the tag moves.
    pub fn get_hash(&self) -> ModuleHash {
        match self {
            Self::File(wasm, _) => vatwork_types::hash_module(wasm),
            Self::Stored(module) => *module,
        }
    }

    /// Empty, or the package and its version followed by a comma.
    pub fn describe_version(&self) -> String {
        match self {
            Self::File(_, manifest) => format!("{} {}, ", manifest.name, manifest.version),
            Self::Stored(_) => String::new(),
        }
    }

    /// Uploads a file, and resolves a tag.
    pub async fn store_module(&self, operator: &Operator) -> Result<ModuleHash> {
        match self {
            Self::File(wasm, _) => Ok(operator.upload_module(wasm.clone()).await?),
            Self::Stored(module) => match module.get_tag() {
                None => Ok(*module),
                Some(tag) => (operator.list_module_tags().await?.remove(tag))
                    .with_context(|| format!("tag={tag:?} does not exist; see `vatwork tag list`")),
            },
        }
    }
}

/// Reads and validates a module, so that nothing invalid is uploaded.
pub fn read_module(path: &Path) -> Result<(Vec<u8>, Manifest)> {
    let wasm = read_file(path, MAX_MODULE_BYTES)?;
    vatwork_engine::check_address_space(1)?;
    let manifest = validate_module(&wasm, path)?;
    Ok((wasm, manifest))
}

/// The file need not hold a module that can run.
pub fn hash_module_file(path: &Path) -> Result<ModuleHash> {
    Ok(vatwork_types::hash_module(&read_file(path, MAX_MODULE_BYTES)?))
}

/// `wasm` is from `path`.
pub fn validate_module(wasm: &[u8], path: &Path) -> Result<Manifest> {
    let manifest = vatwork_engine::describe_module(wasm)
        .with_context(|| format!("{path:?} is not a valid Wasm component"))?;
    ensure!(
        manifest.layouts.is_some(),
        "{path:?} declares no layouts, so no upgrade to it could be checked: let vatwork_describe \
         write `Layouts` after its `Manifest`"
    );
    Ok(manifest)
}

/// Parses JSON text, the file after `@`, or for `-` standard input. Its references are unresolved.
/// A local name is refused, because the command's own session would resolve it to another referent.
pub fn read_arguments(source: &str) -> Result<Value<String>> {
    let arguments = read_call_arguments(source)?;
    arguments.slots.iter().try_for_each(|text| refuse_local_name(text))?;
    Ok(arguments)
}

pub fn refuse_local_name(text: &str) -> Result<()> {
    ensure!(
        text.parse::<LocalName>().is_err(),
        "local name {text} is valid only in a call with the --session that received it"
    );
    Ok(())
}

/// Like [`read_arguments`], but accepts local names.
pub fn read_call_arguments(source: &str) -> Result<Value<String>> {
    let json = match source.strip_prefix('@') {
        Some(path) => read_file(path.as_ref(), MAX_JSON_BYTES)?,
        None if source == "-" => {
            read_bounded(io::stdin(), MAX_JSON_BYTES).context("cannot read standard input")?
        }
        None => source.into(),
    };
    parse_json(&json).context(r#"cannot parse the arguments, which have the form '{"amount": 2}'"#)
}

fn read_file(path: &Path, max_bytes: usize) -> Result<Vec<u8>> {
    let contents =
        File::open(path).map_err(Into::into).and_then(|file| read_bounded(file, max_bytes));
    contents.with_context(|| format!("cannot read {path:?}"))
}

fn read_bounded(reader: impl Read, max_bytes: usize) -> Result<Vec<u8>> {
    let mut contents = Vec::new();
    reader.take(max_bytes as u64 + 1).read_to_end(&mut contents)?;
    ensure!(contents.len() <= max_bytes, "too large: its size exceeds limit={max_bytes} bytes");
    Ok(contents)
}

/// Identifies a command by its `parameters`, so that a repetition can recognize its effect.
pub fn compute_fingerprint(parameters: &impl serde::Serialize) -> String {
    let json = serde_json::to_vec(parameters).expect("a command's parameters are serializable");
    vatwork_types::hash_module(&json).to_string()
}

pub fn parse_label(text: &str) -> Result<(String, String)> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}

pub fn collect_labels(pairs: &[(String, String)]) -> Result<BTreeMap<String, String>> {
    let mut labels = BTreeMap::new();
    for (key, value) in pairs {
        ensure!(labels.insert(key.clone(), value.clone()).is_none(), "--label repeats key={key:?}");
    }
    Ok(labels)
}
