//! A hub and its members, which are as large as the accounts of the settlement workload.

use vatwork_sdk::prelude::*;

#[data]
pub struct Permit {}

#[object]
impl Permit {
    pub fn get_constant(&self) -> u64 {
        1
    }
}

#[data]
#[derive(Default)]
pub struct Member {
    members: Queue<MemberRef>,
    resolvers: Queue<Resolver<()>>,
    permits: Queue<PermitRef>,
    call_count: u64,
}

#[object]
impl Member {
    pub fn spawn_members(&self, spawner: SpawnerRef, module: ModuleHash, shards: Vec<u32>) {
        for shard in shards {
            let options =
                SpawnOptions { placement: Placement::InitialShard(shard), ..Default::default() };
            spawner.spawn::<MemberRef>(module, &(), options).watch(Self::handlers().add_member());
        }
    }

    #[handler]
    fn add_member(&mut self, spawned: Outcome<Spawned<MemberRef>>) {
        self.members.push_back(spawned.unwrap().root);
    }

    pub fn list_members(&self) -> Vec<MemberRef> {
        self.members.iter().collect()
    }

    pub fn issue_permits(
        &self,
        member: MemberRef,
        permit_count: u32,
        watch_count: u32,
    ) -> Promise<()> {
        let permits = (0..permit_count).map(|_| Permit {}.export()).collect();
        member.store_permits(Self::get_ref(), permits, watch_count).call()
    }

    pub fn store_permits(&mut self, hub: MemberRef, permits: Vec<PermitRef>, watch_count: u32) {
        permits.into_iter().for_each(|permit| self.permits.push_back(permit));
        (0..watch_count).for_each(|_| hub.wait_for_exit().watch(Self::handlers().record_exit()));
    }

    pub fn wait_for_exit(&mut self) -> Reply<()> {
        let (reply, resolver) = defer_result();
        self.resolvers.push_back(resolver);
        reply
    }

    #[handler]
    fn record_exit(_outcome: Outcome<()>) {}

    pub fn notify_members(&self) {
        self.members.iter().for_each(|member| member.count_call().send());
    }

    pub fn count_call(&mut self) {
        self.call_count += 1;
    }
}

component!(Member, Permit);
