//! Logs its deliveries in order. `is_failing` makes each of them fail. So does the restore hook.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Escrow {
    log: Vec<String>,
    is_failing: bool,
}

#[object]
impl Escrow {
    pub fn set_failing(&mut self, is_failing: bool) {
        self.is_failing = is_failing;
    }

    pub fn get_log(&self) -> Vec<String> {
        self.log.clone()
    }

    pub fn record_entry(&mut self, entry: String, proof: Option<Termination>) -> Result<()> {
        let _ = proof;
        if self.is_failing {
            return Err("is_failing=true".into());
        }
        self.log.push(entry);
        Ok(())
    }

    pub fn monitor_peer(&self, peer: EscrowRef) {
        peer.monitor().watch(Self::handlers().record_termination());
    }

    #[handler]
    fn record_termination(&mut self, _proof: Outcome<Termination>) -> Result<()> {
        self.record_entry("proof of sender".into(), None)
    }

    /// Once `peer` has terminated, sends `target` five messages and exits. With `includes_proof`, the fourth has the proof.
    pub fn settle_after_exit(&self, peer: EscrowRef, target: EscrowRef, includes_proof: bool) {
        peer.monitor().watch(Self::handlers().send_entries(target, includes_proof));
    }

    #[handler]
    fn send_entries(target: EscrowRef, includes_proof: bool, proof: Outcome<Termination>) {
        let proof = proof.ok().filter(|_| includes_proof);
        for index in 0..5 {
            target
                .record_entry(format!("message {index}"), proof.clone().filter(|_| index == 3))
                .send();
        }
        exit("settled");
    }

    /// Traps without the feature `fixed`.
    #[must_complete]
    pub fn commit_trade(&mut self) {
        assert!(cfg!(feature = "fixed"), "defect of the first version");
        self.log.push("commit".into());
    }

    #[on_restore]
    fn check_restore(&mut self) -> Result<()> {
        if self.is_failing { Err("the hook fails".into()) } else { Ok(()) }
    }

    #[on_upgrade]
    fn apply_settings(&mut self, is_failing: Option<bool>) {
        self.is_failing = is_failing.unwrap_or(self.is_failing);
    }

    pub fn spawn_children(&self, spawner: SpawnerRef, module: ModuleHash, count: u64) {
        for _ in 0..count {
            spawner.spawn::<AnyRef>(module, &arguments! {}, Default::default()).send();
        }
    }
}

component!(Escrow);
