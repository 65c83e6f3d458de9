//! Keeps two continuous backups from both releasing events, which the slower directory would lack.
//!
//! The control group names the *primary* directory. Invariant: a backup confirms a cut only if the
//! control group has named its directory at that cut or afterwards. So each cut that a successor
//! takes after its claim holds every event that any backup has released or will release from an
//! earlier cut.
//!
//! Trace: A takes cut 10, which names A, and stalls. B takes over, and takes cut 18. A resumes and
//! confirms 10, whose events are all in 18. Its cut 20 names B, so A stops.

use anyhow::{Result, ensure};
use vatwork_types::{ShardId, backup::BackupDirectoryId, control::ControlRequest};

use crate::{Cluster, cut::read_outline};

pub struct PrimaryRole {
    directory: BackupDirectoryId,
    /// Until the directory has been the primary once.
    takes_over: bool,
}

impl PrimaryRole {
    pub fn new(directory: BackupDirectoryId, takes_over: bool) -> Self {
        Self { directory, takes_over }
    }

    pub fn is_named_by(&self, primary: Option<BackupDirectoryId>) -> bool {
        primary == Some(self.directory)
    }

    /// Succeeds once the control group names the directory, which approves every cut that it has.
    pub async fn claim_role(&mut self, cluster: Cluster<'_>) -> Result<()> {
        loop {
            let expected = read_outline(cluster).await?.primary_backup;
            if self.is_named_by(expected) {
                self.takes_over = false;
                return Ok(());
            }
            ensure!(
                expected.is_none() || self.takes_over,
                "consumers rely on the continuous backup of this cluster in another directory; pass \
                 --secondary for an additional copy, or --take-over to replace that backup"
            );
            let claim = ControlRequest::ClaimBackup { directory: self.directory, expected };
            cluster.apply_timeout(ShardId::CONTROL, cluster.operator.send_control(claim)).await?;
        }
    }
}
