//! Sends numbered messages through a chain of promises, each of which is fulfilled with the next.

use vatwork_sdk::prelude::*;

#[interface]
pub trait Recorder {
    fn record_number(&mut self, number: u64);
}

#[data]
#[derive(Default)]
pub struct Chain {
    head: Option<Promise<RecorderRef>>,
    numbers: Vec<u64>,
    count_at_proof: Option<u64>,
}

#[object]
impl Chain {
    /// The chain ends with `target` of the first call.
    pub fn extend_chain(&mut self, target: RecorderRef, length: u32) {
        for _ in 0..length {
            let (promise, resolver) = create_promise::<AnyValue>();
            let _ = resolver.resolve(match &self.head {
                Some(next) => AnyValue::new(next),
                None => AnyValue::new(&target),
            });
            self.head = Some(promise.cast());
        }
    }

    /// Sends `0..count` through the chain, and then `count` to `direct_target`.
    pub fn send_numbers(&self, count: u64, direct_target: Option<RecorderRef>) {
        for number in 0..count {
            self.head.unwrap().pipeline().record_number(number).send();
        }
        if let Some(target) = direct_target {
            target.record_number(count).send();
        }
    }

    pub fn send_and_exit(&self, count: u64, direct_target: Option<RecorderRef>) {
        self.send_numbers(count, direct_target);
        exit("finished");
    }

    pub fn record_number(&mut self, number: u64) {
        self.numbers.push(number);
    }

    pub fn get_numbers(&self) -> Vec<u64> {
        self.numbers.clone()
    }

    pub fn monitor_sender(&self, sender: RecorderRef) {
        sender.monitor().watch(Self::handlers().record_proof());
    }

    #[handler]
    fn record_proof(&mut self, _proof: Outcome<Termination>) {
        self.count_at_proof = Some(self.numbers.len() as u64);
    }

    pub fn get_count_at_proof(&self) -> Option<u64> {
        self.count_at_proof
    }

    pub fn wait_for_timer(&self, delay_ms: u64) -> Reply<u64> {
        let (reply, resolver) = defer_result();
        set_timer(Duration::from_millis(delay_ms), Self::handlers().finish_wait(resolver));
        reply
    }

    #[timer]
    fn finish_wait(&self, resolver: Resolver<u64>) {
        let _ = resolver.resolve(0);
    }
}

component!(Chain);
