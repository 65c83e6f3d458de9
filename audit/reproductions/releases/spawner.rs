//! Spawns accounts through a tag, as an admin hub does.

use vatwork_sdk::prelude::*;

#[data]
pub struct Hub {
    spawner: SpawnerRef,
    account_module: ModuleHash,
}

#[object]
impl Hub {
    #[init]
    fn new(spawner: SpawnerRef, account_module: ModuleHash) -> Self {
        Self { spawner, account_module }
    }

    pub fn spawn_accounts(&self, count: u32, shard: u32, iteration_count: u64) {
        for _ in 0..count {
            let options =
                SpawnOptions { placement: Placement::InitialShard(shard), ..Default::default() };
            let arguments = arguments! { iteration_count: iteration_count };
            self.spawner.spawn::<AnyRef>(self.account_module, &arguments, options).send();
        }
    }
}

component!(Hub);
