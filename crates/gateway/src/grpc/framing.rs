//! gRPC's length-prefixed messages.
//!
//! tonic's server is not used, because it buffers a message before a budget can refuse it, and
//! keeps a buffer of the largest message's size for as long as a stream lasts.

use std::convert::Infallible;

use axum::{
    body::{Body, BodyDataStream, Bytes},
    http::{HeaderMap, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use prost::Message;
use tokio::time::timeout;
use tonic::Status;
use vatwork_api::MAX_FRAME_BYTES;

use crate::{
    budget::{Budget, Holder, Lease},
    limits::{TRANSFER_TIMEOUT, UNCHARGED_BYTES},
};

/// A compression flag, and the message's length as a big-endian `u32`.
const PREFIX_BYTES: usize = 5;

pub(super) struct MessageReader {
    chunks: BodyDataStream,
    /// What is left of the latest chunk.
    chunk: Bytes,
    budget: Budget,
    holder: Holder,
    /// Covers a message from its prefix until the next one is asked for.
    lease: Option<Lease>,
}

impl MessageReader {
    pub fn new(body: Body, budget: Budget, holder: Holder) -> Self {
        Self { chunks: body.into_data_stream(), chunk: Bytes::new(), budget, holder, lease: None }
    }

    /// `None` at the end of the stream. The timeout starts with the message's first byte.
    pub async fn read_message<M: Message + Default>(&mut self) -> Result<Option<M>, Status> {
        self.lease = None;
        if !self.fill_chunk().await? {
            return Ok(None);
        }
        let bytes = apply_timeout(self.read_prefixed_bytes()).await?;
        self.lease = self.lease.take().map(Lease::pin);
        M::decode(bytes).map(Some).map_err(|error| Status::internal(error.to_string()))
    }

    /// Reads a unary request to its end, so that the response does not reset its stream.
    pub async fn read_only_message<M: Message + Default>(mut self) -> Result<M, Status> {
        apply_timeout(async {
            match (self.read_message().await?, self.fill_chunk().await?) {
                (Some(message), false) => Ok(message),
                _ => Err(Status::internal("expected exactly one request message")),
            }
        })
        .await
    }

    async fn read_prefixed_bytes(&mut self) -> Result<Bytes, Status> {
        let prefix = self.read_bytes(PREFIX_BYTES).await?;
        let length = u32::from_be_bytes(prefix[1..].try_into().expect("4 bytes remain")) as usize;
        if prefix[0] != 0 {
            return Err(Status::unimplemented("compressed messages are not supported"));
        }
        if length > MAX_FRAME_BYTES {
            let message =
                format!("the frame has length={length} bytes, above limit={MAX_FRAME_BYTES}");
            return Err(Status::out_of_range(message));
        }
        if length > UNCHARGED_BYTES
            && !self.budget.try_extend(&self.holder, &mut self.lease, length)
        {
            return Err(Status::resource_exhausted(format!(
                "the token's unfinished requests leave no memory for a frame of length={length} bytes"
            )));
        }
        self.read_bytes(length).await
    }

    async fn read_bytes(&mut self, length: usize) -> Result<Bytes, Status> {
        if length <= self.chunk.len() {
            return Ok(self.chunk.split_to(length));
        }
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            if !self.fill_chunk().await? {
                return Err(Status::internal("the stream ended within a message"));
            }
            self.lease.iter_mut().for_each(Lease::renew);
            let byte_count = self.chunk.len().min(length - bytes.len());
            bytes.extend_from_slice(&self.chunk.split_to(byte_count));
        }
        Ok(bytes.into())
    }

    /// Returns false at the end of the stream.
    async fn fill_chunk(&mut self) -> Result<bool, Status> {
        while self.chunk.is_empty() {
            let chunk = self.chunks.try_next().await;
            match chunk.map_err(|error| Status::from_error(error.into_inner()))? {
                Some(chunk) => self.chunk = chunk,
                None => return Ok(false),
            }
        }
        Ok(true)
    }
}

async fn apply_timeout<T>(read: impl Future<Output = Result<T, Status>>) -> Result<T, Status> {
    timeout(TRANSFER_TIMEOUT, read).await.map_err(|_| {
        let message = format!("the message did not arrive within timeout={TRANSFER_TIMEOUT:?}");
        Status::deadline_exceeded(message)
    })?
}

/// The response ends with the status of the first error, or with success.
pub(super) fn create_response<M: Message>(
    messages: impl Stream<Item = Result<M, Status>> + Send + Unpin + 'static,
) -> Response {
    let frames = stream::unfold(Some(messages), |messages| async move {
        let mut messages = messages?;
        Some(match messages.next().await.unwrap_or_else(|| Err(Status::ok(""))) {
            Ok(message) => (Frame::data(encode_message(&message)), Some(messages)),
            Err(status) => {
                let mut trailers = HeaderMap::new();
                status.add_header(&mut trailers).expect("the message is percent-encoded");
                (Frame::trailers(trailers), None)
            }
        })
    });
    let body = Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>)));
    ([(CONTENT_TYPE, "application/grpc")], body).into_response()
}

fn encode_message(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut bytes = Vec::with_capacity(PREFIX_BYTES + length);
    bytes.push(0);
    bytes.extend((length as u32).to_be_bytes());
    message.encode_raw(&mut bytes);
    bytes.into()
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use futures::FutureExt;
    use vatwork_api::proto;

    use super::*;
    use crate::budget::{Owner, Share};

    fn create_reader(bytes: &[u8], chunk_bytes: usize) -> MessageReader {
        let chunks = Vec::from_iter(bytes.chunks(chunk_bytes).map(<[u8]>::to_vec));
        let body = Body::from_stream(stream::iter(chunks).map(Ok::<_, Infallible>));
        let holder = Holder { owner: Owner::Anonymous, close_signal: Arc::default() };
        MessageReader::new(body, Budget::new(10_000, Share::Remainder), holder)
    }

    #[tokio::test]
    async fn messages_are_the_same_however_they_are_divided_into_chunks() {
        let messages =
            [3, 0, 9000, 9000, 1].map(|length| proto::NodeStatus { json: "x".repeat(length) });
        let bytes = Vec::from_iter(messages.iter().flat_map(encode_message));
        for chunk_bytes in [1, 2, 5, 7, 4096, bytes.len()] {
            let mut reader = create_reader(&bytes, chunk_bytes);
            for expected in messages.iter().map(Some).chain([None]) {
                assert_eq!(reader.read_message().await.unwrap().as_ref(), expected);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_unfinished_message_times_out() {
        for (bytes, expected) in
            [(&[][..], None), (&[0, 0, 0, 0, 9], Some(tonic::Code::DeadlineExceeded))]
        {
            let chunks = stream::iter([Ok::<_, Infallible>(bytes)]).chain(stream::pending());
            let mut reader = create_reader(&[], 1);
            reader.chunks = Body::from_stream(chunks).into_data_stream();
            let result = timeout(2 * TRANSFER_TIMEOUT, reader.read_message::<proto::Empty>()).await;
            assert_eq!(result.ok().map(|result| result.unwrap_err().code()), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_message_is_not_evicted_while_its_bytes_arrive() {
        let message = proto::NodeStatus { json: "x".repeat(9000) };
        let chunks = Vec::from_iter(encode_message(&message).chunks(1000).map(<[u8]>::to_vec));
        let mut reader = create_reader(&[], 1);
        let (budget, holder) = (reader.budget.clone(), reader.holder.clone());
        let chunks = stream::iter(chunks).then(move |chunk| {
            let (budget, holder) = (budget.clone(), holder.clone());
            async move {
                tokio::time::sleep(Duration::from_secs(1)).await;
                // Another client of the token retries.
                budget.try_extend(&holder, &mut None, 9000);
                Ok::<_, Infallible>(chunk)
            }
        });
        reader.chunks = Body::from_stream(chunks).into_data_stream();
        assert_eq!(reader.read_message().await.unwrap(), Some(message));
        assert_eq!(reader.holder.close_signal.notified().now_or_never(), None);
    }

    #[tokio::test]
    async fn truncated_compressed_and_oversized_messages_are_errors() {
        for (bytes, expected) in [
            (&[0, 0][..], tonic::Code::Internal),
            (&[0, 0, 0, 0, 2, 0], tonic::Code::Internal),
            (&[1, 0, 0, 0, 0], tonic::Code::Unimplemented),
            (&[0, 255, 0, 0, 0], tonic::Code::OutOfRange),
        ] {
            let result = create_reader(bytes, 3).read_message::<proto::Empty>().await;
            assert_eq!(result.unwrap_err().code(), expected);
        }
    }
}
