//! Turns one call into a large or unbounded amount of work.

use vatwork_sdk::{ReasonChain, prelude::*};

#[data]
#[derive(Default)]
struct Multiplier {
    report: Option<(Promise<String>, Resolver<String>)>,
}

#[object]
impl Multiplier {
    /// Spawns two children, each of which multiplies its messages and does the same.
    pub fn multiply_components(&self, spawner: SpawnerRef, module: ModuleHash) {
        for _ in 0..2 {
            let child = spawner.spawn::<MultiplierRef>(module, &(), Default::default());
            child.watch(Self::handlers().start_child(spawner, module));
        }
    }

    #[handler]
    fn start_child(
        spawner: SpawnerRef,
        module: ModuleHash,
        child: Outcome<Spawned<MultiplierRef>>,
    ) {
        if let Ok(child) = child {
            child.root.multiply_components(spawner, module).send();
            child.root.multiply_messages().send();
        }
    }

    pub fn multiply_messages(&self) {
        (0..2).for_each(|_| Self::get_root().multiply_messages().send());
    }

    /// Answers every call with one shared promise.
    pub fn get_report(&mut self) -> Promise<String> {
        self.report.get_or_insert_with(create_promise).0
    }

    /// Rejects that promise with two errors of `byte_count` bytes each.
    pub fn reject_report(&mut self, byte_count: u32) {
        let reason = Reason::Failed(AnyValue::new(&"x".repeat(byte_count as usize)));
        let chain = ReasonChain { reason: reason.clone(), causes: vec![reason] };
        if let Some((_, resolver)) = self.report.take() {
            _ = resolver.reject(Rejection::Failed(chain));
        }
    }
}

component!(Multiplier);
