//! Builds modules from the Wasm text format.

use vatwork_abi::{Durability, KindSpec, Manifest, Schema, TrapPolicy};

pub fn create_manifest() -> Manifest {
    let schema = Schema { name: "Root".into(), version: 1, oldest_version: 1, fields: vec![] };
    Manifest {
        name: "test".into(),
        version: "1".into(),
        root_kind: "Root".into(),
        on_trap: TrapPolicy::Reject,
        kinds: vec![KindSpec { schema, durability: Durability::Durable, methods: vec![] }],
        handlers: vec![],
        entry_schemas: vec![],
        layouts: None,
    }
}

pub fn assemble_module(manifest: &Manifest, definitions: &str, deliver_body: &str) -> Vec<u8> {
    let manifest = postcard::to_stdvec(manifest).unwrap();
    let escaped: String = manifest.iter().map(|byte| format!("\\{byte:02x}")).collect();
    let text = format!(
        r#"(module
            (import "vatwork_v1" "read_input" (func $read_input (param i32)))
            (import "vatwork_v1" "write_output" (func $write_output (param i32 i32)))
            (import "vatwork_v1" "syscall" (func $syscall (param i32 i32) (result i32)))
            (import "vatwork_v1" "panic" (func $panic (param i32 i32)))
            {definitions}
            (memory (export "memory") 1)
            (data (i32.const 1024) "{escaped}")
            (func (export "vatwork_describe") (call $write_output (i32.const 1024) (i32.const {})))
            (func $deliver (export "vatwork_deliver") (param $length i32) {deliver_body}))"#,
        manifest.len()
    );
    wat::parse_str(text).unwrap()
}
