//! A consumer's position in every partition, and its text form.
//!
//! ```text
//! "vc1_" base64url( postcard(Cursor) | xxh3_64 of those bytes, little-endian )
//! ```
//!
//! Consumers store the text for ever, so a change to [`Cursor`] needs a new prefix and a decoder for this one.

use std::collections::{BTreeMap, BTreeSet};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD as BASE64};
use serde::{Deserialize, Serialize};
use vatwork_types::{ShardId, streams::StreamPosition};
use xxhash_rust::xxh3::xxh3_64;

use super::{StreamError, StreamMember, StreamOptions};

const PREFIX: &str = "vc1_";
/// Enough for 5,000 shards.
const MAX_TEXT_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Cursor {
    stream: String,
    pub member: StreamMember,
    /// The shards' generations since every one of `positions` was last found valid.
    pub verified_generations: BTreeSet<u32>,
    /// A partition without an entry, such as that of a new shard, is read from its first event.
    pub positions: BTreeMap<ShardId, StreamPosition>,
    /// The partitions that have not answered yet. During the first page, each starts at its oldest retained event.
    pub unstarted_partitions: BTreeSet<ShardId>,
}

impl Cursor {
    pub fn from_options(stream: &str, options: &StreamOptions) -> Result<Self, StreamError> {
        let Some(text) = &options.cursor else {
            let (verified_generations, positions, unstarted_partitions) = Default::default();
            let (stream, member) =
                (stream.to_owned(), options.member.unwrap_or(StreamMember::WHOLE));
            return Ok(Self {
                stream,
                member,
                verified_generations,
                positions,
                unstarted_partitions,
            });
        };
        Self::from_text(text)
            .and_then(|cursor| cursor.restrict_to(stream, options.member))
            .map_err(|cause| StreamError::InvalidCursor(format!("invalid cursor: {cause}")))
    }

    /// Ignores what an editor or a shell adds to a saved cursor.
    fn from_text(text: &str) -> Result<Self, String> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(format!("cursor_bytes={} exceeds limit={MAX_TEXT_BYTES}", text.len()));
        }
        let text = text.trim_start_matches('\u{feff}').trim();
        if text.is_empty() {
            return Err("it is empty; omit it to start without one".to_owned());
        }
        let is_foreign =
            |character: &char| !character.is_ascii_alphanumeric() && !"-_".contains(*character);
        if let Some(character) = text.chars().find(is_foreign) {
            return Err(format!(
                "it contains character={character:?}; expected only letters, digits, `-` and `_`"
            ));
        }
        let encoding = text
            .strip_prefix(PREFIX)
            .ok_or_else(|| format!("expected a page's cursor, which starts with {PREFIX:?}"))?;
        let bytes = BASE64.decode(encoding).unwrap_or_default();
        (bytes.split_last_chunk())
            .filter(|(payload, checksum)| xxh3_64(payload).to_le_bytes() == **checksum)
            .and_then(|(payload, _)| postcard::from_bytes::<Self>(payload).ok())
            .filter(|cursor| cursor.member.index < cursor.member.count)
            .ok_or_else(|| "its checksum does not match, so it is truncated or altered".to_owned())
    }

    fn restrict_to(mut self, stream: &str, member: Option<StreamMember>) -> Result<Self, String> {
        if self.stream != stream {
            return Err(format!("it belongs to stream={:.128?}, not to {stream:?}", self.stream));
        }
        let (StreamMember { index, count }, member) = (self.member, member.unwrap_or(self.member));
        if !member.count.is_multiple_of(count) || member.index % count != index {
            return Err(format!(
                "it belongs to member={index}/{count}, which lacks partitions of member={}/{}",
                member.index, member.count
            ));
        }
        self.member = member;
        self.positions.retain(|shard, _| member.has_partition(*shard));
        self.unstarted_partitions.retain(|shard| member.has_partition(*shard));
        Ok(self)
    }

    pub fn get_position(&self, shard: ShardId) -> StreamPosition {
        self.positions.get(&shard).copied().unwrap_or(StreamPosition::START)
    }

    pub fn set_position(&mut self, shard: ShardId, position: StreamPosition) {
        match position == StreamPosition::START {
            true => self.positions.remove(&shard),
            false => self.positions.insert(shard, position),
        };
    }

    pub fn to_text(&self) -> String {
        let mut bytes = postcard::to_stdvec(self).expect("a cursor is serializable");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        PREFIX.to_owned() + &BASE64.encode(bytes)
    }
}
