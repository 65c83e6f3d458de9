//! An account for rollouts. Version 2 has the defect that its upgrade names; version 3 adds a stored variant, and
//! miscalculates one amount.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
enum Condition {
    #[default]
    Sound,
    Failing,
    Slow,
    #[cfg(feature = "v3")]
    Frozen,
}

#[data]
#[derive(Default)]
struct Account {
    debited_amount: u64,
    condition: Condition,
}

#[object]
impl Account {
    #[on_upgrade]
    fn set_defect(&mut self, defect: Option<String>) {
        self.condition = match defect.as_deref().filter(|_| cfg!(feature = "v2")) {
            Some("failing") => Condition::Failing,
            Some("slow") => Condition::Slow,
            _ => Condition::Sound,
        };
    }

    /// Every version refuses a multiple of 10.
    pub fn debit(&mut self, amount: u64) -> Result<u64> {
        if amount.is_multiple_of(10) || matches!(self.condition, Condition::Failing) {
            return Err("insufficient funds".into());
        }
        if matches!(self.condition, Condition::Slow) {
            (0..100_000).for_each(|index| _ = std::hint::black_box(index));
        }
        self.debited_amount += amount + u64::from(cfg!(feature = "v3") && amount % 10 == 7);
        Ok(self.debited_amount)
    }

    /// Only version 3 can.
    pub fn freeze(&mut self) {
        #[cfg(feature = "v3")]
        {
            self.condition = Condition::Frozen;
        }
    }

    pub fn open_account(&self, spawner: SpawnerRef, module: ModuleHash) -> Reply<Spawned<AnyRef>> {
        let options =
            SpawnOptions { labels: [("tier".into(), "a".into())].into(), ..Default::default() };
        spawner.spawn(module, &(), options).tail_call()
    }
}

component!(Account);
