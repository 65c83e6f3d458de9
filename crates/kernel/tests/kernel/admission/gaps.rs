//! A call never runs before an earlier one to its target, or after a refused one that the program has not read.

use std::collections::VecDeque;

use futures::FutureExt;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatwork_client::{Cleanup, Error, Pending, Reference, RequestError, SessionOptions};
use vatwork_types::session::Command;

use super::simulation::Simulation;
use crate::support::*;

#[derive(Clone, Copy, PartialEq)]
enum Defect {
    /// The shard refuses it.
    UnknownName,
    /// The client refuses it.
    LongMethod,
}

struct Call {
    pending: Pending<vatwork_abi::Outcome>,
    defect: Option<Defect>,
    has_key: bool,
    /// How many calls to its target had been read when it was made.
    read_count: usize,
}

fn submit_call(
    root: &Reference,
    key: Option<String>,
    defect: Option<Defect>,
) -> Pending<vatwork_abi::Outcome> {
    let (mut method, mut arguments) = ("work".to_owned(), to_value(([(); 0], 0)));
    match defect {
        Some(Defect::UnknownName) => arguments.slots.push("object:1.1".parse().unwrap()),
        Some(Defect::LongMethod) => method = method.repeat(100),
        None => {}
    }
    let command =
        Command::Call { target: root.get_name(), method, arguments, names_promise: false };
    root.get_session().submit_raw_command(key, command)
}

/// The calls to one target, which the program reads in order.
#[derive(Default)]
struct History {
    /// The target is in another shard than the session.
    is_remote: bool,
    unread_calls: VecDeque<Call>,
    read_count: usize,
    run_count: u64,
    last_defect_index: Option<usize>,
    /// Of the last call that was refused, for any reason.
    last_refusal_index: Option<usize>,
}

impl History {
    /// Returns whether the oldest unread call has a result.
    fn read_result(&mut self) -> bool {
        let Some(call) = self.unread_calls.front_mut() else { return false };
        let Some(result) = tokio::task::unconstrained(&mut call.pending).now_or_never() else {
            return false;
        };
        let is_unread = |index: Option<usize>| index.is_some_and(|index| index >= call.read_count);
        match result {
            Ok(outcome) => {
                assert!(call.defect.is_none() && !is_unread(self.last_defect_index), "a gap");
                self.run_count += 1;
                assert_eq!(from_value::<u64>(&outcome.unwrap()), self.run_count);
            }
            Err(error) => {
                // The client cannot tell whether the shard has stored a resent key's refusal.
                let may_be_unknown = call.has_key && call.defect == Some(Defect::UnknownName);
                let is_unchecked =
                    matches!(error, Error::Refused(RequestError::UncheckedKey { .. }));
                assert!(!is_unchecked || (call.has_key && self.is_remote), "{error}");
                assert!(may_be_unknown || is_unchecked || !error.is_outcome_unknown(), "{error}");
                if is_unchecked || matches!(error, Error::Refused(RequestError::PredecessorRefused))
                {
                    assert!(is_unread(self.last_refusal_index), "every refusal had been read");
                } else {
                    assert!(call.defect.is_some(), "{error}");
                    // Reading one refusal tells the program that the calls behind it have failed too.
                    if !is_unread(self.last_refusal_index) {
                        self.last_defect_index = Some(self.read_count);
                    }
                }
                self.last_refusal_index = Some(self.read_count);
            }
        }
        self.unread_calls.pop_front();
        self.read_count += 1;
        true
    }
}

#[tokio::test(start_paused = true)]
async fn no_call_runs_after_an_unread_refusal_although_attempts_are_lost_or_late() {
    check_random_calls(|_| 0.0).await;
}

#[tokio::test(start_paused = true)]
async fn keyed_calls_keep_their_order_and_their_chain_although_attempts_are_lost_or_late() {
    check_random_calls(|seed| [1.0, 0.5, 0.1, 0.9][seed as usize % 4]).await;
}

async fn check_random_calls(get_key_probability: fn(u64) -> f64) {
    for seed in 0..12 {
        println!("seed={seed}");
        let mut key_random = ChaCha8Rng::seed_from_u64(!seed);
        let mut simulation = Simulation::new(2, seed).await;
        let cleanup = if seed % 3 == 0 { Cleanup::Manual } else { Cleanup::Automatic };
        let workers = [1, 1, 2].map(|shard| simulation.spawn_worker(shard)).into();
        let options = SessionOptions { cleanup, ..SessionOptions::default() };
        let roots = simulation.import_roots(&options, [(1, workers)]).await.remove(0);
        let mut histories =
            [false, false, true].map(|is_remote| History { is_remote, ..History::default() });
        (simulation.late_arrival_probability, simulation.loss_probability) = (0.8, 0.002);
        for call_index in 0..3000 {
            let index = simulation.random.random_range(0..3);
            let history = &mut histories[index];
            let defect = match simulation.random.random_range(0..100) {
                0 | 1 => Some(Defect::UnknownName),
                2 => Some(Defect::LongMethod),
                _ => None,
            };
            let has_key = key_random.random_bool(get_key_probability(seed));
            let pending =
                submit_call(&roots[index], has_key.then(|| call_index.to_string()), defect);
            let read_count = history.read_count;
            history.unread_calls.push_back(Call { pending, defect, has_key, read_count });
            match simulation.random.random_range(0..1000) {
                0..100 => while history.read_result() {},
                100..500 => simulation.run_round().await,
                500 => simulation.restart_leader(1),
                _ => {}
            }
        }
        simulation.loss_probability = 0.0;
        for (root, history) in roots.iter().zip(&mut histories) {
            while !history.unread_calls.is_empty() {
                if !history.read_result() {
                    simulation.run_round().await;
                }
            }
            let outcome = simulation.wait_for(submit_call(root, None, None)).await.unwrap();
            assert_eq!(from_value::<u64>(&outcome.unwrap()), history.run_count + 1);
            assert!(history.run_count > 0 && history.last_defect_index.is_some());
        }
        simulation.wait_for(roots[0].get_session().close()).await.unwrap();
        simulation.cluster.run_until_idle();
        assert_eq!(simulation.cluster.audit_state().table_row_counts.get("gaps"), None);
    }
}

#[tokio::test(start_paused = true)]
async fn keyed_repeat_behind_a_refusal_does_not_deny_that_its_key_has_run() {
    for shard in [1, 2] {
        let mut simulation = Simulation::new(2, 0).await;
        let (worker, options) = (simulation.spawn_worker(shard), SessionOptions::default());
        let first =
            simulation.import_roots(&options, [(1, vec![worker])]).await.remove(0).remove(0);
        let second =
            simulation.import_roots(&options, [(1, vec![worker])]).await.remove(0).remove(0);
        let submit_keyed_call = |root| submit_call(root, Some("payment".to_owned()), None);
        simulation.wait_for(submit_keyed_call(&first)).await.unwrap().unwrap();
        let _unread_call = submit_call(&second, None, Some(Defect::UnknownName));
        let error = simulation.wait_for(submit_keyed_call(&second)).await.unwrap_err();
        assert!(error.is_outcome_unknown(), "shard={shard} error={error}");
        // Reading that error starts a new chain.
        let outcome = simulation.wait_for(submit_call(&second, None, None)).await.unwrap();
        assert_eq!(from_value::<u64>(&outcome.unwrap()), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn keyed_and_numbered_calls_to_a_component_and_to_a_promise_of_it_keep_one_order() {
    for seed in 0..8 {
        println!("seed={seed}");
        let mut simulation = Simulation::new(1, seed).await;
        let cleanup = if seed % 3 == 0 { Cleanup::Manual } else { Cleanup::Automatic };
        let options = SessionOptions { cleanup, sheds_load: seed % 2 == 0, ..Default::default() };
        let workers = vec![simulation.spawn_worker(1)];
        let root = simulation.import_roots(&options, [(1, workers)]).await.remove(0).remove(0);
        let mut lookup = root.call_pipelined::<Reference>("identify", &());
        let promise = simulation.wait_for(lookup.get_promise()).await.unwrap();
        simulation.wait_for(lookup).await.unwrap();
        (simulation.late_arrival_probability, simulation.loss_probability) = (0.8, 0.02);
        let mut run_count = 0;
        for round in 0..30 {
            let submit_random_call = |index| {
                let target = if simulation.random.random_bool(0.2) { &promise } else { &root };
                let key = simulation.random.random_bool(0.6).then(|| format!("{round} {index}"));
                submit_call(target, key, None)
            };
            for pending in Vec::from_iter((0..20).map(submit_random_call)) {
                match simulation.wait_for(pending).await {
                    Err(Error::Overloaded { .. }) if options.sheds_load => {}
                    result => {
                        run_count += 1;
                        assert_eq!(from_value::<u64>(&result.unwrap().unwrap()), run_count);
                    }
                }
            }
        }
        assert!(run_count > 300, "run_count={run_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn keyed_calls_to_one_target_do_not_wait_for_each_others_acknowledgements() {
    let mut simulation = Simulation::new(1, 0).await;
    let workers = vec![simulation.spawn_worker(1)];
    let root =
        simulation.import_roots(&Default::default(), [(1, workers)]).await.remove(0).remove(0);
    let start_ms = simulation.get_time_ms();
    let calls =
        (0..200).map(|index| submit_call(&root, (index % 3 > 0).then(|| index.to_string()), None));
    simulation.wait_for(futures::future::try_join_all(calls)).await.unwrap();
    let duration_ms = simulation.get_time_ms() - start_ms;
    assert!(duration_ms < 100, "duration_ms={duration_ms}");
    assert_eq!(simulation.client.get_statistics().resend_count, 0);
}
