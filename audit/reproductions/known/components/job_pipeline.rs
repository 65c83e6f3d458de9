//! The coordinator and the worker of `job_pipeline_withholds_proof.py`, and an unrelated contract and escrow.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Party {
    events: Vec<String>,
    last_job: Option<Promise<u64>>,
    is_running: bool,
    is_chained: bool,
    job_count: u64,
}

#[object]
impl Party {
    pub fn get_events(&self) -> Vec<String> {
        self.events.clone()
    }

    pub fn get_job_count(&self) -> u64 {
        self.job_count
    }

    pub fn get_price(&self) -> u64 {
        1
    }

    /// Keeps `window_length` jobs pending. With `is_chained`, each job's result follows that of the previous job.
    pub fn start_jobs(&mut self, worker: PartyRef, window_length: u32, is_chained: bool) {
        (self.is_running, self.is_chained) = (true, is_chained);
        self.last_job = Some(worker.get_price().call());
        for _ in 0..window_length {
            self.submit_job(worker);
        }
    }

    pub fn stop_jobs(&mut self) {
        self.is_running = false;
    }

    pub fn run_job(&self, predecessor: Promise<u64>) -> Promise<u64> {
        predecessor
    }

    fn submit_job(&mut self, worker: PartyRef) {
        let job = worker.run_job(self.last_job.unwrap()).call();
        job.watch(Self::handlers().finish_job(worker));
        if self.is_chained {
            self.last_job = Some(job);
        }
    }

    #[handler]
    fn finish_job(&mut self, worker: PartyRef, result: Outcome<u64>) {
        result.unwrap();
        self.job_count += 1;
        if self.is_running {
            self.submit_job(worker);
        }
    }

    pub fn start_trade(&self, contract: PartyRef) {
        contract.monitor().watch(Self::handlers().record_proof());
        contract.settle_trade().watch(Self::handlers().record_result());
    }

    pub fn settle_trade(&self) -> u64 {
        Self::get_ref().exit_component().send();
        100
    }

    pub fn exit_component(&self) {
        exit("completed");
    }

    #[handler]
    fn record_result(&mut self, result: Outcome<u64>) {
        self.events.push(if result.is_ok() { "result" } else { "rejection" }.into());
    }

    #[handler]
    fn record_proof(&mut self, _proof: Outcome<Termination>) {
        self.events.push("proof".into());
    }
}

component!(Party);
