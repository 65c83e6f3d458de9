//! Updates the cache's files on a thread of its own, so that a stalled disk delays no module.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    thread,
};

use super::{cache::Artifact, files::CodeFiles};
use crate::CodeKey;

/// Further updates are dropped while the queued artifacts have this size.
const MAX_QUEUED_BYTES: usize = 128 << 20;

pub(crate) enum FileUpdate {
    Write,
    RecordUse,
}

pub(crate) struct FileWriter {
    updates: mpsc::Sender<(FileUpdate, CodeKey, Arc<Artifact>)>,
    queued_bytes: Arc<AtomicUsize>,
}

impl FileWriter {
    /// The thread ends after the writer is dropped.
    pub fn start(files: CodeFiles) -> Self {
        let (updates, receiver) = mpsc::channel();
        let writer = Self { updates, queued_bytes: Arc::default() };
        let queued_bytes = writer.queued_bytes.clone();
        let apply_updates = move || {
            for (update, key, artifact) in receiver {
                let _ = match update {
                    FileUpdate::Write => files.write_file(key, &artifact),
                    FileUpdate::RecordUse => files.record_use(key),
                };
                let byte_count = artifact.len();
                drop(artifact);
                queued_bytes.fetch_sub(byte_count, SeqCst);
            }
        };
        let builder = thread::Builder::new().name("code-writer".to_owned());
        builder.spawn(apply_updates).expect("cannot start the thread that stores machine code");
        writer
    }

    pub fn queue_update(&self, update: FileUpdate, key: CodeKey, artifact: &Arc<Artifact>) {
        if self.queued_bytes.load(SeqCst) < MAX_QUEUED_BYTES {
            self.queued_bytes.fetch_add(artifact.len(), SeqCst);
            let _ = self.updates.send((update, key, artifact.clone()));
        }
    }

    pub fn wait_until_idle(&self) {
        while self.queued_bytes.load(SeqCst) > 0 {
            thread::sleep(std::time::Duration::from_millis(1));
        }
    }
}
