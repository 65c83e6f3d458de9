//! A consumer of the stream to which each delivery appends its execution's ID.
//!
//! It keeps its positions across a restore, and undoes the events that a shard reports as rewound. In the end it must
//! have each committed delivery once, in order for each component.

use std::collections::BTreeMap;

use rand::{Rng, seq::IndexedRandom};
use vatwork_abi::Value;
use vatwork_checker::Actor;
use vatwork_native_engine::from_value;
use vatwork_types::{
    ShardId,
    request::{RequestBody, RequestError, Response, ShardRequest},
    streams::{StreamError, StreamPosition, StreamRead, StreamStart},
};

use crate::{
    cluster::{CONDITION_TIMEOUT, Delay},
    invariants::list_kernel_shards,
    simulation::Simulation,
    workload::{TaskContext, Workload},
};

pub const STREAM: &str = "deliveries";
const READ_DELAY: Delay = Delay::from_micros(0, 100_000);

/// The IDs of each component's executions, in the order of their events.
pub type EventsByComponent = BTreeMap<Actor, Vec<u32>>;

#[derive(Default)]
pub struct Consumer(BTreeMap<ShardId, Partition>);

impl Consumer {
    /// Each shard can refuse its position once.
    pub fn allow_rewinds(&mut self) {
        self.0.values_mut().for_each(|partition| partition.can_rewind = true);
    }
}

#[derive(Default)]
struct Partition {
    position: StreamPosition,
    can_rewind: bool,
    /// The sequence number, the component and the execution of each event.
    events: Vec<(u64, Actor, u32)>,
}

/// Reads random shards until the faults stop.
pub async fn run_consumer(context: &TaskContext) {
    let is_finished =
        |workload: &mut Workload| workload.modules.recorder.borrow().are_faults_stopped;
    while !context.access_workload(is_finished).await {
        if let Some(request) = context.access_workload(Workload::choose_stream_read).await {
            let (shard, response) = (request.get_shard(), context.send_request(request).await);
            context.access_workload(move |workload| workload.consume_page(shard, response)).await;
        }
        context.sleep_for(READ_DELAY).await;
    }
}

impl Workload {
    fn create_stream_read(&mut self, shard: ShardId) -> StreamRead {
        let position = self.consumer.0.entry(shard).or_default().position;
        StreamRead::new(STREAM, StreamStart::After(position))
    }

    fn choose_stream_read(&mut self) -> Option<RequestBody> {
        let shards = list_kernel_shards(&self.cluster);
        let shard = *shards.choose(&mut self.cluster.random).filter(|_| !self.is_restoring)?;
        let read = StreamRead {
            max_event_count: self.cluster.random.random_range(1..100),
            max_wait_ms: self.cluster.random.random_range(0..3) * 100,
            ..self.create_stream_read(shard)
        };
        Some(RequestBody::Shard(shard, ShardRequest::ReadStream(Box::new(read))))
    }

    /// Returns whether the consumer has reached the end of the partition.
    fn consume_page(&mut self, shard: ShardId, response: Response) -> bool {
        let partition = self.consumer.0.entry(shard).or_default();
        let page = match response {
            Response::Stream(result) => *result,
            // The node's cluster map lacks a new shard.
            Response::Refused(RequestError::NotFound { .. }) => return false,
            response => panic!("a read of shard={shard} got response={response:?}"),
        };
        match page {
            Ok(page) => {
                for (position, event) in page.events {
                    let body = Value { body: event.body.into(), slots: Vec::new() };
                    let (component, execution_id) = from_value(&body);
                    let module = self.model.find_module(component, event.incarnation);
                    assert_eq!((event.component.shard, Some(event.module)), (shard, module));
                    partition.events.push((position.sequence, component, execution_id));
                }
                (partition.position, partition.can_rewind) = (page.next, false);
                page.is_at_end
            }
            Err(StreamError::Rewound { resume }) => {
                assert!(
                    std::mem::take(&mut partition.can_rewind),
                    "position={} is refused",
                    partition.position
                );
                tracing::info!("consumer: rewound");
                partition.events.retain(|(sequence, ..)| *sequence <= resume.sequence);
                partition.position = resume;
                false
            }
            Err(error) => panic!("a read of shard={shard} failed: {error}"),
        }
    }
}

impl Simulation {
    /// `idle_events` are the model's events when the cluster was last idle. A timer whose handler may trap does not
    /// delay that moment, so it can append while the shards are read. The consumer then reads again.
    pub fn check_stream(&mut self, mut idle_events: EventsByComponent) {
        loop {
            let actual = self.read_stream_to_end();
            let model = &mut self.workload.model;
            if model.appended_events == idle_events {
                assert_eq!(actual, idle_events, "the consumer has the wrong events");
                let event_count = actual.values().flatten().count() as u64;
                return model.coverage.add_count("consumer: event", event_count);
            }
            for (component, expected) in &idle_events {
                let events = actual.get(component);
                assert!(
                    events.is_some_and(|events| events.starts_with(expected)),
                    "the consumer has events={events:?} of component={component}, expected the prefix {expected:?}"
                );
            }
            model.coverage.add_count("consumer: append during the final read", 1);
            self.wait_until_idle();
            idle_events = self.workload.model.appended_events.clone();
        }
    }

    /// Returns all events that the consumer has read since the run began.
    fn read_stream_to_end(&mut self) -> EventsByComponent {
        let (map, mut shards) =
            (self.workload.cluster.get_map(), list_kernel_shards(&self.workload.cluster));
        // A shard that was abandoned while it formed may have committed an empty entry.
        shards.retain(|shard| map.shards.contains_key(shard));
        self.workload.consumer.0.retain(|shard, _| shards.contains(shard));
        for shard in shards {
            let deadline = self.workload.cluster.time + CONDITION_TIMEOUT;
            let mut is_at_end = false;
            while !is_at_end {
                let read = Box::new(self.workload.create_stream_read(shard));
                let request = RequestBody::Shard(shard, ShardRequest::ReadStream(read));
                let response = self.execute_requests(vec![request]).remove(0);
                assert!(
                    self.workload.cluster.time < deadline,
                    "no progress: the final read of shard={shard} got response={response:?}"
                );
                is_at_end = self.workload.consume_page(shard, response);
            }
        }
        let mut events = EventsByComponent::new();
        for (_, component, execution_id) in
            self.workload.consumer.0.values().flat_map(|partition| &partition.events)
        {
            events.entry(*component).or_default().push(*execution_id);
        }
        events
    }
}
