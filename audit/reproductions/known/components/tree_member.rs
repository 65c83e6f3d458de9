//! A spawn tree whose member redelivers a spawn that its terminated child had sent to a promise.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Member {
    child: Option<Spawned<MemberRef>>,
    resolver: Option<Resolver<SpawnerRef>>,
}

fn place_in(shard: u32) -> SpawnOptions {
    SpawnOptions { placement: Placement::Shard(shard), ..SpawnOptions::default() }
}

#[object]
impl Member {
    pub fn spawn_child(&self, spawner: SpawnerRef, module: ModuleHash, shard: u32) -> Reply<()> {
        let (reply, resolver) = defer_result();
        spawner.spawn(module, &(), place_in(shard)).watch(Self::handlers().store_child(resolver));
        reply
    }

    #[handler]
    fn store_child(&mut self, resolver: Resolver<()>, child: Outcome<Spawned<MemberRef>>) {
        resolver.settle(child.map(|child| self.child = Some(child)));
    }

    /// Makes the child send a one-way spawn to a promise that this component resolves.
    pub fn order_spawn(&mut self, module: ModuleHash) -> Reply<()> {
        let (promise, resolver) = create_promise();
        self.resolver = Some(resolver);
        self.child.unwrap().root.send_spawn(promise, module).tail_call()
    }

    pub fn send_spawn(&self, spawner: Promise<SpawnerRef>, module: ModuleHash) {
        spawner.pipeline().spawn::<MemberRef>(module, &(), place_in(1)).send();
    }

    pub fn resolve_spawner(&mut self, spawner: SpawnerRef) {
        self.resolver.take().unwrap().resolve(spawner);
    }

    pub fn terminate_child(&self) -> Promise<Termination> {
        let child = self.child.unwrap();
        child.admin.terminate("replaced").send();
        child.root.monitor()
    }

    pub fn redeliver_letter(&self, sequence: u64) -> Reply<()> {
        self.child.unwrap().admin.redeliver_dead_letter(sequence).tail_call()
    }
}

component!(Member);
