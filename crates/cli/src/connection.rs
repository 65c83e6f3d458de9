//! How client commands reach a cluster and find components in it.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow};
use tokio::time::{Instant, sleep, timeout};
use vatwork_client::{Client, ClientConfig, Error, Operator};
use vatwork_types::ComponentId;

/// Sessions that are not closed by then expire instead.
const SESSION_CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// Covers a restart of every node, and still reports a stopped cluster promptly.
const CONNECT_RETRY_DURATION: Duration = Duration::from_secs(3);
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct ConnectionOptions {
    /// The cluster's client.toml
    #[arg(long, env = "VATWORK_CONFIG", value_name = "FILE", help_heading = "Connection")]
    pub config: Option<PathBuf>,
    /// How long to wait for the cluster
    #[arg(long, default_value_t = 60, value_name = "SECONDS", help_heading = "Connection")]
    pub timeout: u64,
}

impl ConnectionOptions {
    pub fn load_config(&self) -> Result<ClientConfig> {
        let path = self.config.as_ref().context(
            "no cluster is configured: pass --config or set VATWORK_CONFIG to the client.toml \
             that `vatwork cluster up` writes",
        )?;
        Ok(ClientConfig::load(path)?)
    }

    /// Connects and runs `command`, which must finish within the timeout.
    pub fn run_command(&self, command: impl AsyncFnOnce(&Operator) -> Result<()>) -> Result<()> {
        self.run_without_timeout(async |operator| self.apply_timeout(command(operator)).await)
    }

    /// For a command of unlimited duration, which applies the timeout to each of its requests.
    pub fn run_without_timeout<T>(
        &self,
        command: impl AsyncFnOnce(&Operator) -> Result<T>,
    ) -> Result<T> {
        self.run_with_config(&self.load_config()?, command)
    }

    pub fn run_with_config<T>(
        &self,
        config: &ClientConfig,
        command: impl AsyncFnOnce(&Operator) -> Result<T>,
    ) -> Result<T> {
        crate::runtime::block_on(async {
            let operator = Operator::new(&self.apply_timeout(connect_client(config)).await?);
            let result = command(&operator).await;
            let _ = timeout(SESSION_CLOSE_TIMEOUT, operator.get_pool().close_sessions()).await;
            result
        })
    }

    pub async fn apply_timeout<T, E: Into<anyhow::Error>>(
        &self,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T> {
        let result = timeout(Duration::from_secs(self.timeout), request).await.map_err(|_| {
            anyhow!(
                "no answer within --timeout={} seconds, and the request may still take effect; \
                 see `vatwork cluster status` and `vatwork inspect`",
                self.timeout
            )
        })?;
        result.map_err(E::into)
    }
}

async fn connect_client(config: &ClientConfig) -> Result<Client, Error> {
    let deadline = Instant::now() + CONNECT_RETRY_DURATION;
    loop {
        match Client::connect(config).await {
            Err(Error::Unreachable(_)) if Instant::now() < deadline => {
                sleep(CONNECT_RETRY_INTERVAL).await
            }
            result => return result,
        }
    }
}

/// Accepts a component's name or its ID.
pub async fn resolve_component(operator: &Operator, name_or_id: &str) -> Result<ComponentId> {
    Ok(operator.resolve_component(name_or_id).await?)
}

/// The arguments of every command that concerns one component.
#[derive(clap::Args)]
pub struct ComponentOptions {
    /// The component's name, or its ID such as c2.1.17
    #[arg(value_name = "COMPONENT")]
    pub name: String,
    #[command(flatten)]
    pub output: crate::output::OutputOptions,
    #[command(flatten)]
    pub connection: ConnectionOptions,
}

impl ComponentOptions {
    pub fn run_command(
        &self,
        command: impl AsyncFnOnce(&Operator, ComponentId) -> Result<()>,
    ) -> Result<()> {
        self.connection.run_command(async |operator| {
            command(operator, resolve_component(operator, &self.name).await?).await
        })
    }
}
