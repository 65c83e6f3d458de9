//! Describes modules that are made of real SDK types.

use std::{rc::Rc, sync::Arc};

use vatwork_abi::{Manifest, SchemaOwner};
use vatwork_sdk::{
    Data,
    private::{Component, Durability, Kind, RecordType},
};
use vatwork_types::{hash_module, manifest::decode_manifest};

use super::{
    Budget,
    description::{ModuleDescription, ModuleLayouts},
};

pub fn get_root_owner() -> SchemaOwner {
    SchemaOwner::Kind("Root".into())
}

/// The manifest of a module whose root has the state `T`.
pub fn create_state_manifest<T: Data>() -> Manifest {
    let (durability, state) = (Durability::Durable, RecordType::of::<T>());
    create_manifest(vec![Kind { name: "Root", durability, state, methods: &[], handlers: &[] }])
}

pub fn create_manifest(kinds: Vec<Kind>) -> Manifest {
    let kinds = kinds.leak();
    Component { name: "test", version: "1", start: |_| Ok(()), kinds }.describe_module()
}

/// What the SDK of format version 1 emits for the same source.
pub fn remove_layouts(manifest: Manifest) -> Manifest {
    Manifest { layouts: None, ..manifest }
}

pub fn encode_manifest(manifest: &Manifest) -> Vec<u8> {
    let layouts = manifest.layouts.iter().flat_map(|layouts| postcard::to_stdvec(layouts).unwrap());
    postcard::to_stdvec(manifest).unwrap().into_iter().chain(layouts).collect()
}

/// Validates `manifest` as the engine does.
pub fn describe_module(manifest: Manifest) -> Rc<ModuleDescription> {
    let encoded = encode_manifest(&manifest);
    let manifest = decode_manifest(&encoded).unwrap();
    let layouts = manifest.layouts.clone().map(ModuleLayouts::from_declaration);
    let (hash, budget) = (hash_module(&encoded), Budget::default());
    Rc::new(ModuleDescription::new(hash, Arc::new(manifest), layouts, &budget).unwrap())
}

#[track_caller]
pub fn assert_mentioned(sentences: &[String], expected: &str) {
    let is_found = sentences.iter().any(|sentence| sentence.contains(expected));
    assert!(is_found, "expected {expected:?} in {sentences:#?}");
}
