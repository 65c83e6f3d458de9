//! Both sides of a staged binary's trial run. This interface joins two releases, so it may only grow.
//!
//! The node runs the binary with its own arguments and `--prepare-switch`, and writes each module to its
//! standard input, after a length of eight little-endian bytes. The binary loads the configuration,
//! stores its own machine code of the modules, and prints a [`Preparation`] as JSON.

use std::{
    collections::BTreeMap,
    env,
    io::{self, BufRead, Read, Write},
    path::Path,
    process::{Child, Command, Stdio},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vatwork_engine::{CodeKey, CodeSource, WasmProvider, lower_thread_priority};
use vatwork_host::BuildFormats;
use vatwork_types::format::FormatVersion;

use crate::{ClusterFile, NodeConfig, tls::TlsConfigs};

const PREPARATION_TIMEOUT: Duration = Duration::from_secs(3600);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_OUTPUT_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(super) struct Preparation {
    pub release: String,
    pub newest_version: FormatVersion,
    /// Why each module that the binary cannot run is invalid, by its index in the input.
    pub module_errors: BTreeMap<usize, String>,
}

/// The peers run another build, and so have no usable machine code.
struct NoPeers;

impl CodeSource for NoPeers {
    fn fetch_artifact(&self, _: CodeKey, _: &mut WasmProvider<'_>) -> Option<Vec<u8>> {
        None
    }
}

/// The staged binary's side. It writes only machine code.
pub fn prepare_switch(config: &NodeConfig, formats: BuildFormats) -> Result<()> {
    ClusterFile::load(&config.cluster_file)?;
    TlsConfigs::load(config)?;
    vatwork_engine::check_address_space(config.worker_count.get().into())?;
    let cache = config.create_code_cache(Arc::new(NoPeers));
    let (mut input, mut results) = (io::stdin().lock(), Vec::new());
    while !input.fill_buf()?.is_empty() {
        if results.is_empty() {
            lower_thread_priority();
        }
        let (mut length, mut wasm) = ([0; 8], Vec::new());
        input.read_exact(&mut length)?;
        input.by_ref().take(u64::from_le_bytes(length)).read_to_end(&mut wasm)?;
        results.push(cache.store_module(&wasm));
    }
    let errors = results.into_iter().enumerate();
    let preparation = Preparation {
        release: env!("CARGO_PKG_VERSION").to_owned(),
        newest_version: formats.newest_version,
        module_errors: errors.filter_map(|(index, result)| Some((index, result.err()?))).collect(),
    };
    Ok(serde_json::to_writer(io::stdout(), &preparation)?)
}

/// The node's side. `should_continue` waits for the given time, and cancels the run by returning false.
pub(super) fn run_preparation(
    path: &Path,
    modules: &[Bytes],
    should_continue: impl Fn(Duration) -> bool,
) -> Result<Preparation> {
    let mut child = Command::new(path)
        .args(env::args_os().skip(1))
        .arg("--prepare-switch")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .with_context(|| format!("cannot execute {path:?}"))?;
    let (mut input, modules) = (child.stdin.take().expect("it is piped"), modules.to_vec());
    // A binary that exits early closes the pipe, and its status says why.
    thread::spawn(move || {
        modules.iter().try_for_each(|wasm| {
            input.write_all(&(wasm.len() as u64).to_le_bytes())?;
            input.write_all(wasm)
        })
    });
    let readers = [start_reader(child.stdout.take()), start_reader(child.stderr.take())];
    wait_for_exit(&mut child, should_continue).with_context(|| format!("{path:?} did not exit"))?;
    let status = child.wait()?;
    let [output, errors] = readers.map(|reader| reader.join().expect("reading does not panic"));
    let errors = String::from_utf8_lossy(&errors);
    ensure!(status.success(), "{path:?} failed ({status}): {:.500}", errors.trim());
    serde_json::from_slice(&output).with_context(|| format!("{path:?} is not a Vatwork binary"))
}

fn start_reader(pipe: Option<impl Read + Send + 'static>) -> thread::JoinHandle<Vec<u8>> {
    thread::spawn(|| {
        let mut contents = Vec::new();
        // Incomplete output fails to parse.
        _ = pipe.expect("it is piped").take(MAX_OUTPUT_BYTES).read_to_end(&mut contents);
        contents
    })
}

fn wait_for_exit(child: &mut Child, should_continue: impl Fn(Duration) -> bool) -> Result<()> {
    let deadline = Instant::now() + PREPARATION_TIMEOUT;
    while child.try_wait()?.is_none() {
        if Instant::now() > deadline || !should_continue(EXIT_POLL_INTERVAL) {
            child.kill()?;
            child.wait()?;
            bail!("it was cancelled, or ran for timeout={PREPARATION_TIMEOUT:?}");
        }
    }
    Ok(())
}
