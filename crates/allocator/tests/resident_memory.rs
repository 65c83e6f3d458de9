//! Freed memory returns to the system. This is a process of its own, because it measures all of it.
#![cfg(target_os = "linux")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    fs, thread,
    time::{Duration, Instant},
};

use vatwork_allocator::Jemalloc;

const BLOCK_LAYOUT: Layout = Layout::new::<[u64; 64]>();
const TIMEOUT: Duration = Duration::from_secs(100);

fn read_anonymous_mib() -> usize {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let mut words = status.split_whitespace().skip_while(|word| *word != "RssAnon:");
    words.nth(1).unwrap().parse::<usize>().unwrap() >> 10
}

/// Fills 64 MiB with small blocks, and frees all but one in each 64 KiB.
#[expect(unsafe_code, reason = "the test calls an allocator directly")]
fn fragment_heap(allocator: &dyn GlobalAlloc) {
    // SAFETY: the layout is not empty, and each block is written within it and freed at most once.
    unsafe {
        let blocks = Vec::from_iter((0..1 << 17).map(|_| allocator.alloc(BLOCK_LAYOUT)));
        blocks.iter().for_each(|block| block.write_volatile(1));
        assert!(read_anonymous_mib() >= 64);
        for block in blocks.chunks(128).flat_map(|blocks| &blocks[1..]) {
            allocator.dealloc(*block, BLOCK_LAYOUT);
        }
    }
}

#[test]
fn fragmented_memory_of_rust_and_of_malloc_returns_while_its_thread_is_idle() {
    thread::spawn(|| fragment_heap(&Jemalloc)).join().unwrap();
    thread::spawn(|| fragment_heap(&System)).join().unwrap();
    let deadline = Instant::now() + TIMEOUT;
    while read_anonymous_mib() > 32 {
        assert!(Instant::now() < deadline, "anonymous_mib={} remain", read_anonymous_mib());
        thread::sleep(Duration::from_millis(200));
    }
}
