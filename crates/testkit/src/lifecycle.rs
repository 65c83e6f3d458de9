//! Spawning, upgrading and terminating components. Any reference identifies its owner.

use serde::Serialize;
use vatwork_sdk::prelude::*;
use vatwork_types::{
    ComponentId, hash_module,
    request::Response,
    session::{Capability, SessionOperation},
};

use crate::{Pending, TestCluster, read_module, session::report_unexpected_response};

type UpgradeResult = Result<UpgradeReport, ServiceError>;

impl TestCluster {
    /// Adds the module that [`read_module`] finds to the registry.
    #[track_caller]
    pub fn upload_module(&mut self, module_name: &str) -> ModuleHash {
        self.upload_wasm(read_module(module_name))
    }

    pub fn upload_wasm(&mut self, wasm: Vec<u8>) -> ModuleHash {
        let module = hash_module(&wasm);
        self.registry.insert(module, wasm.into());
        module
    }

    /// Makes later spawns with `tag` get the module `module_name`. Returns what stands for the tag.
    #[track_caller]
    pub fn set_module_tag(&mut self, tag: &str, module_name: &str) -> ModuleHash {
        let module = self.upload_module(module_name);
        self.factory.module_tags.insert(tag.to_owned(), module);
        self.shards
            .iter_mut()
            .for_each(|shard| shard.kernel.set_module_tags(&self.factory.module_tags));
        ModuleHash::from_tag(tag).unwrap_or_else(|error| panic!("{error}"))
    }

    /// Spawns a component in the next shard, in rotation. Panics if the spawn is refused.
    #[track_caller]
    pub fn spawn<Root: Reference>(
        &mut self,
        module_name: &str,
        arguments: &impl Serialize,
    ) -> Root {
        let shard = self.spawn_count % self.factory.component_shard_count + 1;
        self.spawn_count += 1;
        self.spawn_in(shard, module_name, arguments)
    }

    #[track_caller]
    pub fn spawn_in<Root: Reference>(
        &mut self,
        shard: u32,
        module_name: &str,
        arguments: &impl Serialize,
    ) -> Root {
        let options = SpawnOptions { placement: Placement::Shard(shard), ..Default::default() };
        let call = self.get_spawner().spawn(self.upload_module(module_name), arguments, options);
        match convert_refusal(self.call(call)) {
            Ok(spawned) => spawned.root,
            Err(error) => panic!("cannot spawn module_name={module_name:?}: {error}"),
        }
    }

    /// Upgrades the owner of `reference`, and runs until the upgrade commits or is refused.
    #[track_caller]
    pub fn upgrade(&mut self, reference: impl Reference, module_name: &str) -> UpgradeResult {
        self.upgrade_with(reference, module_name, &(), UpgradeOptions::default())
    }

    #[track_caller]
    pub fn upgrade_with(
        &mut self,
        reference: impl Reference,
        module_name: &str,
        arguments: &impl Serialize,
        options: UpgradeOptions,
    ) -> UpgradeResult {
        let module = self.upload_module(module_name);
        let call = self.get_admin(reference).upgrade(module, arguments, options);
        convert_refusal(self.call(call))
    }

    /// Starts a new incarnation of the code that is running.
    #[track_caller]
    pub fn upgrade_to_same_module(&mut self, reference: impl Reference) -> UpgradeResult {
        let module = self.inspect(reference).summary.module;
        let call = self.get_admin(reference).upgrade(module, &(), UpgradeOptions::default());
        convert_refusal(self.call(call))
    }

    /// Requests an upgrade without running any component.
    #[track_caller]
    pub fn start_upgrade(
        &mut self,
        reference: impl Reference,
        module_name: &str,
        arguments: &impl Serialize,
    ) -> Pending<UpgradeReport> {
        let module = self.upload_module(module_name);
        let call = self.get_admin(reference).upgrade(module, arguments, UpgradeOptions::default());
        self.start_call(call)
    }

    /// Moves the owner of `reference` to `shard`, and runs until it has arrived or the move is refused.
    #[track_caller]
    pub fn move_to(
        &mut self,
        reference: impl Reference,
        shard: u32,
    ) -> Result<MoveReport, ServiceError> {
        let call = self.get_admin(reference).move_to(MoveArguments::new(shard));
        convert_refusal(self.call(call))
    }

    /// Terminates the owner of `reference`. Panics if the request is refused.
    #[track_caller]
    pub fn terminate(&mut self, reference: impl Reference) {
        let call = self.get_admin(reference).terminate("terminated by the test");
        convert_refusal(self.call(call)).expect("cannot terminate the component");
    }

    pub fn get_spawner(&mut self) -> SpawnerRef {
        self.import_capability(Capability::Spawner)
    }

    /// The `Admin` of the owner of `reference`.
    #[track_caller]
    pub fn get_admin(&mut self, reference: impl Reference) -> AdminRef {
        let component = self.identify_owner(reference);
        self.import_capability(Capability::Admin(component))
    }

    /// The shard that runs the owner of `reference`.
    #[track_caller]
    pub fn get_shard(&mut self, reference: impl Reference) -> u32 {
        self.inspect(reference).summary.get_host().0
    }

    #[track_caller]
    pub(crate) fn identify_owner(&mut self, reference: impl Reference) -> ComponentId {
        self.identify_name(reference.get_local_name())
    }

    #[track_caller]
    pub(crate) fn identify_name(&mut self, name: vatwork_abi::LocalName) -> ComponentId {
        match self.run_operation(SessionOperation::Identify(name)) {
            Some(Response::Identified(component)) => component,
            response => report_unexpected_response(response),
        }
    }

    fn import_capability<R: Reference>(&mut self, capability: Capability) -> R {
        match self.run_operation(SessionOperation::Import(capability)) {
            Some(Response::Imported(name)) => AnyRef::from_name(name).into(),
            response => report_unexpected_response(response),
        }
    }
}

#[track_caller]
fn convert_refusal<T>(outcome: Outcome<T>) -> Result<T, ServiceError> {
    outcome.map_err(|rejection| {
        rejection.get_error().unwrap_or_else(|| panic!("unexpected rejection: {rejection}"))
    })
}
