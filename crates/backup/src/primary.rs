//! Keeps two continuous backups from both releasing events, which the slower directory would lack.
//!
//! The control group stores the greatest time that any backup has confirmed. Invariant: a backup
//! confirms a cut only if that time, read once the cut is durable, is no later than its own
//! previous cut or than the time at its start. So the backup with the greatest time never stops.
//!
//! Trace: A confirms 10 and stalls. B starts, sees no change, and confirms 18. A resumes, commits
//! 20, reads 18, and stops. If both read before either confirms, the one with the earlier cut stops
//! at its next one.

use std::{
    convert::Infallible,
    mem,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tokio::{sync::watch, time::sleep};

use crate::{
    Cluster,
    clock::get_unix_time_us,
    confirmations::Confirmations,
    continuous::{CUT_INTERVAL, RETRY_DELAY},
    cut::read_outline,
    feed::is_retryable,
};

/// A backup whose newest confirmed cut is older counts as stopped, as it does for the alert.
const MAX_RUNNING_BACKUP_LAG: Duration = Duration::from_secs(60);

/// Passes the confirmations of each durable cut on, until it finds another directory's.
/// `opened_time_us` is of the cut that the directory already had, or 0.
pub async fn approve_confirmations(
    cluster: Cluster<'_>,
    opened_time_us: u64,
    mut durable_cuts: watch::Receiver<(u64, Confirmations)>,
    approved: &watch::Sender<Confirmations>,
) -> Result<Infallible> {
    let mut max_time_us = check_no_other_primary(cluster, opened_time_us).await?;
    loop {
        durable_cuts.changed().await?;
        let (cut_time_us, confirmations) = durable_cuts.borrow_and_update().clone();
        if *approved.borrow() == confirmations {
            continue;
        }
        ensure!(
            read_confirmed_time_us(cluster).await? <= max_time_us,
            "a continuous backup of this cluster in another directory has released events, so \
             consumers now rely on that one; stop it before you start this one again, or pass \
             --secondary for an additional copy"
        );
        max_time_us = max_time_us.max(cut_time_us);
        approved.send_replace(confirmations);
    }
}

/// Waits only if a cut other than the directory's newest was confirmed recently. Returns the
/// greatest time that a stopped backup can have confirmed.
async fn check_no_other_primary(cluster: Cluster<'_>, opened_time_us: u64) -> Result<u64> {
    let stop_time_us = get_unix_time_us().saturating_sub(MAX_RUNNING_BACKUP_LAG.as_micros() as u64);
    let mut time_us = read_confirmed_time_us(cluster).await?;
    if time_us != opened_time_us && time_us > stop_time_us {
        // A backup that has just stopped can have one confirmation in transit, and a running one
        // sends more.
        let (mut change_count, mut deadline) = (0, Instant::now() + 3 * CUT_INTERVAL);
        while Instant::now() < deadline {
            sleep(RETRY_DELAY).await;
            if mem::replace(&mut time_us, read_confirmed_time_us(cluster).await?) != time_us {
                (change_count, deadline) = (change_count + 1, Instant::now() + 3 * CUT_INTERVAL);
            }
            ensure!(
                change_count < 2,
                "a continuous backup of this cluster is running in another directory, and consumers \
                 rely on that one; stop it first, or pass --secondary for an additional copy"
            );
        }
    }
    Ok(time_us.max(opened_time_us))
}

/// Waits for the control group. Returns 0 if no cut is confirmed.
async fn read_confirmed_time_us(cluster: Cluster<'_>) -> Result<u64> {
    loop {
        match read_outline(cluster).await {
            Err(error) if is_retryable(&error) => sleep(RETRY_DELAY).await,
            result => return Ok(result?.backup_time_us.unwrap_or(0)),
        }
    }
}
