//! Decides from the rows alone whether the states of several shards form a consistent cut.
//!
//! Shards affect each other only through channels. So the states are consistent exactly if each
//! receiver's cursor lies within its sender's outbox: below it a segment is lost, and above it one
//! has taken effect without having been sent.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use vatwork_types::{
    ShardId,
    backup::{RestoreProgress, Row},
};

use crate::storage::{
    Key,
    rows::Channel,
    schema::{ChannelKey, HeaderKey, RestoreKey, SCHEMA_VERSION},
};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CutError {
    #[error("shard={shard} has schema_version={version}, but this build reads {SCHEMA_VERSION}")]
    UnsupportedSchema { shard: ShardId, version: u8 },
    #[error("shard={shard} has a channel that is malformed or leads to a shard outside the cut")]
    InvalidChannel { shard: ShardId },
    #[error("shard={sender} has outbox={outbox:?}, but shard={receiver} expects sequence={cursor}")]
    InconsistentChannel { sender: ShardId, receiver: ShardId, outbox: Range<u64>, cursor: u64 },
    #[error(
        "shard={shard} lacks rows: it was captured during an unfinished `restore` or `replace-shards`"
    )]
    IncompleteShard { shard: ShardId },
}

pub struct CutChecker {
    /// The shards of the cut, by the key of a channel to each.
    peers: BTreeMap<Vec<u8>, ShardId>,
    /// By shard and peer.
    channels: BTreeMap<(ShardId, ShardId), Channel>,
    /// The shards whose rows were still being loaded.
    incomplete_shards: BTreeSet<ShardId>,
}

impl CutChecker {
    /// The key prefixes of all rows that [`Self::add_rows`] examines.
    pub const KEY_PREFIXES: &[&[u8]] = &[&[HeaderKey::TAG], &[ChannelKey::TAG], &[RestoreKey::TAG]];

    pub fn new(shards: impl IntoIterator<Item = ShardId>) -> Self {
        let peers = shards.into_iter().map(|shard| (ChannelKey(shard).to_bytes(), shard)).collect();
        Self { peers, channels: BTreeMap::new(), incomplete_shards: BTreeSet::new() }
    }

    /// The rows of each shard must be added in key order.
    pub fn add_rows(&mut self, shard: ShardId, rows: &[Row<'_>]) -> Result<(), CutError> {
        for &(key, value) in rows {
            match (key, value) {
                ([HeaderKey::TAG], &[version, ..]) if version != SCHEMA_VERSION => {
                    return Err(CutError::UnsupportedSchema { shard, version });
                }
                ([ChannelKey::TAG, ..], _) => {
                    match (self.peers.get(key), postcard::from_bytes::<Channel>(value)) {
                        (Some(&peer), Ok(channel)) => {
                            _ = self.channels.insert((shard, peer), channel)
                        }
                        (None, Ok(channel)) if !channel.has_peer_responded() => {}
                        _ => return Err(CutError::InvalidChannel { shard }),
                    }
                }
                ([RestoreKey::TAG], _)
                    if !postcard::from_bytes(value)
                        .is_ok_and(|progress: RestoreProgress| progress.is_finished) =>
                {
                    self.incomplete_shards.insert(shard);
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Exempts `shard`, and both ends of its channels.
    pub fn exclude_shard(&mut self, shard: ShardId) {
        self.incomplete_shards.remove(&shard);
        self.channels.retain(|&(owner, peer), _| owner != shard && peer != shard);
    }

    /// Also refuses an incomplete shard, whose channels may not have been loaded.
    pub fn check_channels(&self) -> Result<(), CutError> {
        if let Some(&shard) = self.incomplete_shards.first() {
            return Err(CutError::IncompleteShard { shard });
        }
        let unused_channel = Channel::default();
        for (&(shard, peer), channel) in &self.channels {
            let peer_channel = self.channels.get(&(peer, shard)).unwrap_or(&unused_channel);
            check_channel((shard, channel), (peer, peer_channel))?;
        }
        Ok(())
    }
}

impl Channel {
    /// Whether the peer has sent or acknowledged a segment. Otherwise it may not exist, because
    /// releases 0.1 and 0.2 opened a channel to any shard that a reference named.
    pub(crate) fn has_peer_responded(&self) -> bool {
        self.next_inbound_sequence > 0 || self.outbox.start > 0
    }
}

/// Compares the two ends of one channel.
pub fn check_channel(
    first: (ShardId, &Channel),
    second: (ShardId, &Channel),
) -> Result<(), CutError> {
    check_direction(first, second).and(check_direction(second, first))
}

fn check_direction(
    (sender, outbound): (ShardId, &Channel),
    (receiver, inbound): (ShardId, &Channel),
) -> Result<(), CutError> {
    let (outbox, cursor) = (outbound.outbox.clone(), inbound.next_inbound_sequence);
    match (outbox.start..=outbox.end).contains(&cursor) {
        true => Ok(()),
        false => Err(CutError::InconsistentChannel { sender, receiver, outbox, cursor }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::encode;

    fn add_channel(
        checker: &mut CutChecker,
        shard: u32,
        peer: u32,
        channel: Channel,
    ) -> Result<(), CutError> {
        let (key, value) = (ChannelKey(ShardId(peer)).to_bytes(), encode(&channel));
        checker.add_rows(ShardId(shard), &[(&key, &value)])
    }

    #[test]
    fn cursor_must_lie_within_the_outbox() {
        for cursor in 0..8 {
            let mut checker = CutChecker::new([ShardId(1), ShardId(2)]);
            add_channel(&mut checker, 1, 2, Channel { outbox: 3..5, ..Channel::default() })
                .unwrap();
            let inbound = Channel { next_inbound_sequence: cursor, ..Channel::default() };
            add_channel(&mut checker, 2, 1, inbound).unwrap();
            assert_eq!(checker.check_channels().is_ok(), (3..=5).contains(&cursor));
        }
    }

    #[test]
    fn shard_must_have_finished_loading() {
        for is_finished in [false, true] {
            let mut checker = CutChecker::new([ShardId(1)]);
            let progress = RestoreProgress { is_finished, ..RestoreProgress::new([0; 32], 1) };
            checker.add_rows(ShardId(1), &[(&[RestoreKey::TAG], &encode(&progress))]).unwrap();
            assert_eq!(checker.check_channels().is_ok(), is_finished);
        }
    }

    #[test]
    fn only_an_acknowledged_segment_needs_a_receiver_in_the_cut() {
        for (outbox, is_consistent) in [(0..2, true), (1..2, false)] {
            let mut checker = CutChecker::new([ShardId(1)]);
            let result = add_channel(&mut checker, 1, 11, Channel { outbox, ..Channel::default() });
            assert_eq!(result.and(checker.check_channels()).is_ok(), is_consistent);
        }
    }

    #[test]
    fn received_segment_needs_a_sender_in_the_cut() {
        for peer in [2, 3] {
            let mut checker = CutChecker::new([ShardId(1), ShardId(2)]);
            let inbound = Channel { next_inbound_sequence: 1, ..Channel::default() };
            let result = add_channel(&mut checker, 1, peer, inbound);
            assert!(result.and(checker.check_channels()).is_err());
        }
    }
}
