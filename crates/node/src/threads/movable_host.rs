//! A host that can move between threads together with the event loop.

use std::{
    ops::{Deref, DerefMut},
    rc::Rc,
};

use vatwork_engine::{ModuleCache, WasmtimeEngine};
use vatwork_host::{Host, HostConfig, StartError, Stores};
use vatwork_types::Now;

pub(crate) struct MovableHost(Host);

// SAFETY: `Host` is not `Send` only because of its own worker's engine and kernels, which use `Rc`.
// `new` gives the host the only reference to that engine, and no method of `Host` returns an `Rc`, so
// all references move together. With `worker_count > 1` that worker runs no kernel and no guest.
#[expect(unsafe_code, reason = "the compiler cannot see that no `Rc` leaves the host")]
unsafe impl Send for MovableHost {}

impl MovableHost {
    pub(crate) fn new(
        config: HostConfig,
        stores: Stores,
        modules: ModuleCache,
        now: Now,
    ) -> Result<Self, StartError> {
        assert!(config.worker_count > 1, "kernels must stay on their threads");
        Host::new(config, stores, Rc::new(WasmtimeEngine::new(modules)), now).map(Self)
    }
}

impl Deref for MovableHost {
    type Target = Host;

    fn deref(&self) -> &Host {
        &self.0
    }
}

impl DerefMut for MovableHost {
    fn deref_mut(&mut self) -> &mut Host {
        &mut self.0
    }
}
