//! Streams of calls through the client, and what became of each.

use std::{collections::BTreeMap, ops::Range};

use futures::{FutureExt, StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};
use rand::Rng;
use vatwork_client::{Error, Overload, Reference, Result};

use super::simulation::Simulation;

#[derive(Clone, Copy)]
pub enum Pacing {
    CallsPerSecond(f64),
    Concurrency(usize),
}

#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub path_index: usize,
    pub start_ms: u64,
    pub end_ms: u64,
    pub result: std::result::Result<u64, Overload>,
}

/// Yields the call's number, its path's index, its start time and its result.
type PendingCall = LocalBoxFuture<'static, (u64, usize, u64, Result<u64>)>;

/// Calls `method` of the head of a random path, with the rest of the path.
pub struct Load {
    pub pacing: Pacing,
    /// By the order of submission.
    pub calls: BTreeMap<u64, Call>,
    paths: Vec<Vec<Reference>>,
    method: &'static str,
    yield_count: u64,
    started_count: u64,
    pending: FuturesUnordered<PendingCall>,
}

impl Load {
    pub fn new(
        paths: Vec<Vec<Reference>>,
        method: &'static str,
        yield_count: u64,
        pacing: Pacing,
    ) -> Self {
        let (calls, started_count, pending) = Default::default();
        Self { pacing, calls, paths, method, yield_count, started_count, pending }
    }

    pub fn start_calls(&mut self, simulation: &mut Simulation, call_count: usize) {
        let start_ms = simulation.get_time_ms();
        for _ in 0..call_count {
            let (index, number) =
                (simulation.random.random_range(0..self.paths.len()), self.started_count);
            let (target, path) = self.paths[index].split_first().unwrap();
            let call = target.call(self.method, &(path, self.yield_count));
            self.pending
                .push(call.map(move |result| (number, index, start_ms, result)).boxed_local());
            self.started_count += 1;
        }
    }

    pub fn run_round(&mut self, simulation: &mut Simulation) {
        let end_ms = simulation.get_time_ms();
        while let Some(Some((number, path_index, start_ms, result))) =
            tokio::task::unconstrained(self.pending.next()).now_or_never()
        {
            let result = result.map_err(|error| match error {
                Error::Overloaded { overload, .. } => overload,
                error => panic!("a call failed with error={error}"),
            });
            self.calls.insert(number, Call { path_index, start_ms, end_ms, result });
        }
        let call_count = match self.pacing {
            Pacing::CallsPerSecond(rate) => {
                (rate / 1000.0 + simulation.random.random::<f64>()) as usize
            }
            Pacing::Concurrency(count) => count.saturating_sub(self.pending.len()),
        };
        self.start_calls(simulation, call_count);
    }

    pub fn list_refusals(&self, start_ms: Range<u64>) -> Vec<Overload> {
        let calls = self.calls.values().filter(|call| start_ms.contains(&call.start_ms));
        calls.filter_map(|call| call.result.err()).collect()
    }

    pub fn count_results(&self) -> u64 {
        self.calls.values().filter(|call| call.result.is_ok()).count() as u64
    }

    pub fn get_max_latency_ms(&self, start_ms: Range<u64>) -> u64 {
        let calls = self.calls.values().filter(|call| start_ms.contains(&call.start_ms));
        calls.map(|call| call.end_ms - call.start_ms).max().expect("some calls started")
    }

    /// Of the calls that were not refused.
    pub fn get_p99_latency_ms(&self, start_ms: Range<u64>) -> u64 {
        let calls = self
            .calls
            .values()
            .filter(|call| start_ms.contains(&call.start_ms) && call.result.is_ok());
        let mut latencies_ms: Vec<_> = calls.map(|call| call.end_ms - call.start_ms).collect();
        latencies_ms.sort_unstable();
        latencies_ms[latencies_ms.len() * 99 / 100]
    }

    /// For `add` and `work`, whose results count the target's deliveries.
    pub fn assert_order_of_each_path(&self) {
        let mut last_results = BTreeMap::new();
        for call in self.calls.values() {
            if let Ok(result) = call.result {
                let last_result = last_results.insert(call.path_index, result);
                assert!(last_result < Some(result), "call={call:?} follows result={last_result:?}");
            }
        }
    }
}

impl Simulation {
    /// Exactly the calls that were not refused have taken effect, once and in order. Each path that
    /// has calls must be one target of its own. `work_count` cannot show that, because it also counts
    /// a delivery that a failover discards before its commit.
    pub async fn assert_effects_match_results(&mut self, loads: &[Load]) {
        // Late requests arrive, and levels expire.
        self.run_loads(&mut [], 1100).await;
        for load in loads {
            let mut totals = BTreeMap::new();
            for call in load.calls.values() {
                let total = totals.entry(call.path_index).or_insert(0);
                *total += u64::from(call.result.is_ok());
                assert!(
                    call.result.is_err() || call.result == Ok(*total),
                    "call={call:?} total={total}"
                );
            }
            for (index, total) in totals {
                let arguments: ([(); 0], u64) = ([], 0);
                let call = load.paths[index][0].call::<u64>("add", &arguments);
                assert_eq!(self.wait_for(call).await.unwrap(), total + 1);
            }
        }
    }

    /// Returns the interval that it ran for.
    pub async fn run_loads(&mut self, loads: &mut [&mut Load], duration_ms: u64) -> Range<u64> {
        let start_ms = self.get_time_ms();
        for _ in 0..duration_ms {
            loads.iter_mut().for_each(|load| load.run_round(self));
            self.run_round().await;
        }
        start_ms..self.get_time_ms()
    }

    /// Starts no more calls, and waits for every answer.
    pub async fn finish_loads(&mut self, loads: &mut [&mut Load]) {
        loads.iter_mut().for_each(|load| load.pacing = Pacing::Concurrency(0));
        let deadline_ms = self.get_time_ms() + 60_000;
        while loads.iter().any(|load| !load.pending.is_empty()) {
            assert!(
                self.get_time_ms() < deadline_ms,
                "calls are unanswered after 60 simulated seconds"
            );
            self.run_loads(loads, 1).await;
        }
    }
}
