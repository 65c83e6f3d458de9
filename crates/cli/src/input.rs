//! Modules, JSON arguments and labels given on the command line.

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use vatwork_abi::{LocalName, Manifest, Value, limits::MAX_MODULE_BYTES};
use vatwork_api::json::{MAX_JSON_BYTES, parse_json};
use vatwork_client::{Operator, Reference, Session};
use vatwork_types::session::Capability;

use crate::connection::resolve_component;

/// Reads and validates a module, so that nothing invalid is uploaded.
pub fn read_module(path: &Path) -> Result<(Vec<u8>, Manifest)> {
    let wasm = read_file(path, MAX_MODULE_BYTES)?;
    vatwork_engine::check_address_space(1)?;
    let manifest = validate_module(&wasm, path)?;
    Ok((wasm, manifest))
}

/// The file need not hold a module that can run.
pub fn hash_module_file(path: &Path) -> Result<vatwork_abi::ModuleHash> {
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

/// Imports into `session` what each `$ref` of `arguments` designates.
pub async fn resolve_references(
    operator: &Operator,
    session: &Session,
    Value { body, slots }: Value<String>,
) -> Result<Value<Reference>> {
    let slots = try_join_all(slots.iter().map(|text| resolve_reference(operator, session, text)));
    Ok(Value { body, slots: slots.await? })
}

async fn resolve_reference(
    operator: &Operator,
    session: &Session,
    text: &str,
) -> Result<Reference> {
    let capability = match (text.split_once(':'), text.parse()) {
        (_, Ok(local_name)) => return Ok(session.restore_reference(local_name)),
        (Some(("root", component)), _) => return import_root(session, component).await,
        (Some(("admin", component)), _) => {
            Capability::Admin(resolve_component(operator, component).await?)
        }
        _ if text == "spawner" => Capability::Spawner,
        _ => bail!(
            "invalid $ref {text:?}: expected root:COMPONENT, admin:COMPONENT, spawner, or a local \
             name such as object:3.17"
        ),
    };
    Ok(session.import(capability).await?)
}

/// A client token can import a root by name only.
pub async fn import_root(session: &Session, name_or_id: &str) -> Result<Reference> {
    Ok(match name_or_id.parse() {
        Ok(component) => session.import(Capability::Root(component)).await?,
        Err(_) => session.import_name(name_or_id).await?,
    })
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
