//! Monitors a peer, and spawns children.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Escrow {}

#[object]
impl Escrow {
    pub fn monitor_peer(&self, peer: EscrowRef) {
        peer.monitor().watch(Self::handlers().ignore_termination());
    }

    #[handler]
    fn ignore_termination(_proof: Outcome<Termination>) {}

    pub fn spawn_children(&self, spawner: SpawnerRef, module: ModuleHash, count: u64) {
        for _ in 0..count {
            spawner.spawn::<AnyRef>(module, &arguments! {}, Default::default()).send();
        }
    }
}

component!(Escrow);
