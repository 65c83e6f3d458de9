//! An upgrade's `start` has low limits, because the old version is paused while it runs.

use std::cell::Cell;

use vatwork_sdk::prelude::*;
use vatwork_testkit::{KernelConfig, TestCluster};

use crate::compiler::CURRENT_SDK;

const SOURCE: &str = r#"
    use std::collections::BTreeSet;
    use vatwork_sdk::prelude::*;

    const BATCH_LENGTH: u64 = 1000;

    #[data]
    pub struct Table { rows: Map<u64, u64>, ids: BTreeSet<u32> }

    #[object]
    impl Table {
        #[init]
        fn new(row_count: u64, id_count: u32) -> Self {
            let mut rows = Map::new();
            (0..row_count).for_each(|key| _ = rows.insert(&key, 1));
            Self { rows, ids: (0..id_count).collect() }
        }

        #[on_upgrade]
        fn convert(&mut self, mode: String) {
            match &*mode {
                "loop" => while std::hint::black_box(true) {},
                "rewrite" => self.double_rows(0..self.rows.len()),
                "background" => self.convert_batch(0),
                _ => {}
            }
        }

        #[timer]
        fn convert_batch(&mut self, start: u64) {
            self.double_rows(start..start + BATCH_LENGTH);
            if start + BATCH_LENGTH < self.rows.len() {
                set_timer(Duration::ZERO, Self::handlers().convert_batch(start + BATCH_LENGTH));
            }
        }

        fn double_rows(&mut self, keys: std::ops::Range<u64>) {
            keys.for_each(|key| _ = self.rows.update(&key, |value| *value *= 2));
        }

        pub fn get_sum(&self) -> u64 { self.rows.iter().map(|(_, value)| value).sum() }
    }

    component!(Table);
"#;

thread_local! {
    /// What each slice of a guest appears to take.
    static SLICE_CPU_TIME: Cell<Duration> = Cell::default();
    static CPU_TIME: Cell<Duration> = Cell::default();
}

/// A cluster whose CPU clock advances by `SLICE_CPU_TIME` at each reading.
pub fn create_timed_cluster() -> TestCluster {
    let read_thread_cpu_time = || CPU_TIME.replace(CPU_TIME.get() + SLICE_CPU_TIME.get());
    TestCluster::with_cpu_clock(1, KernelConfig::default(), read_thread_cpu_time)
}

struct Table {
    cluster: TestCluster,
    module: ModuleHash,
    root: AnyRef,
}

impl Table {
    fn new(row_count: u64, id_count: u32) -> Self {
        let mut cluster = create_timed_cluster();
        let module = cluster.upload_wasm(CURRENT_SDK.compile_optimized_module(SOURCE));
        let arguments = arguments! { row_count: row_count, id_count: id_count };
        let spawn = cluster.get_spawner().spawn(module, &arguments, Default::default());
        let root = cluster.call(spawn).unwrap().root;
        Self { cluster, module, root }
    }

    fn upgrade(&mut self, mode: &str) -> Result<(), String> {
        let admin = self.cluster.get_admin(self.root);
        let call = admin.upgrade(self.module, &arguments! { mode: mode }, Default::default());
        self.cluster.call(call).map(drop).map_err(|rejection| match rejection.get_error() {
            Some(ServiceError::StartFailed { message }) => message,
            _ => panic!("expected a failed start, not {rejection}"),
        })
    }

    fn get_sum(&mut self) -> u64 {
        self.cluster.call(self.root.invoke("get_sum", &())).unwrap()
    }
}

#[test]
fn long_start_fails_early_and_its_work_succeeds_in_the_background() {
    const ROW_COUNT: u64 = 30_000;
    let mut table = Table::new(ROW_COUNT, 0);
    for (mode, limit) in [("loop", "total_fuel=100000000. "), ("rewrite", "limit=20000. ")] {
        let message = table.upgrade(mode).unwrap_err();
        assert!(message.contains(limit), "{message}");
        assert!(message.contains("belongs in the background"), "{message}");
        assert_eq!(table.get_sum(), ROW_COUNT);
    }
    table.upgrade("background").unwrap();
    table.cluster.advance_time(Duration::from_secs(10));
    assert_eq!(table.get_sum(), 2 * ROW_COUNT);
}

/// A loop of cache misses takes 25 ms for each slice.
#[test]
fn start_that_is_slow_for_its_fuel_fails_at_the_limit_of_cpu_time() {
    let mut table = Table::new(10, 0);
    SLICE_CPU_TIME.set(Duration::from_millis(25));
    let message = table.upgrade("loop").unwrap_err();
    assert!(message.contains("cpu_time_ms=175 exceeds limit=150. "), "{message}");
    assert!(message.contains("belongs in the background"), "{message}");
    assert_eq!(table.get_sum(), 10);
    table.upgrade("rewrite").unwrap();
    assert_eq!(table.get_sum(), 20);
}

#[test]
fn start_can_rewrite_thousands_of_rows() {
    let mut table = Table::new(9000, 0);
    table.upgrade("rewrite").unwrap();
    assert_eq!(table.get_sum(), 18_000);
}

#[test]
fn component_whose_root_has_nearly_the_largest_size_can_be_upgraded() {
    let mut table = Table::new(0, 230_000);
    table.upgrade("").unwrap();
    SLICE_CPU_TIME.set(Duration::from_millis(1));
    let message = table.upgrade("loop").unwrap_err();
    assert!(message.contains("cpu_time_ms=303 exceeds limit=302. "), "{message}");
}
