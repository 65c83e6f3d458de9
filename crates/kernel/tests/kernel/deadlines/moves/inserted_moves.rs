//! No program can tell that a component has moved: directed tests run again, with their assertions unchanged, and with
//! a move of each component before each call.

use std::cell::Cell;

use vatwork_types::ShardId;

use super::*;

#[derive(Clone, Copy, Debug)]
struct InsertedMove {
    /// Among the calls of each [`Scenario`].
    call_index: usize,
    /// In the order of spawning.
    component_index: usize,
    /// The destination's number minus the home's, modulo the number of shards.
    shard_offset: u32,
}

thread_local! {
    static INSERTED_MOVE: Cell<Option<InsertedMove>> = const { Cell::new(None) };
    /// The most calls and components that a scenario has had, and the number of completed moves.
    static COUNTS: Cell<(usize, usize, usize)> = const { Cell::new((0, 0, 0)) };
}

impl Scenario {
    /// Precedes each call. A move cannot pass a broken link, so none begins during an outage.
    pub(in crate::deadlines) fn run_inserted_move(&mut self) {
        self.call_count += 1;
        let (call_count, component_count, move_count) = COUNTS.get();
        let call_count = call_count.max(self.call_count);
        let component_count = component_count.max(self.components.len());
        COUNTS.set((call_count, component_count, move_count));
        let Some(InsertedMove { component_index, shard_offset, .. }) =
            INSERTED_MOVE.get().filter(|inserted| inserted.call_index + 1 == self.call_count)
        else {
            return;
        };
        let Some(&(component, ShardId(home))) = self.components.get(component_index) else {
            return;
        };
        let destination = (home - 1 + shard_offset) % self.client.shards.len() as u32 + 1;
        if self.client.broken_links.is_empty() && destination != home {
            let request_id = self.client.submit_move(component.admin, destination, 5000);
            // The component may have terminated.
            if let Response::Settled(Ok(_)) = self.client.wait_for_response(request_id) {
                COUNTS.set((call_count, component_count, move_count + 1));
            }
        }
    }
}

/// Runs `test` without a move, and then once for each component, call and destination.
pub fn run_with_each_move(test: impl Fn()) {
    COUNTS.take();
    test();
    let (call_count, component_count, _) = COUNTS.get();
    for call_index in 0..call_count {
        for component_index in 0..component_count {
            for shard_offset in 1..3 {
                let inserted = InsertedMove { call_index, component_index, shard_offset };
                println!("{inserted:?}");
                INSERTED_MOVE.set(Some(inserted));
                test();
            }
        }
    }
    INSERTED_MOVE.take();
    assert!(COUNTS.get().2 >= call_count, "counts={:?}", COUNTS.get());
}

/// Defines a test in the module `with_moves` that calls [`run_with_each_move`] for each named test.
macro_rules! repeat_with_moves {
    ($($test:ident),+ $(,)?) => {
        mod with_moves {$(
            #[test]
            fn $test() {
                $crate::deadlines::moves::inserted_moves::run_with_each_move(super::$test);
            }
        )+}
    };
}
pub(crate) use repeat_with_moves;
