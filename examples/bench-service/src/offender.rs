//! Legal but expensive work. Each method starts a bounded amount of it, and `count_events` tells
//! how much of it has finished.

use std::hint::black_box;

use vatwork_sdk::prelude::*;

const BLOB_BYTES: u64 = 100_000;
const BLOBS_PER_DELIVERY: u64 = 40;
const AMPLIFICATION_FACTOR: u64 = 10;

#[data]
#[derive(Default)]
pub struct Offender {
    event_count: u64,
    /// Seeds the blobs. They all differ, because the kernel stores equal ones once.
    blob_count: u64,
    blobs: Map<u64, ByteBuf>,
    shared_result: Option<(Promise<ByteBuf>, Resolver<ByteBuf>)>,
    items: Queue<Vec<ItemRef>>,
}

#[data]
pub struct Item {}

#[object]
impl Item {}

#[object]
impl Offender {
    #[idempotent]
    pub fn count_events(&self) -> u64 {
        self.event_count
    }

    /// Makes `window * round_count` calls of `peer.compute`, `window` at a time. Each is one event.
    pub fn start_batch(&self, peer: OffenderRef, window: u64, round_count: u64) {
        for _ in 0..window {
            peer.compute().watch(Self::handlers().continue_batch(peer, round_count - 1));
        }
    }

    #[handler]
    fn continue_batch(&mut self, peer: OffenderRef, round_count: u64, outcome: Outcome<()>) {
        self.event_count += u64::from(outcome.is_ok());
        if let Some(round_count) = round_count.checked_sub(1) {
            peer.compute().watch(Self::handlers().continue_batch(peer, round_count));
        }
    }

    /// Takes about 0.5 ms.
    pub fn compute(&self) {
        (0..1_000_000_u64).for_each(|index| _ = black_box(index));
    }

    /// Sends `count` blobs, 4 MB in each delivery. Each is one event of `peer`.
    pub fn send_blobs(&mut self, peer: OffenderRef, count: u64) {
        for _ in 0..count.min(BLOBS_PER_DELIVERY) {
            peer.forward_blob(Self::get_ref(), 0, Some(self.create_blob(BLOB_BYTES))).send();
        }
        if count > BLOBS_PER_DELIVERY {
            Self::get_ref().send_blobs(peer, count - BLOBS_PER_DELIVERY).send();
        }
    }

    /// Counts one event, and causes `count` more by answering with up to ten such messages.
    pub fn forward_blob(&mut self, peer: OffenderRef, count: u64, blob: Option<ByteBuf>) {
        drop(blob);
        self.event_count += 1;
        for index in 0..count.min(AMPLIFICATION_FACTOR) {
            let share = (count - index).div_ceil(AMPLIFICATION_FACTOR);
            let blob = Some(self.create_blob(BLOB_BYTES));
            peer.forward_blob(Self::get_ref(), share - 1, blob).send();
        }
    }

    /// Overwrites `count` records of 1 MB in one delivery, which is one event.
    pub fn write_blobs(&mut self, count: u64) {
        self.event_count += 1;
        for key in 0..count {
            let blob = self.create_blob(1_000_000);
            self.blobs.insert(&key, blob);
        }
    }

    /// Makes `count` calls with results of `byte_count` bytes. Each result is one event. Without
    /// `byte_count`, all wait for the one result of `peer.publish_result`.
    pub fn request_results(&self, peer: OffenderRef, count: u64, byte_count: Option<u64>) {
        for _ in 0..count {
            peer.get_result(byte_count).watch(Self::handlers().count_result());
        }
    }

    /// A call that waits is one event.
    pub fn get_result(&mut self, byte_count: Option<u64>) -> Reply<ByteBuf> {
        match byte_count {
            Some(byte_count) => Reply::from_value(self.create_blob(byte_count)),
            None => {
                self.event_count += 1;
                Reply::from_promise(self.shared_result.get_or_insert_with(create_promise).0)
            }
        }
    }

    pub fn publish_result(&mut self, byte_count: u64) {
        if let Some((_, resolver)) = self.shared_result.take() {
            resolver.resolve(self.create_blob(byte_count));
        }
    }

    #[handler]
    fn count_result(&mut self, outcome: Outcome<ByteBuf>) {
        self.event_count += u64::from(outcome.is_ok());
    }

    /// Gives `peer` the only references to `count` new objects.
    pub fn export_items(&self, peer: OffenderRef, count: u64) -> Reply<()> {
        peer.store_items((0..count).map(|_| Item {}.export()).collect()).tail_call()
    }

    pub fn store_items(&mut self, items: Vec<ItemRef>) {
        self.items.push_back(items);
    }
}

impl Offender {
    /// Returns incompressible bytes.
    fn create_blob(&mut self, byte_count: u64) -> ByteBuf {
        self.blob_count += 1;
        let mut bytes = vec![0; byte_count as usize];
        let mut state = self.blob_count;
        for word in bytes.chunks_exact_mut(8) {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            word.copy_from_slice(&(state ^ state >> 32).to_le_bytes());
        }
        bytes.into()
    }
}
