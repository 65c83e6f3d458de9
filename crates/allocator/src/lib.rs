//! jemalloc and its options. It also replaces `malloc`, so RocksDB shares its pages, and a background
//! thread returns free ones to the system. See `journal/design/allocator.md`.
#![allow(unsafe_code)]

use std::ptr;

pub use tikv_jemallocator::Jemalloc;

/// Each thread gets its own arena, so a serving thread does not wait for the lock of a preempted
/// compiler or compaction. Free pages are returned within 10 s. Huge pages would cost each thread
/// 2 MiB.
#[used]
#[unsafe(export_name = "malloc_conf")]
static JEMALLOC_OPTIONS: &u8 =
    &c"background_thread:true,max_background_threads:1,narenas:64,thp:never".to_bytes_with_nul()[0];

/// Frees the blocks that jemalloc caches for the calling thread. Each keeps a whole page in use.
pub fn flush_thread_cache() {
    let (name, null) = (c"thread.tcache.flush", ptr::null_mut());
    // SAFETY: this command has no input or output. It fails only if the thread has no cache.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null, null.cast(), null, 0) };
}
