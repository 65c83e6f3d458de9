//! Receives SIGTERM and SIGINT on a thread of its own, which outlasts the event loop.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use anyhow::Result;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::oneshot,
};

static IS_SHUTDOWN_REQUESTED: AtomicBool = AtomicBool::new(false);

pub(crate) fn is_shutdown_requested() -> bool {
    IS_SHUTDOWN_REQUESTED.load(Ordering::Relaxed)
}

/// The result completes at the first signal.
pub(crate) fn watch_signals() -> Result<oneshot::Receiver<()>> {
    let (sender, receiver) = oneshot::channel();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let (mut termination, mut interruption) = {
        let _context = runtime.enter();
        // With a handler, exceeding the file size limit is a write error, as a full disk is.
        drop(signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?);
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?)
    };
    thread::Builder::new().name("signals".into()).spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                _ = termination.recv() => {}
                _ = interruption.recv() => {}
            }
        });
        IS_SHUTDOWN_REQUESTED.store(true, Ordering::Relaxed);
        // This fails only if the node has already stopped.
        let _ = sender.send(());
    })?;
    Ok(receiver)
}
