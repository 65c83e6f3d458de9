//! A global allocator for a heap that lives for one delivery.
//!
//! Growing memory makes the engine discard the instance, so the heap starts inside the module's
//! initial memory. Blocks have power-of-two sizes and one free list for each size.
#![allow(unsafe_code)]

use std::{
    alloc::{GlobalAlloc, Layout},
    arch::wasm32,
    cell::{Cell, UnsafeCell},
    mem::MaybeUninit,
    ptr,
};

/// Holds two copies of a message of almost 1 MiB.
const INITIAL_HEAP_BYTES: usize = (2 << 20) + (256 << 10);
const PAGE_BYTES: usize = 1 << 16;
/// The least size and alignment of a block.
const MIN_BLOCK_BYTES: usize = 16;

struct Allocator {
    initial_heap: UnsafeCell<MaybeUninit<[u8; INITIAL_HEAP_BYTES]>>,
    /// The unallocated addresses are `next_address..end_address`. Both start as 0.
    next_address: Cell<usize>,
    end_address: Cell<usize>,
    /// Indexed by the logarithm of the block size. A free block starts with the next one's address.
    free_lists: [Cell<*mut u8>; usize::BITS as usize],
}

// SAFETY: a guest has one thread.
unsafe impl Sync for Allocator {}

#[global_allocator]
static ALLOCATOR: Allocator = Allocator {
    initial_heap: UnsafeCell::new(MaybeUninit::zeroed()),
    next_address: Cell::new(0),
    end_address: Cell::new(0),
    free_lists: [const { Cell::new(ptr::null_mut()) }; usize::BITS as usize],
};

fn get_block_size(requested_bytes: usize) -> usize {
    requested_bytes.max(MIN_BLOCK_BYTES).next_power_of_two()
}

impl Allocator {
    fn get_free_list(&self, block_size: usize) -> &Cell<*mut u8> {
        &self.free_lists[(block_size.trailing_zeros() % usize::BITS) as usize]
    }

    /// Adds at least `byte_count` unallocated bytes, or the initial heap on the first call.
    #[cold]
    fn extend_heap(&self, byte_count: usize) -> bool {
        if self.end_address.get() == 0 {
            self.next_address.set(self.initial_heap.get().expose_provenance());
            self.end_address.set(self.next_address.get() + INITIAL_HEAP_BYTES);
            return true;
        }
        let page_count = byte_count.div_ceil(PAGE_BYTES);
        let first_page = wasm32::memory_grow::<0>(page_count);
        if first_page == usize::MAX {
            return false;
        }
        if self.end_address.get() != first_page * PAGE_BYTES {
            self.next_address.set(first_page * PAGE_BYTES);
        }
        self.end_address.set((first_page + page_count).saturating_mul(PAGE_BYTES));
        true
    }
}

// SAFETY: a block is either in one free list or owned by one caller, and it has at least the
// requested size and alignment.
unsafe impl GlobalAlloc for Allocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block_size = get_block_size(layout.size());
        let free_list = self.get_free_list(block_size);
        if !free_list.get().is_null() && layout.align() <= MIN_BLOCK_BYTES {
            // SAFETY: `dealloc` wrote the link.
            return free_list.replace(unsafe { free_list.get().cast::<*mut u8>().read() });
        }
        let alignment = layout.align().max(MIN_BLOCK_BYTES);
        loop {
            let padding = self.next_address.get().wrapping_neg() & (alignment - 1);
            if padding + block_size <= self.end_address.get() - self.next_address.get() {
                let address = self.next_address.get() + padding;
                self.next_address.set(address + block_size);
                return ptr::with_exposed_provenance_mut(address);
            }
            if !self.extend_heap(block_size) {
                return ptr::null_mut();
            }
        }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let next_block = self.get_free_list(get_block_size(layout.size())).replace(block);
        // SAFETY: every block can hold an aligned pointer.
        unsafe { block.cast::<*mut u8>().write(next_block) };
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        if get_block_size(new_size) == get_block_size(layout.size()) {
            return block;
        }
        // SAFETY: the caller guarantees that the new layout is valid, and the blocks are distinct.
        unsafe {
            let new_block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}
