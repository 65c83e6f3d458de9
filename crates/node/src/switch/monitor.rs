//! Verifies the staged binary whenever its file changes, and keeps its machine code complete.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use vatwork_engine::CodeCache;
use vatwork_types::{abi::ModuleHash, status::StagedBinary};

use super::{STAGED_FILE_NAME, preparation::run_preparation};
use crate::{
    store::ModuleReader,
    threads::event::{Event, EventSender},
};

const FILE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Finds the modules that were uploaded, and the configuration that was changed, since the last run.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(30);

/// Dropping it ends its thread, which uses the store.
pub(crate) struct StagingMonitor(Option<(Sender<()>, JoinHandle<()>)>);

impl StagingMonitor {
    pub(crate) fn start(
        data_directory: &Path,
        read_modules: ModuleReader,
        code_cache: Arc<CodeCache>,
        events: EventSender,
    ) -> io::Result<Self> {
        let (stop_sender, stop_signal) = mpsc::channel();
        let path = data_directory.join(STAGED_FILE_NAME);
        let verifier = Verifier { path, read_modules, code_cache, events, stop_signal };
        let thread = thread::Builder::new().name("staging".into()).spawn(|| verifier.run())?;
        Ok(Self(Some((stop_sender, thread))))
    }
}

impl Drop for StagingMonitor {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.0.take() {
            drop(stop_sender);
            _ = thread.join();
        }
    }
}

/// The inode, and the time of the last change to its contents or permissions.
type FileIdentity = (u64, i64, i64);

struct Verifier {
    path: PathBuf,
    read_modules: ModuleReader,
    code_cache: Arc<CodeCache>,
    events: EventSender,
    stop_signal: Receiver<()>,
}

impl Verifier {
    fn run(self) {
        let (mut known_identity, mut next_verification_time) = (None, Instant::now());
        let mut prepared_modules = BTreeSet::new();
        while self.wait_unless_stopped(FILE_POLL_INTERVAL) {
            let identity = self.read_identity();
            if identity != known_identity {
                // The file may still be being written, so it must first stay unchanged for one interval.
                (known_identity, next_verification_time) = (identity, Instant::now());
                prepared_modules.clear();
                self.events.send(Event::StagedBinary(identity.map(|_| StagedBinary::Verifying)));
            } else if identity.is_some() && Instant::now() >= next_verification_time {
                let result = self.verify_binary(identity, &mut prepared_modules);
                let to_refusal = |error| StagedBinary::Refused { reason: format!("{error:#}") };
                if self.read_identity() == identity {
                    self.events.send(Event::StagedBinary(Some(result.unwrap_or_else(to_refusal))));
                }
                next_verification_time = Instant::now() + VERIFICATION_INTERVAL;
            }
        }
    }

    fn wait_unless_stopped(&self, duration: Duration) -> bool {
        self.stop_signal.recv_timeout(duration) == Err(RecvTimeoutError::Timeout)
    }

    fn read_identity(&self) -> Option<FileIdentity> {
        let metadata = fs::metadata(&self.path).ok()?;
        Some((metadata.ino(), metadata.ctime(), metadata.ctime_nsec()))
    }

    fn verify_binary(
        &self,
        identity: Option<FileIdentity>,
        prepared_modules: &mut BTreeSet<ModuleHash>,
    ) -> Result<StagedBinary> {
        let path = &self.path;
        // After the switch, the node cannot start without the file.
        path.ancestors()
            .take(2)
            .try_for_each(|path| File::open(path)?.sync_all())
            .with_context(|| format!("cannot sync {path:?}"))?;
        let mut new_modules = BTreeMap::new();
        (self.read_modules)(&mut |module, wasm| {
            if !prepared_modules.contains(&module) {
                new_modules.insert(module, wasm);
            }
        });
        let (hashes, modules): (Vec<_>, Vec<_>) = new_modules.into_iter().unzip();
        let preparation = run_preparation(path, &modules, |interval| {
            self.wait_unless_stopped(interval) && self.read_identity() == identity
        })?;
        for (index, (module, wasm)) in hashes.iter().zip(&modules).enumerate() {
            if let Some(error) = preparation.module_errors.get(&index)
                && self.code_cache.store_module(wasm).is_ok()
            {
                bail!("it cannot run module={module}, so upgrade its components first: {error}");
            }
        }
        prepared_modules.extend(hashes);
        Ok(StagedBinary::Ready {
            release: preparation.release,
            newest_version: preparation.newest_version,
        })
    }
}
