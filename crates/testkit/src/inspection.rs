//! The reports that operators see, and the reference audit.

use std::ops::ControlFlow;

use vatwork_kernel::{AuditReport, audit_shards};
use vatwork_sdk::Reference;
use vatwork_types::{
    ShardId,
    inspect::{ComponentDetails, DeadLetter, LogRecord, Query, Report, ShardStatistics},
    request::{RequestError, Response, ShardRequest},
};

use crate::{TestCluster, cluster::get_index, session::report_unexpected_response};

const PAGE_SIZE: u32 = 256;

impl TestCluster {
    /// The version, history, queue and table sizes of the owner of `reference`.
    #[track_caller]
    pub fn inspect(&mut self, reference: impl Reference) -> ComponentDetails {
        let component = self.identify_owner(reference);
        match self.run_query(component.shard, Query::Component { component }) {
            Report::Component(details) => *details,
            report => panic!("unexpected report={report:?}"),
        }
    }

    /// The log records of the owner of `reference`, oldest first.
    #[track_caller]
    pub fn get_logs(&mut self, reference: impl Reference) -> Vec<LogRecord> {
        let component = self.identify_owner(reference);
        collect_pages(|last: Option<&LogRecord>| {
            let after = last.map(|record| record.sequence);
            match self
                .run_query(component.shard, Query::Logs { component, after, limit: PAGE_SIZE })
            {
                Report::Logs(page) => page,
                report => panic!("unexpected report={report:?}"),
            }
        })
    }

    /// The dead letters of the owner of `reference`, oldest first.
    #[track_caller]
    pub fn get_dead_letters(&mut self, reference: impl Reference) -> Vec<DeadLetter> {
        let component = self.identify_owner(reference);
        collect_pages(|last: Option<&DeadLetter>| {
            let after = last.map(|letter| letter.sequence);
            let query = Query::DeadLetters { component, after, limit: PAGE_SIZE };
            match self.run_query(component.shard, query) {
                Report::DeadLetters(page) => page,
                report => panic!("unexpected report={report:?}"),
            }
        })
    }

    /// The counters of the current leader of `shard`.
    #[track_caller]
    pub fn get_statistics(&self, shard: u32) -> ShardStatistics {
        self.shards[get_index(self.check_shard(shard))].kernel.get_statistics()
    }

    /// The size of the keys and values that `shard` has committed.
    #[track_caller]
    pub fn get_stored_bytes(&self, shard: u32) -> usize {
        let reader = self.shards[get_index(self.check_shard(shard))].create_reader();
        let mut byte_count = 0;
        reader.scan(&[], &[u8::MAX; 64], &mut |key, value| {
            byte_count += key.len() + value.len();
            ControlFlow::Continue(())
        });
        byte_count
    }

    /// Recounts every reference in the committed state, and reports unreachable cycles.
    pub fn audit(&self) -> AuditReport {
        let readers: Vec<_> =
            self.shards.iter().map(|shard| (shard.id, shard.create_reader())).collect();
        audit_shards(&readers.iter().map(|(id, reader)| (*id, &**reader)).collect::<Vec<_>>())
    }

    /// Commits the shard's batches, and runs no component unless its leader is still starting or the queried component
    /// is moving.
    #[track_caller]
    fn run_query(&mut self, mut shard: ShardId, query: Query) -> Report {
        for redirect_count in 0.. {
            match self.send_read(shard, ShardRequest::Inspect(query.clone())) {
                Some(Response::Report(report)) => return *report,
                Some(Response::Refused(RequestError::Moved { shard: host })) => shard = host,
                response => report_unexpected_response(response),
            }
            if redirect_count > 0 {
                self.run_until_idle();
            }
        }
        unreachable!("the range has no end")
    }

    #[track_caller]
    pub(crate) fn send_read(&mut self, shard: ShardId, request: ShardRequest) -> Option<Response> {
        let (now, index) = (self.get_now(), get_index(shard));
        let request_id = self.send_request(index, request);
        self.shards[index].kernel.serve_sessionless_requests();
        self.shards[index].seal_batch(now);
        self.commit_batches(index);
        self.run_until(|cluster| cluster.session.responses.contains_key(&request_id));
        self.session.responses.remove(&request_id)
    }
}

/// `read_page` receives the last element so far.
fn collect_pages<T>(mut read_page: impl FnMut(Option<&T>) -> Vec<T>) -> Vec<T> {
    let mut elements = Vec::new();
    loop {
        let page = read_page(elements.last());
        if page.is_empty() {
            return elements;
        }
        elements.extend(page);
    }
}
