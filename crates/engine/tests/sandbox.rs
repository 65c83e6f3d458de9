//! The sandbox's limits and isolation, on modules written in the Wasm text format.

mod modules;

use std::rc::Rc;

use modules::{assemble_module, create_manifest};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vatwork_abi::Manifest;
use vatwork_engine::{CompileMode, ModuleCache, WasmtimeEngine, describe_module};
use vatwork_types::{engine::*, hash_module};

const LIMITS: ExecutionLimits =
    ExecutionLimits { total_fuel: 1_000_000, slice_fuel: 10_000, memory_bytes: 4 << 16 };

fn load_module(definitions: &str, deliver_body: &str) -> Rc<dyn GuestModule> {
    let wasm = assemble_module(&create_manifest(), definitions, deliver_body);
    let engine = WasmtimeEngine::new(ModuleCache::new(CompileMode::Background));
    let hash = hash_module(&wasm);
    assert!(matches!(engine.get_module_status(hash), ModuleStatus::Unknown));
    engine.prepare_module(hash, wasm.into());
    loop {
        match engine.get_module_status(hash) {
            ModuleStatus::Ready(module) => return module,
            ModuleStatus::Compiling => std::thread::sleep(std::time::Duration::from_millis(1)),
            ModuleStatus::Invalid { message, .. } => panic!("{message}"),
            ModuleStatus::Unknown => panic!("the prepared module was evicted"),
        }
    }
}

/// Answers each syscall with its request reversed.
struct ReversingHandler(SyscallFlow);

impl SyscallHandler for ReversingHandler {
    fn handle_syscall(&mut self, request: &[u8], response: &mut Vec<u8>) -> SyscallFlow {
        response.extend(request.iter().rev());
        self.0.clone()
    }
}

/// Returns the output or trap message, and the number of yields.
fn run_with_flow(
    module: &dyn GuestModule,
    input: &[u8],
    flow: SyscallFlow,
) -> (Result<Vec<u8>, String>, u32) {
    let mut execution = module.begin_execution(input.to_vec(), LIMITS);
    let mut yield_count = 0;
    loop {
        match execution.resume(&mut ReversingHandler(flow.clone())) {
            ExecutionStatus::Yielded => yield_count += 1,
            ExecutionStatus::Finished { output, .. } => return (Ok(output), yield_count),
            ExecutionStatus::Trapped { message } => return (Err(message), yield_count),
        }
    }
}

fn run_delivery(module: &dyn GuestModule, input: &[u8]) -> Result<Vec<u8>, String> {
    run_with_flow(module, input, SyscallFlow::Continue).0
}

#[test]
fn syscall_handler_can_answer_yield_or_trap() {
    let module = load_module(
        "",
        "(call $read_input (i32.const 0))
         (local.set $length (call $syscall (i32.const 0) (local.get $length)))
         (call $read_input (i32.const 0))
         (call $write_output (i32.const 0) (local.get $length))",
    );
    assert_eq!(**module.get_manifest(), create_manifest());
    assert_eq!(run_with_flow(&*module, b"abc", SyscallFlow::Continue), (Ok(b"cba".into()), 0));
    let trap = SyscallFlow::Trap { message: "refused".into() };
    assert_eq!(run_with_flow(&*module, b"abc", trap), (Err("refused".into()), 0));
    assert_eq!(run_with_flow(&*module, b"xy", SyscallFlow::Yield), (Ok(b"yx".into()), 1));
}

#[test]
fn memory_and_globals_carry_nothing_after_a_return_a_trap_or_growth() {
    let module = load_module(
        "(global $count (mut i32) (i32.const 5))",
        "(global.set $count (i32.add (global.get $count) (i32.const 1)))
         (i32.store8 (i32.const 0) (i32.add (i32.load8_u (i32.const 0)) (i32.const 1)))
         (i32.store8 (i32.const 1) (global.get $count))
         (i32.store8 (i32.const 2) (memory.size))
         (if (i32.eq (local.get $length) (i32.const 1)) (then unreachable))
         (if (i32.eq (local.get $length) (i32.const 2)) (then (drop (memory.grow (i32.const 1)))))
         (call $write_output (i32.const 0) (i32.const 3))",
    );
    for previous_input in ["", "1", "22"] {
        let previous_result = run_delivery(&*module, previous_input.as_bytes());
        assert_eq!(previous_result.is_err(), previous_input == "1");
        assert_eq!(run_delivery(&*module, b""), Ok(vec![1, 6, 1]));
    }
}

#[test]
fn every_kind_of_write_is_undone_at_any_address() {
    let (integer, vector) = ("(i64.const -1)", "(v128.const i64x2 -1 -1)");
    let stores = [
        ("i32.store i32.store8 i32.store16", "", "(i32.const -1)"),
        ("i64.store i64.store8 i64.store16 i64.store32", "", integer),
        ("f32.store", "", "(f32.const -0.1)"),
        ("f64.store", "", "(f64.const -0.1)"),
        ("v128.store", "", vector),
        ("v128.store8_lane v128.store16_lane v128.store32_lane v128.store64_lane", "0", vector),
    ];
    let address = "(local.get $length)";
    let mut writes = vec![format!("(call $read_input {address})")];
    for size in [0, 240, 242, 256, 258, 1026, 5000] {
        for (names, lane, value) in stores {
            let create_store = |name| format!("({name} offset={size} {lane} {address} {value})");
            writes.extend(names.split(' ').map(create_store));
        }
        for name in ["memory.fill", "memory.copy", "memory.init $passive"] {
            writes.push(format!("({name} {address} (i32.const 9001) (i32.const {size}))"));
        }
    }
    let text = "x".repeat(15_000);
    let definitions = format!(r#"(data $passive "{text}") (data (i32.const 9000) "{text}")"#);
    for write in writes {
        let body = format!(
            "(if (local.get $length) (then {write} unreachable))
             (call $write_output (i32.const 0) (i32.const 65536))"
        );
        let module = load_module(&definitions, &body);
        let initial_memory = run_delivery(&*module, b"").unwrap();
        for address in [1, 1023, 1024, 3071, 8999, 23_999, 65_535] {
            run_delivery(&*module, &vec![1; address]).unwrap_err();
            let memory = run_delivery(&*module, b"").unwrap();
            assert!(memory == initial_memory, "write={write} address={address}");
        }
    }
}

/// Random stores, assignments and control flow, in which every store goes through `$a` or `$b`.
fn generate_statements(random: &mut ChaCha8Rng, depth: u32) -> String {
    let generate_statement = |random: &mut ChaCha8Rng| {
        let local = ["$a", "$b"][random.random_range(..2usize)];
        let offset = [0, 8, 239, 240, 2000][random.random_range(..5usize)];
        let address = "(call $draw)";
        let condition = "(i32.and (call $draw) (i32.const 1))";
        let store =
            |value: &str| format!("(i32.store offset={offset} (local.get {local}) {value})");
        let kind = random.random_range(..if depth < 3 { 12u32 } else { 7 });
        let mut nest = || generate_statements(random, depth + 1);
        match kind {
            0..=3 => store("(i32.const -1)"),
            4 => store(&format!("(local.tee {local} {address})")),
            5 => format!("(local.set {local} {address})"),
            6 => format!("(global.set $frame (local.tee {local} {address}))"),
            7 => format!("(if {condition} (then {}) (else {}))", nest(), nest()),
            8 => format!("(block {} (br_if 0 {condition}) {})", nest(), nest()),
            9 => store(&format!("(block (result i32) {} (i32.const -1))", nest())),
            10 => format!(
                "(local.get {local}) (loop (param i32) (i32.store (i32.const -1)) (drop (br_if 0 {address} {condition})))"
            ),
            _ => format!("(loop {} (br_if 0 {condition}))", nest()),
        }
    };
    (0..3).map(|_| generate_statement(random)).collect()
}

#[test]
fn stores_that_share_a_barrier_are_undone_on_every_path() {
    let definitions = "(global $frame (mut i32) (i32.const 0)) (global $state (mut i32) (i32.const 0))
        (func $draw (result i32)
          (global.set $state (i32.add (i32.mul (global.get $state) (i32.const 1664525)) (i32.const 12345)))
          (i32.shr_u (global.get $state) (i32.const 17)))";
    for seed in 0..150 {
        let statements = generate_statements(&mut ChaCha8Rng::seed_from_u64(seed), 0);
        let body = format!(
            "(local $a i32) (local $b i32) (global.set $state (local.get $length))
             (if (local.get $length) (then {statements} {statements} unreachable))
             (call $write_output (i32.const 0) (i32.const 65536))"
        );
        let module = load_module(definitions, &body);
        let initial_memory = run_delivery(&*module, b"").unwrap();
        for length in 1..20 {
            run_delivery(&*module, &vec![0; length]).unwrap_err();
            let memory = run_delivery(&*module, b"").unwrap();
            assert!(memory == initial_memory, "seed={seed} length={length}");
        }
    }
}

#[test]
fn global_of_any_type_can_be_set_like_a_stack_pointer() {
    for (value_type, value) in [
        ("i32", "i32.const 1"),
        ("i64", "i64.const 1"),
        ("f32", "f32.const 1"),
        ("f64", "f64.const 1"),
        ("v128", "v128.const i64x2 1 1"),
        ("funcref", "ref.null func"),
    ] {
        let module = load_module(
            &format!("(global $global (mut {value_type}) ({value}))"),
            &format!(
                "(local $copy {value_type}) (global.set $global (local.tee $copy ({value})))
                 (call $write_output (i32.const 0) (i32.const 1))"
            ),
        );
        assert_eq!(run_delivery(&*module, b""), Ok(vec![0]), "value_type={value_type}");
    }
}

#[test]
fn endless_loops_yield_and_then_run_out_of_fuel() {
    for iteration in [
        "",
        "(drop (call $syscall (i32.const 0) (i32.const 1000)))",
        "(memory.fill (i32.const 0) (i32.const 1) (i32.const 8000))",
    ] {
        let module = load_module("", &format!("(loop $again {iteration} (br $again))"));
        let (result, yield_count) = run_with_flow(&*module, b"", SyscallFlow::Continue);
        assert_eq!(result, Err("out of fuel: the limit is total_fuel=1000000".into()));
        assert!(yield_count >= 50, "iteration={iteration:?} yield_count={yield_count}");
    }
}

#[test]
fn bulk_memory_instructions_cost_fuel_in_proportion_to_their_length() {
    let fill = "(memory.fill (i32.const 0) (i32.const 1) (i32.const 65536))";
    let finish = "(loop) (call $write_output (i32.const 0) (i32.const 0))";
    let module = load_module("", &(fill.repeat(1000) + finish));
    assert!(run_delivery(&*module, b"").unwrap_err().starts_with("out of fuel"));
}

#[test]
fn each_trap_names_its_cause() {
    let write_output = "(call $write_output (i32.const 0) (i32.const 0))";
    for (body, expected) in [
        ("(call $read_input (i32.const 0)) (call $panic (i32.const 0) (i32.const 5))", "input"),
        ("(drop (memory.grow (i32.const 4)))", "memory_bytes=327680 exceeds the limit of 262144"),
        ("(call $deliver (i32.const 0))", "call stack exhausted"),
        ("(drop (i32.load (i32.const -16)))", "stack overflow"),
        ("(i32.store (i32.const -16) (i32.const 1))", "stack overflow"),
        ("(call $read_input (i32.const 65535))", "outside guest memory"),
        ("(drop (call $syscall (i32.const -1) (i32.const 2)))", "outside guest memory"),
        ("(call $write_output (i32.const 0) (i32.const -1))", "exceeds the limit"),
        (&write_output.repeat(2), "called twice"),
        ("", "without calling write_output"),
    ] {
        let message = run_delivery(&*load_module("", body), b"input").unwrap_err();
        assert!(message.contains(expected), "body={body:?} message={message:?}");
    }
}

#[test]
fn each_refused_module_names_its_cause() {
    let valid = create_manifest();
    let rootless = Manifest { root_kind: "Missing".into(), ..create_manifest() };
    let repeated = Manifest { kinds: [&valid.kinds[..]; 2].concat(), ..create_manifest() };
    let set_table = "(table.set (i32.const 0) (ref.null func))";
    for (wasm, expected) in [
        (b"plain text".to_vec(), "not a WebAssembly module"),
        (assemble_module(&valid, "", "")[..40].to_vec(), "unexpected end"),
        (vec![0; 9 << 20], "exceeds the limit"),
        (wat::parse_str("(module)").unwrap(), "does not export `memory`"),
        (wat::parse_str(r#"(module (memory (export "memory") 1))"#).unwrap(), "vatwork_describe"),
        (wat::parse_str("(module (memory 97))").unwrap(), "page_count=97"),
        (assemble_module(&valid, r#"(import "wasi" "exit" (func))"#, ""), "wasi::exit"),
        (assemble_module(&valid, "(func $init) (start $init)", ""), "start function"),
        (assemble_module(&valid, "(table 1 funcref)", set_table), "table.set"),
        (assemble_module(&valid, "", "(data.drop 0)"), "data.drop"),
        (assemble_module(&valid, "(memory 1)", ""), "multiple memories"),
        (assemble_module(&valid, "", "(drop (i32.atomic.load (i32.const 0)))"), "threads"),
        (assemble_module(&valid, "", "(i32.store8 1 (i32.const 0) (i32.const 0))"), "alignment"),
        (assemble_module(&rootless, "", ""), "root_kind=\"Missing\""),
        (assemble_module(&repeated, "", ""), "kind \"Root\" twice"),
    ] {
        let message = describe_module(&wasm).unwrap_err().message;
        assert!(message.contains(expected), "expected={expected:?} message={message:?}");
    }
}

#[test]
fn module_that_is_costly_to_compile_is_refused() {
    let create_body =
        |local_count, loop_count| "(local i32)".repeat(local_count) + &"(loop)".repeat(loop_count);
    describe_module(&assemble_module(&create_manifest(), "", &create_body(0, 8_800))).unwrap();
    for (definitions, body, expected) in [
        (String::new(), create_body(0, 8_900), "function_index=5 cost="),
        (String::new(), create_body(2_000, 2_000), "function_index=5 cost="),
        (format!("(func {})", create_body(2_000, 450)).repeat(50), String::new(), "module_cost="),
        ("(func)".repeat(16_383), String::new(), "function_count=16385"),
    ] {
        let wasm = assemble_module(&create_manifest(), &definitions, &body);
        let message = describe_module(&wasm).unwrap_err().message;
        assert!(message.contains(expected), "expected={expected:?} message={message:?}");
    }
}

#[test]
fn end_of_the_decoding_renews_the_fuel_and_the_memory_once() {
    let use_fuel = "(local.set $length (i32.const 100000))
        (loop (br_if 0 (local.tee $length (i32.sub (local.get $length) (i32.const 1)))))";
    for (step, expected_trap) in
        [("(drop (memory.grow (i32.const 3)))", "exceeds the limit"), (use_fuel, "out of fuel")]
    {
        let run_steps = |steps: &[&str]| {
            let body =
                format!("{} (call $write_output (i32.const 0) (i32.const 0))", steps.concat());
            run_delivery(&*load_module("", &body), b"input")
        };
        let read = "(call $read_input (i32.const 0))";
        assert_eq!(run_steps(&[read, step, read, step]), Ok(Vec::new()));
        for steps in [&[read, step, step][..], &[read, step, read, step, read, step]] {
            let trap = run_steps(steps).unwrap_err();
            assert!(trap.contains(expected_trap), "{trap}");
        }
    }
}
