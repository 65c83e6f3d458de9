//! Spawns a batch of components in any shard, from a timer that repeats.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Factory {
    spawned_count: u64,
}

#[object]
impl Factory {
    pub fn get_spawned_count(&self) -> u64 {
        self.spawned_count
    }

    pub fn start_spawning(&self, spawner: SpawnerRef, module: ModuleHash, batch_count: u64) {
        set_timer(Duration::ZERO, Self::handlers().spawn_batch(spawner, module, batch_count));
    }

    #[timer]
    fn spawn_batch(&mut self, spawner: SpawnerRef, module: ModuleHash, batch_count: u64) {
        for _ in 0..4 {
            let child = spawner.spawn::<FactoryRef>(module, &arguments! {}, Default::default());
            child.watch(Self::handlers().count_child());
        }
        if batch_count > 1 {
            let handler = Self::handlers().spawn_batch(spawner, module, batch_count - 1);
            set_timer(Duration::from_millis(5), handler);
        }
    }

    #[handler]
    fn count_child(&mut self, child: Outcome<Spawned<FactoryRef>>) {
        self.spawned_count += u64::from(child.is_ok());
    }
}

component!(Factory);
