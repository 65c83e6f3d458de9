//! An additional thread that serves client connections.
//!
//! Each has its own single-threaded runtime, whose first-in, first-out scheduling lets the requests
//! of all ready connections share one frame.

use std::{io, thread};

use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
};

/// Dropping it stops the thread and closes its connections.
pub(crate) struct GatewayThread {
    pub runtime: Handle,
    _stop_signal: oneshot::Sender<()>,
}

impl GatewayThread {
    pub(crate) fn start(index: u8) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let gateway_thread = Self { runtime: runtime.handle().clone(), _stop_signal: stop_sender };
        thread::Builder::new()
            .name(format!("gateway-{index}"))
            .spawn(move || runtime.block_on(stop_receiver))?;
        Ok(gateway_thread)
    }
}
