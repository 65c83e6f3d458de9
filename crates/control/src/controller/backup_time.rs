//! The time of the newest cut that a continuous backup has confirmed. It is stored, so that
//! monitoring sees it grow old after the backup's process has ended. Also the directory that may confirm.

use vatwork_types::backup::BackupDirectoryId;

use super::{Controller, RequestContext};
use crate::schema::Table;

impl Controller {
    pub fn get_backup_time_us(&self) -> Option<u64> {
        Table::BackupTime.get_row(&self.state, &[])
    }

    pub(super) fn claim_backup(
        &mut self,
        directory: BackupDirectoryId,
        expected: Option<BackupDirectoryId>,
    ) {
        if Table::PrimaryBackup.get_row(&self.state, &[]) == expected {
            Table::PrimaryBackup.put_row(&mut self.state, &[], &directory);
        }
    }

    /// A time in the future would silence the alert, so it counts as the present.
    pub(super) fn confirm_backup(&mut self, context: RequestContext, unix_time_us: u64) {
        let time_us = unix_time_us.max(self.get_backup_time_us().unwrap_or(0));
        Table::BackupTime.put_row(&mut self.state, &[], &time_us.min(context.now.unix_us));
    }
}
