//! Methods that use legal input at or near the documented limits.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
pub struct Probe {
    resolvers: Vec<Resolver<u64>>,
    handled_count: u64,
}

#[object]
impl Probe {
    pub fn get_handled_count(&self) -> u64 {
        self.handled_count
    }

    pub fn echo(&self, value: AnyValue) -> AnyValue {
        value
    }

    pub fn fill_memory(&self, byte_count: u32, round_count: u64) {
        let mut buffer = vec![0_u8; byte_count as usize];
        for round in 0..round_count {
            std::hint::black_box(&mut buffer).fill(round as u8);
        }
    }

    pub fn write_logs(&self, text: String, repetition_count: u32, record_count: u32) {
        let message = text.repeat(repetition_count as usize);
        for _ in 0..record_count {
            info!("{message}");
        }
    }

    pub fn raise_panic(&self, text: String) {
        panic!("{text}");
    }

    /// Never answers.
    pub fn wait_forever(&mut self) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        self.resolvers.push(resolver);
        reply
    }

    pub fn check_order(&self, is_valid: bool) -> Result<u64> {
        if is_valid { Ok(1) } else { Err("insufficient funds".into()) }
    }

    /// Starts `worker_count` independent workflows, each of which makes `step_count` calls in turn.
    pub fn start_workflows(
        &self,
        callee: ProbeRef,
        worker_count: u32,
        step_count: u32,
        is_valid: bool,
        is_measured: bool,
    ) {
        for _ in 0..worker_count {
            callee.check_order(is_valid).watch(Self::handlers().continue_workflow(
                callee,
                step_count - 1,
                is_valid,
                is_measured,
            ));
        }
    }

    #[handler]
    fn continue_workflow(
        &mut self,
        callee: ProbeRef,
        remaining_count: u32,
        is_valid: bool,
        is_measured: bool,
        _outcome: Outcome<u64>,
    ) {
        self.handled_count += u64::from(is_measured);
        if remaining_count > 0 {
            callee.check_order(is_valid).watch(Self::handlers().continue_workflow(
                callee,
                remaining_count - 1,
                is_valid,
                is_measured,
            ));
        }
    }
}

component!(Probe);
