//! The messages and the service of `proto/vatwork/v1`.

use bytes::{Buf, BufMut};
use prost::{
    DecodeError,
    encoding::{DecodeContext, WireType, message, skip_field},
};

use crate::MAX_FRAME_REQUEST_COUNT;

tonic::include_proto!("vatwork.v1");

const REQUESTS_TAG: u32 = 1;

/// Not generated, because an empty request takes 2 bytes on the wire and about 200 in memory, so
/// the count must be limited during decoding.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ClientFrame {
    /// Decoding keeps one request more than [`MAX_FRAME_REQUEST_COUNT`] and skips the others.
    pub requests: Vec<Request>,
}

impl prost::Message for ClientFrame {
    fn encode_raw(&self, buffer: &mut impl BufMut) {
        message::encode_repeated(REQUESTS_TAG, &self.requests, buffer);
    }

    fn merge_field(
        &mut self,
        tag: u32,
        wire_type: WireType,
        buffer: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        if tag != REQUESTS_TAG || self.requests.len() > MAX_FRAME_REQUEST_COUNT {
            return skip_field(wire_type, tag, buffer, context);
        }
        message::merge_repeated(wire_type, &mut self.requests, buffer, context)
    }

    fn encoded_len(&self) -> usize {
        message::encoded_len_repeated(REQUESTS_TAG, &self.requests)
    }

    fn clear(&mut self) {
        self.requests.clear();
    }
}
