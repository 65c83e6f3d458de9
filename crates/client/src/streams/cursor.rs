//! A consumer's position in every partition, and its text form.
//!
//! ```text
//! "vc1_" base64url( postcard(Cursor) | xxh3_64 of those bytes, little-endian )
//! "vc1_" base64url( postcard(Cursor) | postcard(Cursor::ancestors) | xxh3_64 of those bytes )
//! ```
//!
//! Consumers store the text for ever, so a change to [`Cursor`] needs a new prefix and a decoder for this one.
//! Only the second form has ancestors, which release 0.4 ignores.

use std::collections::{BTreeMap, BTreeSet};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD as BASE64};
use serde::{Deserialize, Serialize};
use vatwork_types::{ShardId, streams::StreamPosition};
use xxhash_rust::xxh3::xxh3_64;

use super::{StreamError, StreamMember, StreamOptions};

const PREFIX: &str = "vc1_";
/// Enough for 5,000 shards.
const MAX_TEXT_BYTES: usize = 256 << 10;
/// In each partition. A rewind beyond the oldest repeats events.
const MAX_ANCESTOR_COUNT: usize = 4;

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
    /// The last position in each earlier generation, oldest first. A shard cannot tell where a generation
    /// that it lacks has branched from its own history.
    #[serde(skip)]
    ancestors: BTreeMap<ShardId, Vec<StreamPosition>>,
}

impl Cursor {
    pub fn from_options(stream: &str, options: &StreamOptions) -> Result<Self, StreamError> {
        let Some(text) = &options.cursor else {
            let (verified_generations, positions, unstarted_partitions, ancestors) =
                Default::default();
            let (stream, member) =
                (stream.to_owned(), options.member.unwrap_or(StreamMember::WHOLE));
            return Ok(Self {
                stream,
                member,
                verified_generations,
                positions,
                unstarted_partitions,
                ancestors,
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
            .and_then(|(payload, _)| Self::from_bytes(payload))
            .filter(|cursor| cursor.member.index < cursor.member.count)
            .ok_or_else(|| "its checksum does not match, so it is truncated or altered".to_owned())
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (mut cursor, suffix) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        if !suffix.is_empty() {
            cursor.ancestors = postcard::from_bytes(suffix).ok()?;
        }
        Some(cursor)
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
        self.ancestors.retain(|shard, _| member.has_partition(*shard));
        Ok(self)
    }

    pub fn get_position(&self, shard: ShardId) -> StreamPosition {
        self.positions.get(&shard).copied().unwrap_or(StreamPosition::START)
    }

    /// `position` must follow the present one in the same history.
    pub fn set_position(&mut self, shard: ShardId, position: StreamPosition) {
        let previous = self.get_position(shard);
        if previous != StreamPosition::START && previous.epoch.0 >> 32 != position.epoch.0 >> 32 {
            let ancestors = self.ancestors.entry(shard).or_default();
            ancestors.push(previous);
            ancestors.drain(..ancestors.len().saturating_sub(MAX_ANCESTOR_COUNT));
        }
        self.store_position(shard, position);
    }

    /// Moves back to `resume`, or to the newest ancestor if the shard lacks the whole generation of the
    /// present position. The shard may refuse that ancestor too.
    pub fn rewind_position(&mut self, shard: ShardId, mut resume: StreamPosition) {
        if resume == StreamPosition::START {
            resume = self.ancestors.get_mut(&shard).and_then(Vec::pop).unwrap_or(resume);
            self.ancestors.retain(|_, ancestors| !ancestors.is_empty());
        }
        self.store_position(shard, resume);
    }

    pub fn remove_partition(&mut self, shard: ShardId) {
        self.positions.remove(&shard);
        self.unstarted_partitions.remove(&shard);
        self.ancestors.remove(&shard);
    }

    fn store_position(&mut self, shard: ShardId, position: StreamPosition) {
        match position == StreamPosition::START {
            true => self.positions.remove(&shard),
            false => self.positions.insert(shard, position),
        };
    }

    pub fn to_text(&self) -> String {
        let mut bytes = postcard::to_stdvec(self).expect("a cursor is serializable");
        if !self.ancestors.is_empty() {
            bytes.extend(postcard::to_stdvec(&self.ancestors).expect("a cursor is serializable"));
        }
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        PREFIX.to_owned() + &BASE64.encode(bytes)
    }
}
