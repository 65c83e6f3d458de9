//! The versions of the random program, and random requests to spawn and upgrade it.

use std::{
    cell::RefCell,
    rc::{Rc, Weak},
};

use bytes::Bytes;
use rand::{Rng, seq::IndexedRandom};
use vatwork_abi::{
    ModuleHash, TrapPolicy, Value,
    services::{Placement, SpawnArguments, UpgradeArguments, UpgradeOptions},
};
use vatwork_native_engine::{NativeEngine, create_manifest, to_value};
use vatwork_types::hash_module;

use super::{ProgramConfig, Recorder, guest::run_guest};

/// The name of the only method and of the only handler.
pub const STEP: &str = "step";
pub const MISSING_METHOD: &str = "missing";
pub const TRANSIENT_KIND: &str = "transient";
const INVALID_MODULE: Bytes = Bytes::from_static(b"invalid");

#[derive(Clone, Copy)]
pub(super) struct ModuleVersion {
    pub index: u32,
    pub schema_version: u32,
    pub oldest_schema_version: u32,
    pub suspends_on_trap: bool,
}

const VERSIONS: [(u32, u32, bool); 5] =
    [(1, 1, false), (1, 2, false), (1, 2, false), (1, 2, true), (2, 3, false)];

/// What the guests of all nodes share.
pub struct Modules {
    pub seed: u64,
    pub config: ProgramConfig,
    pub recorder: RefCell<Recorder>,
    pub engine: NativeEngine,
    /// In the order of [`VERSIONS`].
    pub hashes: Vec<ModuleHash>,
}

fn register_version(
    engine: &NativeEngine,
    modules: Weak<Modules>,
    version: ModuleVersion,
) -> ModuleHash {
    let mut manifest = create_manifest(&[STEP], &[STEP], version.schema_version);
    manifest.on_trap =
        if version.suspends_on_trap { TrapPolicy::Suspend } else { TrapPolicy::Reject };
    let kinds = manifest.kinds.iter_mut().map(|kind| &mut kind.schema);
    for schema in kinds.chain(&mut manifest.handlers).chain(&mut manifest.entry_schemas) {
        schema.oldest_version = version.oldest_schema_version;
    }
    engine.register_module(manifest, move |guest, event| {
        run_guest(&modules.upgrade().expect("the run holds its modules"), version, guest, event)
    })
}

impl Modules {
    pub fn new(seed: u64, config: ProgramConfig) -> Rc<Self> {
        Rc::new_cyclic(|modules| {
            let (engine, mut hashes) = (NativeEngine::default(), Vec::new());
            for (index, (oldest_schema_version, schema_version, suspends_on_trap)) in
                (0..).zip(VERSIONS)
            {
                // A component that the quota has suspended would never drain its queue.
                let suspends_on_trap = suspends_on_trap && config.storage_quota_bytes.is_none();
                let version = ModuleVersion {
                    index,
                    schema_version,
                    oldest_schema_version,
                    suspends_on_trap,
                };
                if index as usize + 1 == VERSIONS.len() {
                    engine.min_module_bytes.set(config.last_module_bytes);
                }
                hashes.push(register_version(&engine, modules.clone(), version));
            }
            Self { seed, config, recorder: RefCell::default(), engine, hashes }
        })
    }

    /// What is to be uploaded to the registry.
    pub fn list_module_bytes(&self) -> Vec<Bytes> {
        let valid = self.hashes.iter().filter_map(|hash| self.engine.find_bytes(*hash));
        valid.chain([INVALID_MODULE]).collect()
    }

    /// The last version is rare, because no other one can read its records.
    fn choose_module(&self, random: &mut impl Rng) -> ModuleHash {
        let (last, others) = self.hashes.split_last().expect("modules are registered");
        match random.random_range(0..30) {
            0 => hash_module(&INVALID_MODULE),
            1 => ModuleHash([0; 32]),
            2 | 3 => *last,
            _ => *others.choose(random).expect("modules are registered"),
        }
    }

    pub fn create_spawn(&self, arguments: Value, shard_count: u32, random: &mut impl Rng) -> Value {
        let placement = match random.random() {
            true => Placement::Any,
            false => Placement::Shard(random.random_range(1..=shard_count)),
        };
        let module = self.choose_module(random);
        to_value(SpawnArguments {
            module,
            arguments,
            labels: Default::default(),
            placement,
            key: None,
        })
    }

    pub fn create_upgrade(&self, arguments: Value, random: &mut impl Rng) -> Value {
        let options = UpgradeOptions {
            dry_run: random.random_bool(0.1),
            expected_incarnation: random.random_bool(0.1).then(|| random.random_range(1..4)),
            ..UpgradeOptions::default()
        };
        let module = random.random_bool(0.85).then(|| self.choose_module(random));
        to_value(UpgradeArguments { module, arguments, options, key: None })
    }
}
