//! The commits, writes and reads of a trade. See `journal/design/cost-of-a-trade.md`.

use super::*;

/// The contract is in shard 2, and each escrow in a shard of its own.
fn create_remote_order(exchange: &mut Exchange) -> impl Fn() -> Order + use<> {
    let escrows = [3, 4].map(|shard| exchange.spawn_escrow(shard));
    move || Order {
        trade: Trade { escrows, is_confirmed: true },
        contract_shard: 2,
        spawn_key: None,
    }
}

/// Runs one trade, while the hub's shard calls a component in each other one every `call_interval` rounds.
/// Returns the commits of the other shards, and the rounds from the decision until both escrows have their proofs.
fn measure_exit(call_interval: Option<u64>, has_trade: bool) -> (u64, u64) {
    let mut exchange = Exchange::new(KernelConfig::default());
    let create_order = create_remote_order(&mut exchange);
    let bystanders = [2, 3, 4].map(|shard| exchange.client.spawn_service(shard).root);
    let request_id = exchange.start_trade(create_order());
    exchange.wait_for_decision(request_id);
    exchange.client.run_until_idle_for(TREE_IDLE_TIME);
    let count_proofs = |client: &Client| {
        [3, 4].iter().map(|shard| client.get_statistics(*shard).notification_count).sum::<u64>()
    };
    let (mut request_id, mut commit_count, mut proof_round_count) = (None, 0, 0);
    let initial_proof_count = count_proofs(&exchange.client);
    for round in 0..1200 {
        if call_interval.is_some_and(|interval| round % interval == 0) {
            for bystander in bystanders {
                exchange.client.submit_command(create_call(bystander, "add", 1));
            }
        }
        if has_trade && round == 1001 {
            request_id = Some(exchange.start_trade(create_order()));
        }
        let client = &mut exchange.client;
        std::mem::take(&mut client.frames)
            .into_iter()
            .for_each(|frame| client.deliver_frame(frame));
        for shard in 1..=SHARD_COUNT {
            let previous_count = client.traffic.commit_count;
            client.run_slice(shard);
            while client.commit_batch(shard) {}
            commit_count += (client.traffic.commit_count - previous_count) * u64::from(shard > 1);
        }
        client.advance_time(ROUND_TIME);
        let is_decided = request_id.is_some_and(|id| client.find_final_response(id).is_some());
        proof_round_count +=
            u64::from(is_decided && count_proofs(client) < initial_proof_count + 2);
    }
    (commit_count, proof_round_count)
}

#[test]
fn exit_in_busy_shards_takes_no_commit_of_its_own() {
    let [(commit_count, proof_round_count), (bystander_commit_count, _)] =
        [true, false].map(|has_trade| measure_exit(Some(20), has_trade));
    // The start, the request for the locks, each lock, and the decision.
    assert_eq!(commit_count - bystander_commit_count, 5);
    assert!(proof_round_count <= 2 * 20 + 2, "proof_round_count={proof_round_count}");
}

#[test]
fn exit_in_idle_shards_is_not_delayed() {
    assert_eq!(measure_exit(None, true).1, 2);
}

#[test]
fn proof_arrives_soon_although_the_traffic_of_its_shards_ends() {
    let mut exchange = Exchange::new(KernelConfig::default());
    let create_order = create_remote_order(&mut exchange);
    for _ in 0..100 {
        let request_id = exchange.start_trade(create_order());
        exchange.wait_for_decision(request_id);
    }
    exchange.client.run_for(Duration::from_millis(30));
    assert_eq!(exchange.client.get_statistics(3).notification_count, 100);
}

#[test]
fn exit_writes_and_scans_nothing_for_the_tables_that_its_component_has_not_used() {
    let mut exchange = Exchange::new(KernelConfig::default());
    let create_order = create_remote_order(&mut exchange);
    let [_, read_count] = [(); 2].map(|()| {
        let state = exchange.client.get_shard(2).state.clone();
        let (previous_count, request_id) =
            (state.read_count.get(), exchange.start_trade(create_order()));
        exchange.wait_for_decision(request_id);
        // Its last messages, its deadline and its reference table.
        assert_eq!(exchange.client.get_statistics(2).pending_sweep_count, 3);
        exchange.client.run_until_idle();
        state.read_count.get() - previous_count
    });
    assert!(read_count <= 44, "read_count={read_count}");
}
