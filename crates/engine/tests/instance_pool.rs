//! The reuse of instances. The count of misses covers the whole process, so this binary has one test.

mod modules;

use std::rc::Rc;

use modules::{assemble_module, create_manifest};
use vatwork_engine::{CompileMode, ModuleCache, WasmtimeEngine, get_instance_miss_count};
use vatwork_types::{engine::*, hash_module};

const ROUND_COUNT: u64 = 10;

struct NoSyscalls;

impl SyscallHandler for NoSyscalls {
    fn handle_syscall(&mut self, _: &[u8], _: &mut Vec<u8>) -> SyscallFlow {
        unreachable!("the modules make no syscall")
    }
}

/// Calls distinct modules in turn, each of which writes to `written_bytes` of its memory. Returns
/// the misses of an average round after the first.
fn measure_misses(module_count: usize, written_bytes: usize) -> u64 {
    let engine = WasmtimeEngine::new(ModuleCache::new(CompileMode::Blocking));
    let body = format!(
        "(memory.fill (i32.const 0) (i32.const 1) (i32.const {written_bytes}))
         (call $write_output (i32.const 0) (i32.const 0))"
    );
    let load_module = |index: usize| {
        let definitions = format!("(global i32 (i32.const {index}))");
        let wasm = assemble_module(&create_manifest(), &definitions, &body);
        let wasm = set_page_count(&wasm, written_bytes.div_ceil(64 << 10) as u8);
        engine.prepare_module(hash_module(&wasm), wasm.clone().into());
        match engine.get_module_status(hash_module(&wasm)) {
            ModuleStatus::Ready(module) => module,
            _ => panic!("module index={index} is invalid"),
        }
    };
    let modules: Vec<Rc<dyn GuestModule>> = (0..module_count).map(load_module).collect();
    let run_round = || {
        for module in &modules {
            let mut execution = module.begin_execution(Vec::new(), Default::default());
            while matches!(execution.resume(&mut NoSyscalls), ExecutionStatus::Yielded) {}
        }
    };
    run_round();
    let previous_count = get_instance_miss_count();
    (0..ROUND_COUNT).for_each(|_| run_round());
    (get_instance_miss_count() - previous_count).div_ceil(ROUND_COUNT)
}

/// Replaces the initial size of one page in the memory section. `page_count` is below 128.
fn set_page_count(wasm: &[u8], page_count: u8) -> Vec<u8> {
    const MEMORY_SECTION: [u8; 5] = [5, 3, 1, 0, 1];
    let index = wasm.windows(5).position(|bytes| bytes == MEMORY_SECTION).unwrap();
    [&wasm[..index + 4], &[page_count], &wasm[index + 5..]].concat()
}

#[test]
fn pool_is_bounded_by_memory_and_one_module_too_many_misses_rarely() {
    assert_eq!(measure_misses(100, 1000), 0);
    assert_eq!(measure_misses(15, 4 << 20), 0);
    let miss_count = measure_misses(17, 4 << 20);
    assert!((2..=8).contains(&miss_count), "miss_count={miss_count}");
}
