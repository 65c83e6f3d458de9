//! Returns the allocator's free pages to the operating system. See `journal/node-memory.md`.

use std::{io, thread, time::Duration};

use vatwork_engine::lower_thread_priority;

/// Long enough that a steady load reuses its pages without faulting them in again.
const PURGE_INTERVAL: Duration = Duration::from_secs(60);

/// By default, mimalloc purges every 4 s, inside whichever call frees a page at that time. That
/// stalls a serving thread for tens of milliseconds, so a background thread always comes first.
pub(crate) fn start_heap_purger() -> io::Result<()> {
    let delay_ms = 10 * PURGE_INTERVAL.as_millis();
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, delay_ms as _);
    let thread = thread::Builder::new().name("heap-purger".to_owned()).spawn(|| {
        lower_thread_priority();
        loop {
            thread::sleep(PURGE_INTERVAL);
            trim_thread_heap();
        }
    });
    thread.map(drop)
}

/// Covers the pages that the calling thread owns, and those that no thread does.
pub(crate) fn trim_thread_heap() {
    vatwork_allocator::flush_thread_cache();
    mimalloc::collect(true);
}
