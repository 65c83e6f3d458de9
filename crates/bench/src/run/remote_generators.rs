//! The protocol between the coordinating generator and the other generator processes, version 1.
//!
//! It has its own TCP connections, so that it needs no shared disk and adds no load to the cluster.
//! Each message is a `u32` length and a postcard value, in this order:
//!
//! | Joining process                              | Coordinator       |
//! |----------------------------------------------|-------------------|
//! | `Hello`                                      | `Assignment`, or the reason for refusing |
//! | `()`                                         | its current time  |
//! | `()` once its workers are ready              | `Schedule`        |
//! | `StepCounts` in reply to each command        | `LoadCommand`s, ending with `Stop` |
//! | `Measurement`, history chunks, an empty chunk |                   |

use std::{
    fs::File,
    io::{Read, Seek, Write},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, anyhow, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_bytes::{ByteBuf, Bytes};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};
use vatwork_client::ClientConfig;

use super::load_token::{LoadToken, derive_load_config};
use crate::{
    generator::{LoadCommand, LoadState, Measurement, Schedule},
    run::{progress::Progress, worker_pool::WorkerPool},
    workload::{Clock, Context, LoadOptions, Workload, context::Environment, recorder::History},
};

const PROTOCOL_VERSION: u32 = 2;
const JOIN_TIMEOUT: Duration = Duration::from_secs(300);
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_HELLO_BYTES: u32 = 256;
const HISTORY_CHUNK_BYTES: usize = 1 << 20;

#[derive(PartialEq, Serialize, Deserialize)]
struct Hello {
    version: u32,
    workload: String,
    /// Shows that both processes have the same token, without revealing it.
    token_digest: [u8; 32],
}

impl Hello {
    fn new(workload: &impl Workload, config: &ClientConfig) -> Self {
        let token_digest = blake3::derive_key("vatwork bench generator", config.token.as_bytes());
        Self { version: PROTOCOL_VERSION, workload: workload.get_name().to_owned(), token_digest }
    }
}

#[derive(Serialize, Deserialize)]
struct Assignment {
    options: LoadOptions,
    deployment_json: String,
    token_nonce: Option<u128>,
    worker_indexes: std::ops::Range<u32>,
    worker_count: u32,
}

struct Connection {
    stream: TcpStream,
    peer_address: String,
}

impl Connection {
    fn new(stream: TcpStream, peer_address: String) -> Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { stream, peer_address })
    }

    fn describe_failure(&self) -> String {
        format!("lost the connection to the generator at address={}", self.peer_address)
    }

    async fn send_message(&mut self, message: &impl Serialize) -> Result<()> {
        let mut frame = postcard::to_extend(message, vec![0; 4])?;
        let length = u32::try_from(frame.len() - 4).context("message exceeds 4 GiB")?;
        frame[..4].copy_from_slice(&length.to_be_bytes());
        self.stream.write_all(&frame).await.with_context(|| self.describe_failure())
    }

    async fn receive_message<T: DeserializeOwned>(&mut self) -> Result<T> {
        self.receive_bounded_message(u32::MAX).await.with_context(|| self.describe_failure())
    }

    async fn receive_bounded_message<T: DeserializeOwned>(&mut self, limit: u32) -> Result<T> {
        let length = self.stream.read_u32().await?;
        ensure!(length <= limit, "message length={length} exceeds limit={limit}");
        let mut bytes = vec![0; length as usize];
        self.stream.read_exact(&mut bytes).await?;
        Ok(postcard::from_bytes(&bytes)?)
    }

    async fn verify_hello(&mut self, expected: &Hello) -> Result<()> {
        let hello: Hello =
            timeout(HELLO_TIMEOUT, self.receive_bounded_message(MAX_HELLO_BYTES)).await??;
        if hello == *expected {
            return Ok(());
        }
        let Hello { version, workload, .. } = expected;
        let reason = format!("expected workload={workload}, version={version} and the same token");
        self.send_message(&Err::<Assignment, _>(&reason)).await?;
        Err(anyhow!(reason))
    }
}

/// The coordinator's connections to the other generator processes.
#[derive(Default)]
pub(crate) struct RemoteGenerators(Vec<Connection>);

impl RemoteGenerators {
    /// Assigns `thread_count` workers to each process that joins, until every worker has a process.
    pub async fn accept<W: Workload>(
        (listener, load_token): (TcpListener, &LoadToken),
        workload: &W,
        deployment: &W::Deployment,
        context: &Context,
        thread_count: u32,
    ) -> Result<Self> {
        let expected_count = (context.worker_count / thread_count - 1) as usize;
        context.report_progress(format!("Waiting for {expected_count} other generators"));
        let deadline = tokio::time::Instant::now() + JOIN_TIMEOUT;
        let mut connections = Vec::new();
        while connections.len() < expected_count {
            let accepted = tokio::time::timeout_at(deadline, listener.accept()).await;
            let (stream, address) = accepted.with_context(|| {
                format!("only {} of {expected_count} other generators joined", connections.len())
            })??;
            let mut connection = Connection::new(stream, address.to_string())?;
            if let Err(error) =
                connection.verify_hello(&Hello::new(workload, &load_token.operator_config)).await
            {
                context.report_progress(format!("Refused address={address}: {error}"));
                continue;
            }
            let first_index = (connections.len() as u32 + 1) * thread_count;
            let assignment = Assignment {
                options: LoadOptions::clone(&context.options),
                token_nonce: load_token.nonce,
                deployment_json: serde_json::to_string(deployment)?,
                worker_indexes: first_index..first_index + thread_count,
                worker_count: context.worker_count,
            };
            connection.send_message(&Ok::<_, String>(assignment)).await?;
            connection.receive_message::<()>().await?;
            connection.send_message(&context.clock.get_time_us()).await?;
            connections.push(connection);
        }
        for connection in &mut connections {
            connection.receive_message::<()>().await?;
        }
        Ok(Self(connections))
    }

    pub async fn start_load(&mut self, schedule: Schedule) -> Result<()> {
        self.broadcast_message(&schedule).await
    }

    /// Applies `command` to `local_state` too, and adds the other processes' step counts to that.
    pub async fn send_command(
        &mut self,
        local_state: &LoadState,
        command: LoadCommand,
    ) -> Result<()> {
        local_state.apply_command(command);
        self.broadcast_message(&command).await?;
        for connection in &mut self.0 {
            local_state.add_step_counts(connection.receive_message().await?);
        }
        Ok(())
    }

    async fn broadcast_message(&mut self, message: &impl Serialize) -> Result<()> {
        for connection in &mut self.0 {
            connection.send_message(message).await?;
        }
        Ok(())
    }

    /// Merges each process's samples into `measurement`, and returns their histories as unnamed
    /// files in `directory`.
    pub async fn collect_results(
        self,
        measurement: &mut Measurement,
        directory: &Path,
    ) -> Result<Vec<File>> {
        let mut histories = Vec::new();
        for mut connection in self.0 {
            measurement.merge(connection.receive_message().await?);
            let mut history = tempfile::tempfile_in(directory)?;
            loop {
                let chunk: ByteBuf = connection.receive_message().await?;
                if chunk.is_empty() {
                    break;
                }
                history.write_all(&chunk)?;
            }
            history.rewind()?;
            histories.push(history);
        }
        Ok(histories)
    }
}

/// Generates the load that the coordinator at `address` assigns, and sends it the results.
pub(crate) async fn join_run<W: Workload>(
    workload: Arc<W>,
    config: Arc<ClientConfig>,
    address: &str,
    mut history: History,
    progress: Progress,
) -> Result<()> {
    progress.print_line("Waiting for the coordinator");
    let mut connection = connect_to_coordinator(address).await?;
    connection.send_message(&Hello::new(&*workload, &config)).await?;
    let reply: Result<Assignment, String> = connection.receive_message().await?;
    let Assignment { options, deployment_json, token_nonce, worker_indexes, worker_count } =
        reply.map_err(|reason| anyhow!("the coordinator refused this generator: {reason:?}"))?;
    let origin = Instant::now();
    connection.send_message(&()).await?;
    let clock = Clock::new(origin, connection.receive_message().await?);

    let deployment = Arc::new(serde_json::from_str(&deployment_json)?);
    let config = derive_load_config(&config, token_nonce);
    let environment =
        Environment { config, options: options.into(), clock, progress, worker_count };
    let mut pool =
        WorkerPool::create(&workload, &deployment, &environment, &mut history, worker_indexes)
            .await?;
    connection.send_message(&()).await?;
    let schedule = connection.receive_message().await?;
    environment.progress.print_line("Generating load");
    pool.start_load(schedule);
    loop {
        let command = connection.receive_message().await?;
        pool.state.apply_command(command);
        connection.send_message(&pool.state.take_step_counts()).await?;
        if let LoadCommand::Stop { .. } = command {
            break;
        }
    }
    connection.send_message(&pool.collect_measurements(schedule).await?).await?;

    environment
        .progress
        .print_line("Sending the history to the coordinator, which prints the report");
    let mut file = File::open(history.finish(Vec::new())?)?;
    let mut chunk = vec![0; HISTORY_CHUNK_BYTES];
    loop {
        let length = file.read(&mut chunk)?;
        connection.send_message(&Bytes::new(&chunk[..length])).await?;
        if length == 0 {
            return Ok(());
        }
    }
}

/// Retries while the connection is refused, so that the processes can start in any order.
async fn connect_to_coordinator(address: &str) -> Result<Connection> {
    let deadline = Instant::now() + JOIN_TIMEOUT;
    loop {
        match TcpStream::connect(address).await {
            Err(error)
                if error.kind() == std::io::ErrorKind::ConnectionRefused
                    && Instant::now() < deadline =>
            {
                sleep(Duration::from_millis(100)).await;
            }
            result => {
                let stream = result.with_context(|| format!("cannot join address={address:?}"))?;
                return Connection::new(stream, address.to_owned());
            }
        }
    }
}
