//! A sessionless result keeps the trace ID of its submission, in a row only while it has no expiry alarm.

use std::time::Duration;

use super::*;

const CACHED_TRACES_TAG: u8 = 148;

/// A sessionless session with a retention of 10 s, whose target is cached.
struct Gateway {
    client: Client,
    service: Spawned,
    session_key: String,
    process: Process,
    root: Slot,
}

impl Gateway {
    fn new() -> Self {
        let mut client = Client::new(1);
        let (service, component) = spawn_component(&mut client, 1);
        let session_key = format_sessionless_key(component);
        let mut process = Process::open(&mut client, 1, create_principal(2, "a"), &session_key, 0);
        let root = process.import_root(&mut client, component);
        process.options.is_target_cached = true;
        Self { client, service, session_key, process, root }
    }

    fn submit_call(&mut self, trace: u64) -> u64 {
        let (id, command) = (CommandId::Key("key".into()), create_call(self.root, "add", 5));
        let operation = SessionOperation::Submit { id, trace: TraceId(trace), command };
        self.process.send_operation(&mut self.client, operation)
    }

    fn run_call(&mut self, trace: u64) -> Response {
        let request_id = self.submit_call(trace);
        self.client.wait_for_response(request_id)
    }

    fn terminate_target(&mut self) {
        let arguments = TerminateArguments { reason: "test".into() };
        self.client.call_method::<()>(self.service.admin, TERMINATE, arguments);
    }

    fn count_trace_rows(&mut self) -> usize {
        let rows = self.client.get_shard(1).state.rows.borrow();
        rows.keys().filter(|key| key[0] == CACHED_TRACES_TAG).count()
    }

    #[track_caller]
    fn assert_stale_target(&mut self, trace: u64) {
        let response = self.run_call(trace);
        let is_refused = matches!(response, Response::Refused(RequestError::NotFound { .. }));
        assert!(is_refused, "trace={trace} got response={response:?}");
    }

    /// Only the trace ID 1 is a resend, also for a new leader.
    #[track_caller]
    fn assert_trace_is_kept(&mut self) {
        for _ in 0..2 {
            assert_eq!(self.run_call(1), create_total(5));
            self.assert_stale_target(2);
            self.client.restart_leader(1);
        }
    }
}

#[test]
fn completed_call_has_no_row_for_its_trace_and_still_tells_a_resend_from_a_new_request() {
    for is_delayed in [false, true] {
        let mut gateway = Gateway::new();
        if is_delayed {
            gateway.client.call_method::<()>(gateway.service.admin, SUSPEND, ());
            gateway.submit_call(1);
            gateway.client.run_for(Duration::from_millis(50));
            assert_eq!(gateway.count_trace_rows(), 1);
            gateway.client.restart_leader(1);
            gateway.client.call_method::<()>(gateway.service.admin, RESUME, ());
        }
        assert_eq!(gateway.run_call(1), create_total(5));
        assert_eq!(gateway.count_trace_rows(), 0, "is_delayed={is_delayed}");
        gateway.terminate_target();
        gateway.assert_trace_is_kept();
        gateway.client.audit_state();
    }
}

#[test]
fn trace_lasts_exactly_as_long_as_its_result_after_a_raise_of_the_retention() {
    let mut gateway = Gateway::new();
    assert_eq!(gateway.run_call(1), create_total(5));
    // Only a sessionless session that has ended takes a longer retention.
    let Gateway { client, service, session_key, process, .. } = &mut gateway;
    process.run_operation(client, SessionOperation::Close);
    let request_id =
        client.send_request(1, process.principal, create_open_request(session_key, 30, 0));
    client.wait_for_response(request_id);
    let component = client.identify_owner(service.root);
    *process = Process::open(client, 1, process.principal, session_key, 0);
    process.import_root(client, component);
    process.options.is_target_cached = true;
    gateway.terminate_target();
    gateway.client.run_for(Duration::from_secs(20));
    gateway.assert_trace_is_kept();

    // The failovers have set the service time back to the last write, at 10 s.
    gateway.client.run_for(Duration::from_secs(25));
    gateway.assert_stale_target(1);
    assert_eq!(gateway.count_trace_rows(), 0);
}
