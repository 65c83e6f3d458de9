//! Compares the keys of a name with one map, under random sessions, moves, faults, exits, deployments and quotas.
//!
//! Each namespace and key adds another bit to a total, so a second run shows as a carry.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::*;

const KEY_COUNT: u64 = 10;
const QUOTA_BYTES: u64 = 96 << 10;
/// The first and the second are the same namespace.
const SESSION_KIND_COUNT: usize = 4;

#[derive(Clone, Copy)]
struct Caller {
    namespace: u64,
    process: Process,
    root: Slot,
}

struct Submission {
    process: Process,
    operation: SessionOperation,
    request_id: u64,
    amount: u64,
    /// An earlier submission of the key had succeeded when this one was sent.
    is_known_repeat: bool,
}

/// The sets of keys are bit masks of their amounts.
struct Model {
    client: Client,
    random: ChaCha8Rng,
    submissions: Vec<Submission>,
    /// Those that were sent in the current round.
    sent_keys: u64,
    /// Those that a running component has been sent and a session has acknowledged.
    acknowledged_keys: u64,
    succeeded_keys: u64,
    session_count: u64,
    refusals: BTreeSet<(&'static str, bool)>,
}

impl Model {
    fn choose_shard(&mut self) -> u32 {
        self.random.random_range(1..=3)
    }

    fn open_callers(&mut self, component: ComponentId) -> Vec<Caller> {
        let open_caller = |(kind, shard): (usize, u32)| {
            self.session_count += 1;
            let (namespace, session_key) = match kind {
                0 => (0, format_unnamed_key(self.session_count)),
                1 => (0, format_sessionless_key(component)),
                _ => (kind as u64 - 1, format!("desk {kind}")),
            };
            let (process, root) =
                open_long_session(&mut self.client, shard, &session_key, component);
            Caller { namespace, process, root }
        };
        let pairs =
            (0..SESSION_KIND_COUNT).flat_map(|kind| (1..=3).map(move |shard| (kind, shard)));
        pairs.map(open_caller).collect()
    }

    fn submit_key(&mut self, Caller { namespace, mut process, root }: Caller, key: u64) {
        // Two bits for each key keep a carry from reaching the next one.
        let amount = 1 << (2 * (namespace * KEY_COUNT + key));
        self.sent_keys |= amount;
        let create_command = if key.is_multiple_of(3) { create_send } else { create_call };
        let command = create_command(root, "add", amount);
        let operation = process.create_submission(Some(&key.to_string()), command);
        self.send_submission(process, operation, amount);
    }

    fn send_submission(
        &mut self,
        process: Process,
        operation: SessionOperation,
        amount: u64,
    ) -> u64 {
        let request_id = process.send_operation(&mut self.client, operation.clone());
        let is_known_repeat = self.succeeded_keys & amount != 0;
        self.submissions.push(Submission {
            process,
            operation,
            request_id,
            amount,
            is_known_repeat,
        });
        request_id
    }

    fn check_responses(&mut self) {
        for Submission { request_id, amount, is_known_repeat, .. } in &self.submissions {
            if is_acknowledged(&self.client, *request_id) {
                self.acknowledged_keys |= amount;
            }
            match self.client.find_final_response(*request_id) {
                Some(Response::Settled(Ok(_)) | Response::Done) => self.succeeded_keys |= amount,
                // These two ask for a repetition.
                None
                | Some(Response::Refused(
                    RequestError::Overloaded { .. } | RequestError::Moved { .. },
                )) => {}
                Some(Response::Refused(error)) => {
                    let (text, is_unknown) = (error.to_string(), error.is_outcome_unknown());
                    assert!(is_unknown || !is_known_repeat, "a key has run, but got error={text}");
                    let cause = ["target's shard exceed", "client_bytes", "conflict"]
                        .into_iter()
                        .find(|cause| text.contains(cause));
                    self.refusals.insert((cause.unwrap_or_else(|| panic!("{text}")), is_unknown));
                }
                Some(response) => panic!("response={response:?}"),
            }
        }
    }

    fn run_random_step(&mut self, component: ComponentId) {
        let shard = self.choose_shard();
        match self.random.random_range(0..12) {
            0 => self.client.restart_leader(shard),
            1 => self.client.frames.clear(),
            2..4 => {
                let (now, destination) = (self.client.now, ShardId(self.choose_shard()));
                let kernel = &mut self.client.get_shard(shard).kernel;
                kernel.start_unrequested_move(now, component, destination, Duration::from_secs(5));
            }
            4..6 => self.client.run_slice(shard),
            6 => self.client.run_for(Duration::from_millis(10)),
            _ => self.client.run_round(),
        }
        self.check_responses();
    }

    /// Fills the quota of a random shard with one result, until the returned session is closed.
    fn fill_session_quota(&mut self, component: ComponentId) -> Process {
        let shard = self.choose_shard();
        let (mut process, root) = open_long_session(&mut self.client, shard, "large", component);
        let call = create_call(root, "echo", "x".repeat(2 * QUOTA_BYTES as usize));
        process.run_command(&mut self.client, None, call);
        process
    }

    /// Sends new keys that add nothing, until one is refused.
    fn fill_key_quota(&mut self, component: ComponentId) {
        let shard = self.choose_shard();
        for batch in 0.. {
            let (mut process, root) = open_with_root(&mut self.client, shard, "filler", component);
            let is_full = (0..50).any(|index| {
                let (key, call) = (format!("{batch} {index}"), create_call(root, "add", 0));
                matches!(
                    process.run_command(&mut self.client, Some(&key), call),
                    Response::Refused(_)
                )
            });
            let close =
                process.create_request(SessionOperation::ForceClose { discards_keys: true });
            self.client.run_request(shard, close);
            if is_full {
                break;
            }
        }
    }

    /// Repeats each submission, since a failover loses responses.
    fn finish_submissions(&mut self) {
        self.client.run_until_idle();
        self.check_responses();
        for Submission { process, operation, amount, .. } in std::mem::take(&mut self.submissions) {
            let request_id = self.send_submission(process, operation, amount);
            self.client.wait_for_response(request_id);
        }
        self.client.run_until_idle();
        self.check_responses();
        self.submissions.clear();
    }

    fn run_deployments(&mut self, seed: u64) {
        let shard = self.choose_shard();
        let (mut service, mut total) = (self.client.spawn_service(shard), 0);
        for round in 0..4 {
            let component = self.client.identify_owner(service.root);
            let callers = self.open_callers(component);
            let is_key_quota_full = round == 3 && seed.is_multiple_of(4);
            if is_key_quota_full {
                self.fill_key_quota(component);
            }
            let filler = self.random.random_bool(0.4).then(|| self.fill_session_quota(component));
            for _ in 0..40 {
                let caller = *callers.choose(&mut self.random).unwrap();
                let key = self.random.random_range(0..(4 + 2 * round));
                self.submit_key(caller, key);
                self.run_random_step(component);
            }
            self.finish_submissions();
            let refused_keys = std::mem::take(&mut self.sent_keys) & !self.acknowledged_keys;
            assert!(
                refused_keys == 0 || is_key_quota_full || filler.is_some(),
                "seed={seed} round={round} has no full quota, but refused_keys={refused_keys:#b}"
            );
            if let Some(filler) = filler {
                filler.run_operation(&mut self.client, SessionOperation::Close);
            }
            total += self.client.call_method::<u64>(service.root, "add", 0);
            assert_eq!(total, self.acknowledged_keys, "seed={seed} round={round}");
            let shard = self.choose_shard();
            service = deploy_successor(&mut self.client, &service, shard);
        }
        self.client.run_until_idle();
        self.client.audit_state();
    }
}

/// Each acknowledged key runs exactly once, no other one runs, and no refusal denies that a key has run.
/// Unless a quota is full, each sent key is acknowledged.
#[test]
fn keys_behave_as_one_map_under_random_moves_failovers_deployments_and_quotas() {
    let mut refusals = BTreeSet::new();
    for seed in 0..40 {
        let config = KernelConfig { client_quota_bytes: QUOTA_BYTES, ..KernelConfig::default() };
        let mut model = Model {
            client: Client::with_config(3, config),
            random: ChaCha8Rng::seed_from_u64(seed),
            submissions: Vec::new(),
            sent_keys: 0,
            acknowledged_keys: 0,
            succeeded_keys: 0,
            session_count: 0,
            refusals,
        };
        model.run_deployments(seed);
        refusals = model.refusals;
    }
    // Each quota has refused a key both before and after its lookup.
    assert_eq!(refusals.len(), 5, "refusals={refusals:?}");
}
