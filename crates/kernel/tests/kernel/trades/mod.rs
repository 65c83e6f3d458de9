//! Whole trades, each with its own contract: what they cost, and that they leave nothing behind.

mod costs;
mod parties;

use std::{collections::BTreeMap, time::Duration};

use parties::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatwork_abi::{ModuleHash, codec::Slot, services::*};
use vatwork_kernel::KernelConfig;
use vatwork_types::{request::Response, session::*};

use crate::support::*;

const SHARD_COUNT: u32 = 4;

/// The hub is in shard 1, like the client's session.
struct Exchange {
    client: Client,
    module: ModuleHash,
    hub: Slot,
}

impl Exchange {
    fn new(config: KernelConfig) -> Self {
        let mut client = Client::with_config(SHARD_COUNT, config);
        let module = register_parties(&client.engine);
        let Response::Imported(spawner) =
            client.run_operation(SessionOperation::Import(Capability::Spawner))
        else {
            panic!("the Spawner was not imported");
        };
        let hub = client.try_spawn(1, module, Party::Hub { spawner: Slot(spawner), module });
        Self { hub: from_value::<Spawned>(&hub.unwrap()).root, client, module }
    }

    fn spawn_escrow(&mut self, shard: u32) -> Slot {
        let escrow = self.client.try_spawn(shard, self.module, Party::Escrow(LegCounts::default()));
        from_value::<Spawned>(&escrow.unwrap()).root
    }

    fn start_trade(&mut self, order: Order) -> u64 {
        self.client.submit_command(create_call(self.hub, "start_trade", order))
    }

    fn wait_for_decision(&mut self, request_id: u64) -> bool {
        match self.client.wait_for_response(request_id) {
            Response::Settled(Ok(is_settled)) => from_value(&is_settled),
            response => panic!("expected a decision, but got response={response:?}"),
        }
    }

    /// Lets every retention end, those of spawn keys included. The session stays open.
    fn end_retentions(&mut self) {
        self.client.discard_all_results();
        self.client.run_until_idle_for(TREE_IDLE_TIME);
        for _ in 0..2 * 27 {
            self.client.advance_time(Duration::from_secs(1800));
            self.client.run_operation(SessionOperation::KeepAlive);
            self.client.run_until_idle();
        }
    }

    /// Starts `trade_count` trades between random `escrows`, two in each round.
    fn run_random_trades(&mut self, escrows: &[Slot], trade_count: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(self.client.next_sequence);
        let mut requests = Vec::new();
        for index in 0..trade_count {
            let escrows = [(); 2].map(|()| escrows[random.random_range(0..escrows.len())]);
            let is_confirmed = random.random_bool(0.9);
            let order = Order {
                trade: Trade { escrows, is_confirmed },
                contract_shard: random.random_range(1..=SHARD_COUNT),
                spawn_key: random.random_bool(0.2).then(|| self.client.next_sequence.to_string()),
            };
            requests.push((self.start_trade(order), is_confirmed));
            if index % 2 == 1 {
                self.client.run_round();
            }
        }
        for (request_id, is_confirmed) in requests {
            assert_eq!(self.wait_for_decision(request_id), is_confirmed);
        }
    }

    /// The bytes that the kernels hold beyond their caches. Replaces every leader.
    fn measure_heap_bytes(&mut self) -> i64 {
        let measure_kernel = |shard| {
            // This reference keeps the rows, which are not the kernel's.
            let _state = self.client.get_shard(shard).state.clone();
            let mut kernel = self.client.depose_leader(shard);
            kernel.release_caches();
            -allocation_counter::measure(|| drop(kernel)).bytes_current
        };
        (1..=SHARD_COUNT).map(measure_kernel).sum()
    }
}

const BATCH_TRADE_COUNT: u64 = 200;

/// Runs `batch_count` batches of trades. Returns the rows of each table, and the bytes in memory, that then remain
/// beyond those of the same escrows without any trade.
fn measure_remains(escrow_count: u32, batch_count: u64) -> (BTreeMap<&'static str, u64>, i64) {
    let run_batches = |batch_count| {
        let exit_retention = Duration::from_secs(1);
        let mut exchange = Exchange::new(KernelConfig { exit_retention, ..Default::default() });
        let shards = (0..escrow_count).map(|index| index % SHARD_COUNT + 1);
        let escrows = Vec::from_iter(shards.map(|shard| exchange.spawn_escrow(shard)));
        for _ in 0..batch_count {
            exchange.run_random_trades(&escrows, BATCH_TRADE_COUNT);
            exchange.end_retentions();
        }
        let mut leg_count = 0;
        for escrow in escrows {
            let counts: LegCounts = exchange.client.call_method(escrow, "get_counts", ());
            assert_eq!([counts.finished, counts.proven], [counts.locked; 2]);
            leg_count += counts.locked;
        }
        assert_eq!(leg_count, 2 * BATCH_TRADE_COUNT * batch_count);
        exchange.end_retentions();
        (exchange.client.audit_state().table_row_counts, exchange.measure_heap_bytes())
    };
    let [(mut row_counts, heap_bytes), (idle_row_counts, idle_heap_bytes)] =
        [batch_count, 0].map(run_batches);
    row_counts.retain(|table, count| {
        *count = count.saturating_sub(idle_row_counts.get(table).copied().unwrap_or(0));
        *count > 0
    });
    (row_counts, heap_bytes - idle_heap_bytes)
}

#[test]
fn finished_trades_leave_no_rows_and_no_memory_that_grow_with_their_number() {
    let [(first_row_counts, first_bytes), (row_counts, heap_bytes)] =
        [10, 40].map(|batch_count| measure_remains(40, batch_count));
    // A shard has a row for each channel, and a row of `exit_bits` for 4,096 components.
    assert_eq!(row_counts, first_row_counts);
    let max_count = u64::from(SHARD_COUNT * SHARD_COUNT);
    assert!(row_counts.values().all(|count| *count <= max_count), "row_counts={row_counts:?}");
    // A hash table keeps the capacity of its largest batch. An entry for each trade would take 16 bytes or more.
    let max_bytes = first_bytes + 8 * 30 * BATCH_TRADE_COUNT as i64;
    assert!(heap_bytes <= max_bytes, "first_bytes={first_bytes} heap_bytes={heap_bytes}");
}

#[test]
fn escrow_keeps_no_index_after_its_last_trade() {
    let [(first_row_counts, first_bytes), (row_counts, heap_bytes)] =
        [400, 2400].map(|escrow_count| measure_remains(escrow_count, 20));
    assert_eq!(row_counts, first_row_counts);
    // It keeps the serial number of its last name.
    let max_bytes = first_bytes + 100 * 2000;
    assert!(heap_bytes <= max_bytes, "first_bytes={first_bytes} heap_bytes={heap_bytes}");
}
