//! A write buffer for each shard, in front of another [`StateStore`].
//!
//! Most rows (results, promises, queued events, outbox segments) are deleted or overwritten within
//! milliseconds, and so never leave the buffer. A full buffer is sealed, and a background thread
//! applies it to the store as one atomic write. See `journal/design/state-write-buffer.md`.

mod snapshot;

use std::{
    collections::{BTreeMap, VecDeque},
    io, mem,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use vatwork_types::{
    ShardId,
    state::{RowVisitor, StateReader, WriteBuffer, WriteSet},
};

use self::snapshot::DeferredSnapshot;
use crate::{AppliedState, SnapshotReader, StateStore};

/// A shard with more sealed buffers than this waits for the writer thread.
const MAX_SEALED_BUFFER_COUNT: usize = 4;

type Job = Box<dyn FnOnce(&dyn StateStore) + Send>;
type SharedBuffers = Arc<RwLock<ShardBuffers>>;

/// Dropping it applies every buffer to the store.
pub struct BufferedState {
    store: Arc<dyn StateStore>,
    buffer_bytes: usize,
    shards: Mutex<BTreeMap<ShardId, SharedBuffers>>,
    /// Runs jobs in order. `None` only while dropping.
    writer: Option<(mpsc::Sender<Job>, JoinHandle<()>)>,
}

#[derive(Default)]
struct ShardBuffers {
    open: WriteBuffer,
    /// The state that `open` leads to. `None` if nothing was applied to it.
    applied: Option<AppliedState>,
    /// Newest first. The store may already show the oldest, which changes no read.
    sealed: VecDeque<Arc<WriteBuffer>>,
}

impl ShardBuffers {
    /// Newest first.
    fn iter_buffers(&self) -> impl Iterator<Item = &WriteBuffer> + Clone {
        [&self.open].into_iter().chain(self.sealed.iter().map(Arc::as_ref))
    }
}

impl BufferedState {
    /// A shard's buffer is sealed once it holds about `buffer_bytes`.
    pub fn new(store: Arc<dyn StateStore>, buffer_bytes: usize) -> io::Result<Self> {
        let ((sender, jobs), writer_store) = (mpsc::channel::<Job>(), store.clone());
        let thread = thread::Builder::new()
            .name("state-writer".to_owned())
            .spawn(move || jobs.iter().for_each(|job| job(&*writer_store)))?;
        Ok(Self { store, buffer_bytes, shards: Mutex::default(), writer: Some((sender, thread)) })
    }

    fn get_buffers(&self, shard: ShardId) -> SharedBuffers {
        self.shards.lock().entry(shard).or_default().clone()
    }

    fn submit_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&dyn StateStore) -> T + Send + 'static,
    ) -> mpsc::Receiver<T> {
        let (jobs, _) = self.writer.as_ref().expect("the writer runs until the drop");
        let (sender, result) = mpsc::sync_channel(1);
        let job = Box::new(move |store: &dyn StateStore| drop(sender.send(job(store))));
        jobs.send(job).expect("the writer thread must not panic");
        result
    }

    /// Runs `job` after the earlier writes to `shard`, and before the later ones.
    fn submit_shard_job<T: Send + 'static>(
        &self,
        shard: ShardId,
        job: impl FnOnce(&dyn StateStore) -> T + Send + 'static,
    ) -> mpsc::Receiver<T> {
        self.seal_buffer(shard);
        // An empty sealed buffer makes direct writes to the store wait for the job.
        let shared = self.get_buffers(shard);
        let (mut buffers, shared) = (shared.write(), shared.clone());
        buffers.sealed.push_front(Arc::default());
        self.submit_job(move |store| {
            let result = job(store);
            shared.write().sealed.pop_back();
            result
        })
    }

    fn seal_buffer(&self, shard: ShardId) {
        let shared = self.get_buffers(shard);
        // Submitting under the lock keeps a shard's jobs in order, whichever threads seal.
        let mut buffers = shared.write();
        let Some(applied) = buffers.applied.take() else { return };
        let (buffer, shared) = (Arc::new(mem::take(&mut buffers.open)), shared.clone());
        buffers.sealed.push_front(buffer.clone());
        self.submit_job(move |store| {
            store.apply_write_sets(shard, &[buffer.to_sorted_write_set().into_bytes()], &applied);
            shared.write().sealed.pop_back();
        });
    }

    /// Returns once the store shows every earlier write.
    pub fn apply_all_buffers(&self) {
        self.seal_all_buffers();
        self.submit_job(|_| ()).recv().expect("the writer thread must not panic");
    }

    fn seal_all_buffers(&self) {
        let shards: Vec<_> = self.shards.lock().keys().copied().collect();
        shards.into_iter().for_each(|shard| self.seal_buffer(shard));
    }

    /// Seals the open buffer, and waits for the writer if more than `max_sealed_count` are sealed.
    fn drain_buffers(&self, shard: ShardId, max_sealed_count: usize) {
        self.seal_buffer(shard);
        if self.get_buffers(shard).read().sealed.len() > max_sealed_count {
            self.submit_job(|_| ()).recv().expect("the writer thread must not panic");
        }
    }
}

impl Drop for BufferedState {
    fn drop(&mut self) {
        self.seal_all_buffers();
        if let Some((jobs, thread)) = self.writer.take() {
            drop(jobs);
            thread.join().expect("the writer thread must not panic");
        }
    }
}

impl StateStore for BufferedState {
    fn apply_write_sets(&self, shard: ShardId, write_sets: &[Bytes], applied: &AppliedState) {
        let shared = self.get_buffers(shard);
        let mut buffers = shared.write();
        for encoded in write_sets {
            if let Err(error) =
                WriteSet::visit_writes(encoded, |write| buffers.open.add_write(write))
            {
                // The store records the damage and stops the process.
                self.store.apply_write_sets(shard, write_sets, applied);
                unreachable!("the store accepted a write set with error={error}");
            }
        }
        buffers.applied = Some(applied.clone());
        if buffers.open.estimate_memory_bytes() >= self.buffer_bytes {
            drop(buffers);
            self.drain_buffers(shard, MAX_SEALED_BUFFER_COUNT);
        }
    }

    fn get_applied_state(&self, shard: ShardId) -> Option<AppliedState> {
        self.drain_buffers(shard, 0);
        self.store.get_applied_state(shard)
    }

    fn create_reader(&self, shard: ShardId) -> Box<dyn StateReader + Send> {
        let (buffers, store) = (self.get_buffers(shard), self.store.create_reader(shard));
        Box::new(BufferedReader { buffers, store })
    }

    fn get_flushed_index(&self, shard: ShardId) -> u64 {
        self.store.get_flushed_index(shard)
    }

    fn request_flush(&self) {
        self.seal_all_buffers();
        self.submit_job(|store| store.request_flush());
    }

    fn estimate_shard_bytes(&self, shard: ShardId) -> u64 {
        self.store.estimate_shard_bytes(shard)
    }

    fn open_snapshot(&self, shard: ShardId) -> Box<dyn SnapshotReader> {
        let job = self.submit_shard_job(shard, move |store| store.open_snapshot(shard));
        Box::new(DeferredSnapshot::Opening(job))
    }

    fn add_prefetching(&self, reader: Box<dyn SnapshotReader>) -> Box<dyn SnapshotReader> {
        Box::new(DeferredSnapshot::Open(reader))
    }

    fn write_snapshot_chunk(&self, shard: ShardId, chunk: &[u8]) {
        let chunk = chunk.to_vec();
        self.submit_shard_job(shard, move |store| store.write_snapshot_chunk(shard, &chunk));
    }

    fn count_pending_writes(&self, shard: ShardId) -> usize {
        self.get_buffers(shard).read().sealed.len()
    }

    fn clear_shard(&self, shard: ShardId) {
        self.drain_buffers(shard, 0);
        self.store.clear_shard(shard);
    }
}

struct BufferedReader {
    /// Locked recursively, because a scan's visitor may read.
    buffers: SharedBuffers,
    store: Box<dyn StateReader + Send>,
}

impl StateReader for BufferedReader {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        match WriteBuffer::find_value(self.buffers.read_recursive().iter_buffers(), key) {
            Some(value) => value.map(Vec::from),
            None => self.store.get(key),
        }
    }

    fn get_uncached(&self, key: &[u8]) -> Option<Vec<u8>> {
        match WriteBuffer::find_value(self.buffers.read_recursive().iter_buffers(), key) {
            Some(value) => value.map(Vec::from),
            None => self.store.get_uncached(key),
        }
    }

    fn try_scan(
        &self,
        range: (&[u8], &[u8]),
        row_count: usize,
        visit: &mut RowVisitor<'_>,
    ) -> bool {
        let buffers = self.buffers.read_recursive();
        WriteBuffer::try_scan(buffers.iter_buffers(), &*self.store, range, row_count, visit)
    }

    fn find_scan_end(&self, start: &[u8], end: &[u8], row_count: usize) -> Option<Vec<u8>> {
        let buffers = self.buffers.read_recursive();
        WriteBuffer::find_scan_end(buffers.iter_buffers(), &*self.store, (start, end), row_count)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor<'_>) {
        let scan_store =
            |start: &[u8], visit: &mut RowVisitor<'_>| self.store.scan(start, end, visit);
        let buffers = self.buffers.read_recursive();
        WriteBuffer::scan_layers(buffers.iter_buffers(), (start, end), &scan_store, visit);
    }
}
