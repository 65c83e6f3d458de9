//! Waits for the cluster, with a timeout.

use std::{fmt::Debug, time::Duration};

use anyhow::{Context as _, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

/// The longest wait for one phase of the run.
const PHASE_TIMEOUT: Duration = Duration::from_secs(1800);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Runs `process` on each item, `concurrency` at a time. The results are in completion order.
pub async fn run_concurrently<T, R>(
    items: impl IntoIterator<Item = T>,
    concurrency: usize,
    process: impl AsyncFn(T) -> Result<R>,
) -> Result<Vec<R>> {
    let results = stream::iter(items).map(|item| process(item)).buffer_unordered(concurrency);
    tokio::time::timeout(PHASE_TIMEOUT, results.try_collect())
        .await
        .with_context(|| format!("requests were unanswered after timeout={PHASE_TIMEOUT:?}"))?
}

/// Polls `read_value` until it returns `expected`.
pub async fn wait_for_value<T: Debug + PartialEq>(
    name: &str,
    expected: T,
    mut read_value: impl AsyncFnMut() -> Result<T>,
) -> Result<()> {
    let deadline = Instant::now() + PHASE_TIMEOUT;
    loop {
        let actual = tokio::time::timeout(PHASE_TIMEOUT, read_value())
            .await
            .with_context(|| format!("reading {name} exceeded timeout={PHASE_TIMEOUT:?}"))??;
        if actual == expected {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "{name}={actual:?} after timeout={PHASE_TIMEOUT:?}: expected {expected:?}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
