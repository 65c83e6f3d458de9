//! A refusal by the operating system never becomes a guest's outcome.
//!
//! Resource limits apply to the whole process, so this binary has one test.
#![cfg(target_os = "linux")]

mod modules;

use std::{
    fs,
    panic::{AssertUnwindSafe, catch_unwind},
};

use modules::{assemble_module, create_manifest};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use vatwork_engine::{
    CompileMode, ModuleCache, WasmtimeEngine, check_address_space, describe_module,
};
use vatwork_types::{engine::*, hash_module};

/// Grows by the page count that the delivery's length gives, and traps on -1 as an allocator does.
const GROWING_BODY: &str = "
    (if (i32.eq (memory.grow (local.get $length)) (i32.const -1)) (then unreachable))
    (call $write_output (i32.const 0) (i32.const 0))";
/// 25 MiB, within the guest's limit.
const PAGE_COUNT: usize = 400;

struct NoSyscalls;

impl SyscallHandler for NoSyscalls {
    fn handle_syscall(&mut self, _: &[u8], _: &mut Vec<u8>) -> SyscallFlow {
        unreachable!("the module makes no syscall")
    }
}

/// Runs `operation` with `resource` limited to `headroom_bytes` above the usage in `status_field`.
/// Returns its result, or the message of its panic.
fn run_with_limit<T>(
    (resource, status_field): (Resource, &str),
    headroom_bytes: u64,
    operation: impl FnOnce() -> T,
) -> Result<T, String> {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let usage = status.lines().find_map(|line| line.strip_prefix(status_field)).unwrap();
    let usage_kib: u64 = usage.trim_end_matches("kB").trim().parse().unwrap();
    let original_limit = getrlimit(resource);
    let current = Some((usage_kib << 10) + headroom_bytes);
    setrlimit(resource, Rlimit { current, ..original_limit }).unwrap();
    let result = catch_unwind(AssertUnwindSafe(operation));
    setrlimit(resource, original_limit).unwrap();
    result.map_err(|panic| *panic.downcast().unwrap())
}

#[test]
fn refused_memory_stops_the_process_and_only_a_guests_own_failure_is_a_trap() {
    const DATA: (Resource, &str) = (Resource::Data, "VmData:");
    const ADDRESS_SPACE: (Resource, &str) = (Resource::As, "VmSize:");
    // A backtrace would need memory beyond the limits.
    std::panic::set_hook(Box::new(|panic| eprintln!("{panic}")));
    let wasm = assemble_module(&create_manifest(), "", GROWING_BODY);
    let engine = WasmtimeEngine::new(ModuleCache::new(CompileMode::Blocking));
    engine.prepare_module(hash_module(&wasm), wasm.clone().into());
    let ModuleStatus::Ready(module) = engine.get_module_status(hash_module(&wasm)) else {
        panic!("the module is invalid")
    };
    let grow_memory = |page_count: usize| {
        module.begin_execution(vec![0; page_count], Default::default()).resume(&mut NoSyscalls)
    };
    let assert_stopped =
        |message: String| assert!(message.contains("refused a resource"), "{message}");

    assert!(matches!(grow_memory(PAGE_COUNT), ExecutionStatus::Finished { .. }));
    // Past the 4 GiB that the memory's type can represent.
    assert!(matches!(grow_memory(1 << 17), ExecutionStatus::Trapped { .. }));
    assert_stopped(run_with_limit(DATA, 16 << 20, || grow_memory(PAGE_COUNT)).unwrap_err());
    assert_stopped(run_with_limit(ADDRESS_SPACE, 2 << 30, || describe_module(&wasm)).unwrap_err());

    check_address_space(2).unwrap();
    let refusal = run_with_limit(ADDRESS_SPACE, 64 << 30, || check_address_space(2)).unwrap();
    assert!(refusal.unwrap_err().to_string().contains("instance_count=512"));
}
