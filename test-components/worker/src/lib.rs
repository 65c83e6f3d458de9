//! Jobs and quotes must complete. Version 1 traps on job 13; version 2 fixes that and reorders its handlers;
//! version 3 removes a handler and a method.

use vatwork_sdk::prelude::*;

#[data]
#[derive(Default)]
struct Worker {
    history: Vec<String>,
}

#[object]
impl Worker {
    pub fn get_history(&self) -> Vec<String> {
        self.history.clone()
    }

    #[must_complete]
    pub fn process_job(&mut self, job: u32) {
        self.record_event(format!("job {job}"));
        assert!(cfg!(feature = "v2") || job != 13, "cannot process job={job}");
    }

    #[cfg(not(feature = "v3"))]
    pub fn call_peers(&self, quote_peer: AnyRef, audit_peer: AnyRef, arguments: AnyValue) {
        quote_peer.invoke("run", &arguments).watch(Self::handlers().record_quote(7));
        audit_peer.invoke("run", &arguments).watch(Self::handlers().record_audit("annual".into()));
    }

    #[cfg(not(feature = "v2"))]
    #[handler]
    #[must_complete]
    fn record_quote(&mut self, order_id: u32, _price: Outcome<u32>) {
        self.record_event(format!("obsolete quote for order {order_id}"));
    }

    #[cfg(not(feature = "v3"))]
    #[handler]
    fn record_audit(&mut self, period: String, outcome: Outcome<u32>) {
        self.record_event(format!("{period} audit: is_passed={}", outcome.is_ok()));
    }

    #[cfg(feature = "v2")]
    #[handler]
    #[must_complete]
    fn record_quote(&mut self, order_id: u32, price: Outcome<u32>) -> Result<()> {
        self.record_event(format!("order {order_id} costs {}", price?));
        Ok(())
    }

    fn record_event(&mut self, event: String) {
        self.history.push(format!("{}: {event}", get_incarnation()));
    }
}

component!(Worker);
