//! A local file that proves that a run of a command has not exited with 0.
//!
//! The cluster cannot know whether its last response arrived. A run therefore creates a marker before
//! that request, and removes it before it succeeds. Without a marker a repetition is refused as
//! ambiguous, so losing one is safe.

use std::{env, fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result};

use crate::input::compute_fingerprint;

pub struct RunMarker {
    /// `None` if the user has no home directory.
    path: Option<PathBuf>,
}

impl RunMarker {
    pub fn for_deployment(reservation_key: &str) -> Self {
        // The key can come from the cluster, so it must not be used as a path.
        Self::new(format!("deploy-{}", compute_fingerprint(&reservation_key)))
    }

    pub fn for_restore(summary: &vatwork_backup::RestoreSummary) -> Self {
        Self::new(format!("restore-{}-{}", summary.archive.unix_time_us, summary.generation))
    }

    fn new(file_name: String) -> Self {
        let state_directory = (env::var_os("XDG_STATE_HOME").map(PathBuf::from))
            .filter(|directory| directory.is_absolute())
            .or_else(|| Some(env::home_dir()?.join(".local/state")));
        Self { path: state_directory.map(|root| root.join("vatwork/runs").join(file_name)) }
    }

    /// Ignores errors, as on a read-only file system.
    pub fn create_file(&self) {
        let Some(path) = &self.path else { return };
        let _ = path.parent().map(fs::create_dir_all);
        let _ = fs::File::create(path);
    }

    /// `None` if the file does not exist.
    pub fn get_age(&self) -> Option<Duration> {
        let creation_time = fs::metadata(self.path.as_ref()?).ok()?.modified().ok()?;
        Some(creation_time.elapsed().unwrap_or_default())
    }

    /// The run must not succeed unless this does.
    pub fn remove_file(&self) -> Result<()> {
        let Some(path) = self.path.as_ref().filter(|path| path.exists()) else { return Ok(()) };
        let directory = path.parent().expect("the path ends with a file name");
        (fs::remove_file(path).and_then(|()| fs::File::open(directory)?.sync_all()))
            .with_context(|| format!("cannot remove file={path:?}"))
    }
}
