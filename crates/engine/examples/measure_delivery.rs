//! Times one `increment` delivery of the counter example in the sandbox alone.
//!
//! Usage: `cargo run --release --example measure_delivery -- target/components/counter_v1.wasm`

use std::{collections::BTreeMap, error::Error, time::Instant};

use vatwork_abi::{
    Completion, Delivery, Event, Syscall, SyscallResult, Value, codec::encode_value,
};
use vatwork_engine::{CompileMode, ModuleCache, WasmtimeEngine};
use vatwork_types::{engine::*, hash_module};

const DELIVERY_COUNT: u32 = 300_000;

/// Answers every syscall with `Done` and keeps the last request.
#[derive(Default)]
struct RecordingHandler(Vec<u8>);

impl SyscallHandler for RecordingHandler {
    fn handle_syscall(&mut self, request: &[u8], response: &mut Vec<u8>) -> SyscallFlow {
        request.clone_into(&mut self.0);
        postcard::to_io(&SyscallResult::Done, response).expect("writing to a Vec cannot fail");
        SyscallFlow::Continue
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let wasm = std::fs::read(std::env::args().nth(1).ok_or("expected the module's path")?)?;
    let engine = WasmtimeEngine::new(ModuleCache::new(CompileMode::Blocking));
    let hash = hash_module(&wasm);
    let start = Instant::now();
    engine.prepare_module(hash, wasm.into());
    println!("compile: {:?}", start.elapsed());
    let ModuleStatus::Ready(module) = engine.get_module_status(hash) else {
        return Err("invalid module".into());
    };

    let root = "object:1.1".parse()?;
    let encode_delivery =
        |event| postcard::to_stdvec(&Delivery { incarnation: 1, unix_time_us: 0, root, event });
    let mut handler = RecordingHandler::default();
    let delivery = encode_delivery(Event::Start { arguments: Value::null() })?;
    module.begin_execution(delivery, ExecutionLimits::default()).resume(&mut handler);
    let Syscall::WriteObject { record, .. } = postcard::from_bytes(&handler.0)? else {
        return Err("start did not write the root object".into());
    };
    let delivery = encode_delivery(Event::Message {
        object: root,
        kind: "Counter".into(),
        record,
        method: "increment".into(),
        arguments: encode_value(&BTreeMap::from([("amount", 2)]))?,
    })?;
    let expected = postcard::to_stdvec(&Completion::Return(encode_value(&2)?))?;

    let start = Instant::now();
    for _ in 0..DELIVERY_COUNT {
        let mut execution = module.begin_execution(delivery.clone(), ExecutionLimits::default());
        let status = execution.resume(&mut handler);
        let ExecutionStatus::Finished { output, .. } = status else { panic!("status={status:?}") };
        assert_eq!(output, expected);
    }
    println!("{} ns per delivery", (start.elapsed() / DELIVERY_COUNT).as_nanos());
    Ok(())
}
