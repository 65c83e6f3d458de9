//! Obtains machine code from the cheapest source: the disk, another node, or the compiler. See
//! `journal/design/shared-compilation.md`.
//!
//! An *artifact* is a checksum, keyed by a [`CodeKey`], followed by Wasmtime's serialization. It has
//! the same form on disk and between nodes.

use std::{
    collections::BTreeMap,
    fmt, io,
    num::NonZeroUsize,
    ops::Deref,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, Weak},
};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use wasmtime::{Module, Result, format_err};

use crate::machine_code::{
    COMPILER_FINGERPRINT, compile_uncached,
    file_writer::{FileUpdate, FileWriter},
    files::CodeFiles,
    generate_code, load_code,
};

/// More than one, so that a large module does not delay small ones.
pub(crate) const MAX_CONCURRENT_COMPILATIONS: usize = 3;

/// The hash of instrumented Wasm, keyed by the [`COMPILER_FINGERPRINT`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CodeKey(pub [u8; 32]);

impl CodeKey {
    fn from_wasm(wasm: &[u8]) -> Self {
        Self(blake3::keyed_hash(&COMPILER_FINGERPRINT, wasm).into())
    }

    fn is_key_of(self, artifact: &[u8]) -> bool {
        let parts = artifact.split_first_chunk::<{ blake3::OUT_LEN }>();
        parts.is_some_and(|(checksum, code)| blake3::keyed_hash(&self.0, code) == *checksum)
    }
}

impl fmt::Display for CodeKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        blake3::Hash::from(self.0).fmt(formatter)
    }
}

/// Provides the instrumented Wasm of a key. It is called only if a node has to compile.
pub type WasmProvider<'a> = dyn FnMut() -> Option<Bytes> + 'a;

/// Another node's [`CodeCache`]. This node runs what it returns, so it must be authenticated.
pub trait CodeSource: Send + Sync {
    /// Blocks until it has the artifact. After `None`, this node compiles.
    fn fetch_artifact(&self, key: CodeKey, get_wasm: &mut WasmProvider<'_>) -> Option<Vec<u8>>;
}

/// Shared by all threads that need one key at the same time.
#[derive(Default)]
pub struct Artifact {
    contents: OnceLock<Vec<u8>>,
    /// Held by the thread that is obtaining `contents`.
    lock: Mutex<()>,
}

impl Deref for Artifact {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.contents.get().expect("only complete artifacts leave the cache")
    }
}

pub struct CodeCache {
    files: CodeFiles,
    writer: FileWriter,
    source: Arc<dyn CodeSource>,
    core_count: NonZeroUsize,
    artifacts: Mutex<BTreeMap<CodeKey, Weak<Artifact>>>,
    compilation_count: Mutex<usize>,
    compilation_ended: Condvar,
}

impl CodeCache {
    /// Keeps artifacts in `directory`. One compilation uses up to `core_count` threads.
    pub fn new(directory: PathBuf, source: Arc<dyn CodeSource>, core_count: NonZeroUsize) -> Self {
        let files = CodeFiles::new(directory);
        let writer = FileWriter::start(files.clone());
        let (artifacts, compilation_count, compilation_ended) = Default::default();
        Self { files, writer, source, core_count, artifacts, compilation_count, compilation_ended }
    }

    #[expect(unsafe_code, reason = "Wasmtime cannot validate machine code")]
    pub(crate) fn load_module(&self, wasm: Bytes) -> Result<Module> {
        let artifact =
            self.obtain_artifact(CodeKey::from_wasm(&wasm), &mut || Some(wasm.clone()))?;
        // SAFETY: the checksum shows that the code is what a `CodeCache` generated. Only the node's
        // own user can write to its data directory, and a source is a node of the same cluster.
        let module = unsafe { load_code(&artifact[blake3::OUT_LEN..]) };
        // Whether a module is valid must not depend on an artifact.
        module.or_else(|_| compile_uncached(&wasm))
    }

    /// Blocks for as long as a transfer or a compilation takes.
    pub fn obtain_artifact(
        &self,
        key: CodeKey,
        get_wasm: &mut WasmProvider<'_>,
    ) -> Result<Arc<Artifact>> {
        let artifact = self.get_shared_artifact(key);
        let lock = artifact.lock.lock();
        if artifact.contents.get().is_some() {
            return Ok(artifact.clone());
        }
        let is_intact = |contents: &Vec<u8>| key.is_key_of(contents);
        let (contents, update) = match self.files.read_file(key).filter(is_intact) {
            Some(contents) => (contents, FileUpdate::RecordUse),
            None => match self.source.fetch_artifact(key, get_wasm).filter(is_intact) {
                Some(contents) => (contents, FileUpdate::Write),
                None => (self.compile_artifact(key, get_wasm)?, FileUpdate::Write),
            },
        };
        artifact.contents.get_or_init(|| contents);
        drop(lock);
        self.writer.queue_update(update, key, &artifact);
        Ok(artifact)
    }

    /// Returns once the machine code of the module `wasm` is on disk, or says why it is invalid.
    pub fn store_module(&self, wasm: &[u8]) -> Result<(), String> {
        let result = crate::linking::link_module(wasm, Some(self));
        self.writer.wait_until_idle();
        result.map(drop).map_err(|error| error.to_string())
    }

    pub fn list_files(&self) -> Vec<PathBuf> {
        self.files.list_paths()
    }

    /// Deletes a listed file unless `read_file` returns its artifact, and returns whether it did.
    pub fn remove_if_damaged(
        &self,
        path: &Path,
        read_file: impl FnOnce(&Path) -> io::Result<Vec<u8>>,
    ) -> bool {
        let Some(key) = CodeFiles::parse_key(path) else { return false };
        // A file whose artifact is in use may be incomplete, because it is being written.
        let is_in_use =
            || self.artifacts.lock().get(&key).is_some_and(|weak| weak.strong_count() > 0);
        !is_in_use()
            && !read_file(path).is_ok_and(|contents| key.is_key_of(&contents))
            && !is_in_use()
            && std::fs::remove_file(path).is_ok()
    }

    fn get_shared_artifact(&self, key: CodeKey) -> Arc<Artifact> {
        let mut artifacts = self.artifacts.lock();
        artifacts.retain(|_, artifact| artifact.strong_count() > 0);
        let artifact = artifacts.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        artifacts.insert(key, Arc::downgrade(&artifact));
        artifact
    }

    fn compile_artifact(&self, key: CodeKey, get_wasm: &mut WasmProvider<'_>) -> Result<Vec<u8>> {
        let wasm = get_wasm().filter(|wasm| CodeKey::from_wasm(wasm) == key);
        let wasm = wasm.ok_or_else(|| format_err!("no module was provided for key={key}"))?;
        let mut count = self.compilation_count.lock();
        self.compilation_ended
            .wait_while(&mut count, |count| *count == MAX_CONCURRENT_COMPILATIONS);
        *count += 1;
        drop(count);
        let code = generate_code(&wasm, self.core_count);
        *self.compilation_count.lock() -= 1;
        self.compilation_ended.notify_one();
        let code = code?;
        Ok([blake3::keyed_hash(&key.0, &code).as_bytes(), &code[..]].concat())
    }
}

#[cfg(test)]
mod tests {
    use std::{
        fs::{self, File},
        sync::atomic::{AtomicUsize, Ordering},
        time::SystemTime,
    };

    use super::*;

    /// Answers every request alike.
    struct FixedSource(Option<Vec<u8>>);

    impl CodeSource for FixedSource {
        fn fetch_artifact(&self, _: CodeKey, _: &mut WasmProvider<'_>) -> Option<Vec<u8>> {
            self.0.clone()
        }
    }

    fn create_cache(directory: &Path, answer: Option<Vec<u8>>) -> CodeCache {
        CodeCache::new(directory.join("code"), Arc::new(FixedSource(answer)), NonZeroUsize::MIN)
    }

    fn create_wasm(export_name: &str) -> Bytes {
        wat::parse_str(format!(r#"(module (func (export "{export_name}")))"#)).unwrap().into()
    }

    /// Loads a module that exports `name`, and returns its key.
    fn add_module(cache: &CodeCache, name: &str) -> CodeKey {
        assert!(cache.load_module(create_wasm(name)).unwrap().get_export(name).is_some());
        cache.writer.wait_until_idle();
        CodeKey::from_wasm(&create_wasm(name))
    }

    /// Whether `cache` has the artifact without compiling.
    fn is_cached(cache: &CodeCache, key: CodeKey) -> bool {
        let is_cached = cache.obtain_artifact(key, &mut || None).is_ok();
        cache.writer.wait_until_idle();
        is_cached
    }

    #[test]
    fn truncated_damaged_or_foreign_file_is_a_miss_and_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let cache = create_cache(directory.path(), None);
        let (key, other_key) = (add_module(&cache, "a"), add_module(&cache, "b"));
        let mut damaged = cache.files.read_file(key).unwrap();
        let truncated = damaged[..10].to_vec();
        damaged[1000] ^= 1;
        for contents in [truncated, damaged, cache.files.read_file(other_key).unwrap()] {
            assert!(is_cached(&cache, key));
            fs::write(cache.files.get_path(key), contents).unwrap();
            assert!(!is_cached(&cache, key));
            add_module(&cache, "a");
        }
    }

    #[test]
    fn only_a_damaged_file_is_removed() {
        let directory = tempfile::tempdir().unwrap();
        let cache = create_cache(directory.path(), None);
        let [intact, damaged] =
            ["a", "b"].map(|name| cache.files.get_path(add_module(&cache, name)));
        fs::write(&damaged, [0; 100]).unwrap();
        for path in cache.list_files() {
            assert_eq!(cache.remove_if_damaged(&path, |path| fs::read(path)), path == damaged);
        }
        assert_eq!(cache.list_files(), [intact]);
    }

    #[test]
    fn code_compiled_with_other_settings_is_not_run() {
        let key = CodeKey::from_wasm(&create_wasm("a"));
        let code = wasmtime::Engine::default().precompile_module(&create_wasm("b")).unwrap();
        let artifact = [blake3::keyed_hash(&key.0, &code).as_bytes(), &code[..]].concat();
        add_module(&create_cache(tempfile::tempdir().unwrap().path(), Some(artifact)), "a");
    }

    #[test]
    fn artifact_of_the_source_is_stored_only_under_its_own_key() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let origin = create_cache(directories[0].path(), None);
        let key = add_module(&origin, "a");
        let cache = create_cache(directories[1].path(), origin.files.read_file(key));
        assert!(is_cached(&cache, key));
        assert!(is_cached(&create_cache(directories[1].path(), None), key));
        assert!(!is_cached(&cache, CodeKey::from_wasm(&create_wasm("b"))));
        add_module(&cache, "b");
    }

    #[test]
    fn module_that_does_not_match_its_key_is_not_compiled() {
        let directory = tempfile::tempdir().unwrap();
        let (cache, key) = (create_cache(directory.path(), None), CodeKey([0; 32]));
        assert!(cache.obtain_artifact(key, &mut || Some(create_wasm("a"))).is_err());
    }

    #[test]
    fn concurrent_requests_for_one_key_compile_once() {
        let directory = tempfile::tempdir().unwrap();
        let (cache, wasm) = (create_cache(directory.path(), None), create_wasm("a"));
        let compilation_count = AtomicUsize::new(0);
        let obtain_artifact = || {
            let mut get_wasm = || {
                compilation_count.fetch_add(1, Ordering::Relaxed);
                Some(wasm.clone())
            };
            cache.obtain_artifact(CodeKey::from_wasm(&wasm), &mut get_wasm).unwrap();
        };
        std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(obtain_artifact))));
        assert_eq!(compilation_count.into_inner(), 1);
    }

    #[test]
    fn least_recently_used_file_is_evicted_above_the_capacity() {
        let directory = tempfile::tempdir().unwrap();
        let mut cache = create_cache(directory.path(), None);
        let old_key = add_module(&cache, "a");
        let old_file = File::open(cache.files.get_path(old_key)).unwrap();
        old_file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        cache.files.capacity_bytes = old_file.metadata().unwrap().len() * 3 / 2;
        cache.writer = FileWriter::start(cache.files.clone());
        let new_key = add_module(&cache, "b");
        assert!(is_cached(&cache, new_key) && !is_cached(&cache, old_key));
    }
}
