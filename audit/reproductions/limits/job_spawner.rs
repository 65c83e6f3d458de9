//! A spawner that keeps a fixed number of jobs alive, and the job, which answers one call and exits.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Worker {
    source: Option<(SpawnerRef, ModuleHash)>,
    finished_count: u64,
    failure_count: u64,
    first_failure: Option<String>,
    delay_ms: u64,
}

#[object]
impl Worker {
    /// At most `concurrency` jobs are then live. Each is replaced `delay_ms` after its proof of termination.
    pub fn start_jobs(
        &mut self,
        spawner: SpawnerRef,
        module: ModuleHash,
        concurrency: u64,
        delay_ms: u64,
    ) {
        (self.source, self.delay_ms) = (Some((spawner, module)), delay_ms);
        (0..concurrency).for_each(|_| self.spawn_job());
    }

    #[timer]
    fn spawn_job(&self) {
        if let Some((spawner, module)) = self.source {
            let options = SpawnOptions {
                placement: Placement::Near(Self::get_ref().into()),
                ..Default::default()
            };
            spawner.spawn::<WorkerRef>(module, &(), options).watch(Self::handlers().use_job());
        }
    }

    #[handler]
    fn use_job(&mut self, spawned: Outcome<Spawned<WorkerRef>>) {
        match spawned {
            Ok(Spawned { root, .. }) => {
                root.run_job().send();
                root.monitor().watch(Self::handlers().replace_job());
            }
            Err(rejection) => {
                self.failure_count += 1;
                self.first_failure
                    .get_or_insert(format!("{:?}", rejection.get_error::<ServiceError>()));
            }
        }
    }

    #[handler]
    fn replace_job(&mut self, _proof: Outcome<Termination>) {
        self.finished_count += 1;
        match self.delay_ms {
            0 => self.spawn_job(),
            delay_ms => {
                _ = set_unordered_timer(
                    Duration::from_millis(delay_ms),
                    Self::handlers().spawn_job(),
                )
            }
        }
    }

    pub fn run_job(&self) {
        exit("finished");
    }

    pub fn get_progress(&self) -> (u64, u64, Option<String>) {
        (self.finished_count, self.failure_count, self.first_failure.clone())
    }
}

component!(Worker);
