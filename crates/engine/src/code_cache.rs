//! Machine code kept on disk, so that a restarted node serves without compiling.
//!
//! A file is named after the hash of its instrumented Wasm. It holds a checksum, keyed by that hash,
//! and then Wasmtime's serialization, which carries the compiler's version and settings. Every file
//! can be recomputed, so any failure is a cache miss.

use std::{
    cmp::Reverse,
    fs::{self, File},
    path::{Path, PathBuf},
    time::SystemTime,
};

use wasmtime::{Engine, Module, Result};

/// Above this size the least recently used files are deleted.
const CAPACITY_BYTES: u64 = 256 << 20;

#[derive(Clone)]
pub(crate) struct CodeCache {
    directory: PathBuf,
    capacity_bytes: u64,
}

impl CodeCache {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, capacity_bytes: CAPACITY_BYTES }
    }

    pub fn load_or_compile(&self, engine: &Engine, wasm: &[u8]) -> Result<Module> {
        let key = blake3::hash(wasm);
        if let Some(module) = self.load_module(engine, &key) {
            return Ok(module);
        }
        let module = Module::new(engine, wasm)?;
        let _ = self.store_module(&module, &key);
        Ok(module)
    }

    fn get_path(&self, key: &blake3::Hash) -> PathBuf {
        self.directory.join(format!("{key}.v1"))
    }

    #[expect(unsafe_code, reason = "Wasmtime cannot validate machine code")]
    fn load_module(&self, engine: &Engine, key: &blake3::Hash) -> Option<Module> {
        let path = self.get_path(key);
        let contents = fs::read(&path).ok()?;
        let (checksum, code) = contents.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        if blake3::keyed_hash(key.as_bytes(), code) != *checksum {
            return None;
        }
        let _ = File::open(path).and_then(|file| file.set_modified(SystemTime::now()));
        // SAFETY: the checksum shows that `code` is what `store_module` serialized for `key`. Only
        // the node's own user can write to its data directory.
        unsafe { Module::deserialize(engine, code) }.ok()
    }

    fn store_module(&self, module: &Module, key: &blake3::Hash) -> Result<()> {
        let code = module.serialize()?;
        let checksum = blake3::keyed_hash(key.as_bytes(), &code);
        create_private_directory(&self.directory)?;
        let path = self.get_path(key);
        fs::write(&path, [checksum.as_bytes(), &code[..]].concat())?;
        // The cache matters most after a power loss of every node.
        fs::File::open(path)?.sync_all()?;
        fs::File::open(&self.directory)?.sync_all()?;
        self.evict_files()
    }

    fn evict_files(&self) -> Result<()> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            let metadata = path.metadata()?;
            files.push((Reverse(metadata.modified()?), metadata.len(), path));
        }
        files.sort_unstable();
        let mut total_bytes = 0;
        for (_, byte_count, path) in files {
            total_bytes += byte_count;
            if total_bytes > self.capacity_bytes {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

fn create_private_directory(path: &Path) -> std::io::Result<()> {
    use std::os::unix::fs::DirBuilderExt;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Compiles a module that exports `name`, and returns its key.
    fn add_module(cache: &CodeCache, name: &str) -> blake3::Hash {
        let wasm = wat::parse_str(format!(r#"(module (func (export "{name}")))"#)).unwrap();
        let module = cache.load_or_compile(&Engine::default(), &wasm).unwrap();
        assert!(module.get_export(name).is_some());
        blake3::hash(&wasm)
    }

    fn is_cached(cache: &CodeCache, key: &blake3::Hash) -> bool {
        cache.load_module(&Engine::default(), key).is_some()
    }

    #[test]
    fn truncated_damaged_or_foreign_file_is_a_miss_and_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let cache = CodeCache::new(directory.path().join("code"));
        let (key, other_key) = (add_module(&cache, "a"), add_module(&cache, "b"));
        let mut damaged = fs::read(cache.get_path(&key)).unwrap();
        let truncated = damaged[..10].to_vec();
        damaged[1000] ^= 1;
        for contents in [truncated, damaged, fs::read(cache.get_path(&other_key)).unwrap()] {
            assert!(is_cached(&cache, &key));
            fs::write(cache.get_path(&key), contents).unwrap();
            assert!(!is_cached(&cache, &key));
            add_module(&cache, "a");
        }
    }

    #[test]
    fn code_compiled_with_other_settings_is_a_miss() {
        let directory = tempfile::tempdir().unwrap();
        let cache = CodeCache::new(directory.path().to_owned());
        let key = add_module(&cache, "a");
        let metered_engine = Engine::new(wasmtime::Config::new().consume_fuel(true)).unwrap();
        assert!(cache.load_module(&metered_engine, &key).is_none());
    }

    #[test]
    fn least_recently_used_file_is_evicted_above_the_capacity() {
        let directory = tempfile::tempdir().unwrap();
        let mut cache = CodeCache::new(directory.path().to_owned());
        let old_key = add_module(&cache, "a");
        let old_file = File::open(cache.get_path(&old_key)).unwrap();
        old_file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        cache.capacity_bytes = old_file.metadata().unwrap().len() * 3 / 2;
        let new_key = add_module(&cache, "b");
        assert!(is_cached(&cache, &new_key) && !is_cached(&cache, &old_key));
    }
}
