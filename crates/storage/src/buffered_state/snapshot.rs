//! Reads a snapshot without blocking the thread that serves its shard.

use std::{
    mem,
    sync::mpsc::{self, Receiver},
    thread,
};

use bytes::Bytes;

use crate::{DamagedRows, SnapshotReader};

type ChunkResult = Result<Option<Bytes>, DamagedRows>;

/// A snapshot that the writer thread opens after the buffers that precede it.
pub(super) enum DeferredSnapshot {
    Opening(Receiver<Box<dyn SnapshotReader>>),
    Open(Box<dyn SnapshotReader>),
    /// A thread reads ahead, and ends when `chunks` is dropped.
    Prefetching {
        chunks: Receiver<ChunkResult>,
        received_chunk: Option<ChunkResult>,
    },
}

impl DeferredSnapshot {
    /// `None` while prefetching.
    fn wait_for_reader(&mut self) -> Option<&mut dyn SnapshotReader> {
        if let Self::Opening(job) = self {
            *self = Self::Open(job.recv().expect("the writer thread must not panic"));
        }
        if let Self::Open(reader) = self { Some(&mut **reader) } else { None }
    }
}

impl SnapshotReader for DeferredSnapshot {
    fn read_chunk(&mut self, max_bytes: usize) -> Option<Bytes> {
        match self.wait_for_reader() {
            Some(reader) => reader.read_chunk(max_bytes),
            None => self.try_read_chunk(max_bytes).expect("only a ready chunk may be read"),
        }
    }

    fn try_read_chunk(&mut self, max_bytes: usize) -> ChunkResult {
        if let Self::Prefetching { chunks, received_chunk } = self {
            // The thread ends by itself only after damage.
            return received_chunk
                .take()
                .unwrap_or_else(|| chunks.recv().unwrap_or(Err(DamagedRows)));
        }
        self.wait_for_reader().expect("it is not prefetching").try_read_chunk(max_bytes)
    }

    fn prefetch_chunk(&mut self, max_bytes: usize) -> bool {
        if let Self::Prefetching { chunks, received_chunk } = self {
            *received_chunk = received_chunk.take().or_else(|| chunks.try_recv().ok());
            return matches!(received_chunk, Some(Ok(_)));
        }
        let (sender, chunks) = mpsc::sync_channel(1);
        let mut source = mem::replace(self, Self::Prefetching { chunks, received_chunk: None });
        thread::Builder::new()
            .name("snapshot-reader".to_owned())
            .spawn(move || {
                loop {
                    let chunk = source.try_read_chunk(max_bytes);
                    let is_damaged = chunk.is_err();
                    if sender.send(chunk).is_err() || is_damaged {
                        return;
                    }
                }
            })
            .expect("the snapshot thread must start");
        false
    }

    fn is_damaged(&self) -> bool {
        matches!(self, Self::Prefetching { received_chunk: Some(Err(DamagedRows)), .. })
    }
}
