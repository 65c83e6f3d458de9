//! Reads a snapshot without blocking the thread that serves its shard.

use std::{
    mem,
    sync::mpsc::{self, Receiver},
    thread,
};

use bytes::Bytes;

use crate::SnapshotReader;

/// A snapshot that the writer thread opens after the buffers that precede it.
pub(super) enum DeferredSnapshot {
    Opening(Receiver<Box<dyn SnapshotReader>>),
    Open(Box<dyn SnapshotReader>),
    /// A thread reads ahead, and ends when `chunks` is dropped.
    Prefetching {
        chunks: Receiver<Option<Bytes>>,
        received_chunk: Option<Option<Bytes>>,
    },
}

impl SnapshotReader for DeferredSnapshot {
    fn read_chunk(&mut self, max_bytes: usize) -> Option<Bytes> {
        match self {
            Self::Opening(job) => {
                *self = Self::Open(job.recv().expect("the writer thread must not panic"));
                self.read_chunk(max_bytes)
            }
            Self::Open(reader) => reader.read_chunk(max_bytes),
            Self::Prefetching { chunks, received_chunk } => received_chunk
                .take()
                .unwrap_or_else(|| chunks.recv().expect("the snapshot thread must not panic")),
        }
    }

    fn prefetch_chunk(&mut self, max_bytes: usize) -> bool {
        if let Self::Prefetching { chunks, received_chunk } = self {
            *received_chunk = received_chunk.take().or_else(|| chunks.try_recv().ok());
            return received_chunk.is_some();
        }
        let (sender, chunks) = mpsc::sync_channel(1);
        let mut source = mem::replace(self, Self::Prefetching { chunks, received_chunk: None });
        thread::Builder::new()
            .name("snapshot-reader".to_owned())
            .spawn(move || while sender.send(source.read_chunk(max_bytes)).is_ok() {})
            .expect("the snapshot thread must start");
        false
    }
}
