//! The `ReadStream` method.

use std::{sync::Arc, time::Duration};

use tokio::time::Instant;
use tonic::Status;
use vatwork_api::proto::{self, read_stream_response::Body};
use vatwork_client::{
    Error, RequestError, StreamError, StreamMember, StreamOptions, StreamPage, StreamStart,
};

use crate::{Gateway, authentication::Caller};

impl Gateway {
    pub(super) async fn answer_stream_read(
        &self,
        caller: &Arc<Caller>,
        request: proto::ReadStreamRequest,
    ) -> Result<proto::ReadStreamResponse, Status> {
        let options = StreamOptions {
            cursor: request.cursor,
            start: if request.starts_at_end { StreamStart::End } else { StreamStart::Oldest },
            wait: Duration::from_millis(request.wait_ms.into()),
            limit: request.limit.map_or(StreamOptions::MAX_LIMIT, |limit| limit as usize),
            only_backed_up: request.only_backed_up,
            skips_expired: request.skips_expired,
            allows_rewind: request.allows_rewind,
            member: (request.member)
                .map(|proto::StreamMember { index, count }| StreamMember { index, count }),
        };
        let result = tokio::select! {
            biased;
            () = self.wait_for_isolation(Instant::now() + options.wait) => {
                return Err(Status::unavailable(self.format_isolation_message()));
            }
            result = self.read_stream(caller, &request.stream, &options) => result,
        };
        let body = match result {
            Ok(page) => Body::Page(encode_page(page)),
            Err(StreamError::InvalidCursor(message)) => Body::InvalidCursor(message),
            Err(StreamError::CursorInvalidated(message)) => Body::CursorInvalidated(message),
            Err(StreamError::CursorExpired(message)) => Body::CursorExpired(message),
            Err(StreamError::Unavailable(message)) => Body::EndUnavailable(message),
            Err(StreamError::Client(error)) => return Err(convert_error(error)),
        };
        Ok(proto::ReadStreamResponse { body: Some(body) })
    }
}

fn convert_error(error: Error) -> Status {
    match error {
        Error::Unauthenticated(message)
        | Error::Refused(RequestError::TokenRevoked { message }) => {
            Status::unauthenticated(message)
        }
        Error::Refused(RequestError::PermissionDenied { message }) => {
            Status::permission_denied(message)
        }
        Error::Refused(RequestError::Invalid { message }) => Status::invalid_argument(message),
        error => Status::unavailable(error.to_string()),
    }
}

fn encode_page(page: StreamPage) -> proto::StreamPage {
    let events = page.events.into_iter().map(|event| proto::StreamEvent {
        id: event.id,
        component: event.component.to_string(),
        incarnation: event.incarnation,
        module: event.module.to_string(),
        trace: event.trace.0,
        unix_time_us: event.unix_time_us,
        schema_version: event.schema_version,
        body: event.body.into(),
    });
    proto::StreamPage {
        events: events.collect(),
        cursor: page.cursor,
        has_more: page.has_more,
        unavailable_partitions: page.unavailable_partitions.iter().map(|shard| shard.0).collect(),
        reset_partitions: page.reset_partitions.iter().map(|shard| shard.0).collect(),
        withheld_unix_time_us: page.withheld_unix_time_us,
    }
}
