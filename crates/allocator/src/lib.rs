//! jemalloc behind a small last-in, first-out cache for each thread.
//!
//! jemalloc also replaces `malloc`, so RocksDB shares its pages, and a background thread returns free
//! ones to the system. The cache is inlined into its callers, and returns the block that was freed
//! last. See `journal/allocator.md`.
#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

use tikv_jemallocator::Jemalloc;

/// Each thread gets its own arena, so a serving thread does not wait for the lock of a preempted
/// compiler or compaction. Free pages are returned within 10 s. Huge pages would cost each thread
/// 2 MiB.
#[used]
#[unsafe(export_name = "malloc_conf")]
static JEMALLOC_OPTIONS: &u8 =
    &c"background_thread:true,max_background_threads:1,narenas:64,thp:never".to_bytes_with_nul()[0];

/// The alignment of cached blocks, and the difference between their sizes.
const GRANULE_BYTES: usize = 16;
const SIZE_CLASS_COUNT: usize = 64;
/// Bounds one thread's cache at 256 KiB.
const MAX_LIST_BYTES: usize = 4096;

pub struct CachingAllocator;

/// Free blocks of one size class. Each starts with a pointer to the next.
struct FreeList {
    head: Cell<*mut u8>,
    byte_count: Cell<usize>,
}

impl FreeList {
    const fn new() -> Self {
        Self { head: Cell::new(ptr::null_mut()), byte_count: Cell::new(0) }
    }
}

struct ThreadCache([FreeList; SIZE_CLASS_COUNT]);

thread_local! {
    static CACHE: ThreadCache = const { ThreadCache([const { FreeList::new() }; _]) };
}

/// An index below [`SIZE_CLASS_COUNT`].
#[derive(Clone, Copy, PartialEq, Eq)]
struct SizeClass(usize);

impl SizeClass {
    #[inline]
    fn from_layout(layout: Layout) -> Option<Self> {
        let index = layout.size().wrapping_sub(1) / GRANULE_BYTES;
        (index < SIZE_CLASS_COUNT && layout.align() <= GRANULE_BYTES).then_some(Self(index))
    }

    /// The layout with which jemalloc allocates and frees every block of this class.
    #[inline]
    fn to_layout(self) -> Layout {
        Layout::from_size_align((self.0 + 1) * GRANULE_BYTES, GRANULE_BYTES)
            .expect("the size of a class is small")
    }
}

impl ThreadCache {
    #[inline]
    fn pop_block(&self, class: SizeClass) -> Option<*mut u8> {
        let list = &self.0[class.0];
        let block = Some(list.head.get()).filter(|block| !block.is_null())?;
        // SAFETY: `push_block` wrote the link, and the list owns the block.
        list.head.set(unsafe { block.cast::<*mut u8>().read() });
        list.byte_count.update(|count| count - class.to_layout().size());
        Some(block)
    }

    /// Returns whether the cache took `block`, which must be an unused block of `class`.
    #[inline]
    unsafe fn push_block(&self, class: SizeClass, block: *mut u8) -> bool {
        let list = &self.0[class.0];
        let byte_count = list.byte_count.get() + class.to_layout().size();
        if byte_count <= MAX_LIST_BYTES {
            list.byte_count.set(byte_count);
            // SAFETY: every block can hold an aligned pointer.
            unsafe { block.cast::<*mut u8>().write(list.head.replace(block)) };
        }
        byte_count <= MAX_LIST_BYTES
    }

    fn free_blocks(&self) {
        for class in (0..SIZE_CLASS_COUNT).map(SizeClass) {
            while let Some(block) = self.pop_block(class) {
                // SAFETY: jemalloc allocated the block with this layout.
                unsafe { Jemalloc.dealloc(block, class.to_layout()) };
            }
        }
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        self.free_blocks();
    }
}

/// Frees the blocks that this cache and jemalloc's hold for the calling thread. Each keeps a whole
/// page in use.
pub fn flush_thread_cache() {
    CACHE.with(ThreadCache::free_blocks);
    let (name, null) = (c"thread.tcache.flush", ptr::null_mut());
    // SAFETY: this command has no input or output. It fails only if the thread has no cache.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null, null.cast(), null, 0) };
}

// SAFETY: a block is owned by one caller or one list. A layout always maps to the same class, whose
// blocks are at least as large and as aligned. jemalloc lets any thread free a block.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::from_layout(layout);
        class.and_then(|class| CACHE.try_with(|cache| cache.pop_block(class)).ok()?).unwrap_or_else(
            // SAFETY: neither layout is empty.
            || unsafe { Jemalloc.alloc(class.map_or(layout, SizeClass::to_layout)) },
        )
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::from_layout(layout);
        // SAFETY: neither layout is empty.
        unsafe { Jemalloc.alloc_zeroed(class.map_or(layout, SizeClass::to_layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives up `block`, which was allocated for `layout`.
        unsafe {
            let Some(class) = SizeClass::from_layout(layout) else {
                return Jemalloc.dealloc(block, layout);
            };
            if CACHE.try_with(|cache| cache.push_block(class, block)) != Ok(true) {
                Jemalloc.dealloc(block, class.to_layout());
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that the new layout is valid, and the blocks are distinct.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (SizeClass::from_layout(layout), SizeClass::from_layout(new_layout)) {
                (None, None) => Jemalloc.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: CachingAllocator = CachingAllocator;

    #[test]
    fn blocks_keep_their_contents_across_resizes_and_threads() {
        let mut blocks: Vec<Vec<u8>> = vec![Vec::new(); 250];
        for round in 0..100 {
            let resize_blocks = move || {
                for (index, block) in blocks.iter_mut().enumerate() {
                    assert!(block.iter().all(|byte| *byte == index as u8));
                    block.resize((index * 37 + round * 101) % 1300, index as u8);
                    block.shrink_to_fit();
                    assert!(vec![0u8; block.len()].iter().all(|byte| *byte == 0));
                }
                blocks
            };
            blocks = std::thread::spawn(resize_blocks).join().unwrap();
        }
    }

    #[test]
    fn cache_is_bounded() {
        drop(std::hint::black_box(vec![vec![1u8; 64]; 10_000]));
        let class = SizeClass::from_layout(Layout::new::<[u8; 64]>()).unwrap();
        assert_eq!(CACHE.with(|cache| cache.0[class.0].byte_count.get()), MAX_LIST_BYTES);
    }
}
