//! Reads the events that components have appended.

use serde::de::DeserializeOwned;
use vatwork_sdk::abi::{Value, codec::decode_value};
use vatwork_types::{
    request::{Response, ShardRequest},
    streams::{StreamEvent, StreamRead, StreamStart},
};

use crate::{TestCluster, session::report_unexpected_response};

impl TestCluster {
    /// The retained events of `stream`, in order for each component.
    #[track_caller]
    pub fn read_events<T: DeserializeOwned>(&mut self, stream: &str) -> Vec<T> {
        let mut values = Vec::new();
        for event in self.read_stream(stream) {
            match decode_value(&Value { body: event.body.into(), slots: Vec::new() }) {
                Ok(value) => values.push(value),
                Err(error) => panic!("cannot decode an event of stream={stream}: {error}"),
            }
        }
        values
    }

    /// Like [`Self::read_events`], with each event's origin and its encoded body.
    #[track_caller]
    pub fn read_stream(&mut self, stream: &str) -> Vec<StreamEvent> {
        let mut events = Vec::new();
        for shard in Vec::from_iter(self.shards.iter().map(|shard| shard.id)) {
            let mut start = Some(StreamStart::Oldest);
            while let Some(page_start) = start {
                let read = StreamRead::new(stream, page_start);
                let page = match self.send_read(shard, ShardRequest::ReadStream(Box::new(read))) {
                    Some(Response::Stream(result)) => result
                        .unwrap_or_else(|error| panic!("cannot read stream={stream}: {error}")),
                    response => report_unexpected_response(response),
                };
                start = (!page.is_at_end).then_some(StreamStart::After(page.next));
                events.extend(page.events.into_iter().map(|(_, event)| event));
            }
        }
        events
    }
}
