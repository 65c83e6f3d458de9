//! This node's copy of the cluster map, on disk and in memory, and the recent deltas that it serves
//! to peers.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use vatwork_control::{INITIAL_MAP_VERSION, MapDelta, MapV1, decode_map_rows, encode_map_rows};
use vatwork_storage::{LogRecord, LogSequence, LogStore};
use vatwork_types::{NodeId, ShardId, cluster_map::ClusterMap, format::FormatVersion};

use crate::{BuildFormats, HostConfig, StartError, wire::PeerMessage};

/// The value is the format version, the node's ID and the map's rows, in postcard.
const METADATA_KEY: &str = "cluster_map";
const MAX_DELTA_COUNT: usize = 64;

pub struct MapCache {
    node: NodeId,
    formats: BuildFormats,
    log: Arc<dyn LogStore>,
    map: Arc<ClusterMap>,
    /// Consecutive, and ending at `map`.
    deltas: VecDeque<MapDelta>,
    /// `None` until a map has been stored.
    stored_version: Option<u64>,
    /// The batch that stores `stored_version`.
    stored_sequence: LogSequence,
    durable_version: u64,
}

impl MapCache {
    /// Without a stored map, a founder starts from the initial map and any other node from an
    /// empty one.
    pub fn open(config: &HostConfig, log: Arc<dyn LogStore>) -> Result<Self, StartError> {
        let node = config.node;
        let mut stored_map =
            log.get_metadata(METADATA_KEY).map(|value| decode_map(config, &value)).transpose()?;
        stored_map.iter_mut().for_each(|map| config.bootstrap.assign_first_operator(map));
        let stored_version = stored_map.as_ref().map(|map| map.version);
        let is_founder = config.bootstrap.nodes.contains_key(&node);
        let map = stored_map.or_else(|| is_founder.then(|| config.bootstrap.create_initial_map()));
        Ok(Self {
            node,
            formats: config.formats,
            log,
            map: Arc::new(map.unwrap_or_default()),
            deltas: VecDeque::new(),
            stored_version,
            stored_sequence: LogSequence::default(),
            durable_version: stored_version.unwrap_or(0),
        })
    }

    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    /// A node stores a map before it acts on it. Until then its disk may have been wiped, and the
    /// map may name revoked tokens, or founders of groups that exist already.
    pub fn has_stored_map(&self) -> bool {
        self.stored_version.is_some()
    }

    pub fn store_map(&mut self) {
        self.poll_durable_version();
        if self.stored_version.replace(self.map.version) != Some(self.map.version) {
            let BuildFormats { oldest_version, newest_version, .. } = self.formats;
            let version = self.map.format.version.clamp(oldest_version, newest_version);
            let translation = self.formats.create_translation(ShardId::CONTROL, version);
            let mut rows = encode_map_rows(&self.map);
            for (key, value) in &mut rows {
                *value = translation.convert_to_stored(key, value).into_owned();
            }
            let value = postcard::to_stdvec(&(version, self.node, rows));
            let value = value.expect("the map is serializable").into();
            self.stored_sequence = self
                .log
                .submit_batch(vec![LogRecord::SetMetadata { key: METADATA_KEY.to_owned(), value }]);
        }
    }

    /// The version of the map that a restart would read.
    pub fn poll_durable_version(&mut self) -> u64 {
        if self.log.get_durable_sequence() >= self.stored_sequence {
            self.durable_version = self.stored_version.unwrap_or(0);
        }
        self.durable_version
    }

    /// Adopts `map` if it succeeds the current one, which it then returns.
    pub fn replace_map(&mut self, map: Arc<ClusterMap>) -> Option<Arc<ClusterMap>> {
        if !self.is_successor(&map) {
            return None;
        }
        // A computed map depends on local configuration, so it is never the base of a delta.
        if self.map.version > INITIAL_MAP_VERSION {
            self.push_delta(MapDelta::from_maps(&self.map, &map));
        }
        Some(std::mem::replace(&mut self.map, map))
    }

    pub fn apply_deltas(&mut self, mut deltas: Vec<MapDelta>) -> Option<Arc<ClusterMap>> {
        let mut map = self.map.clone();
        deltas.retain(|delta| delta.apply_to(Arc::make_mut(&mut map)));
        if !self.is_successor(&map) {
            return None;
        }
        deltas.into_iter().for_each(|delta| self.push_delta(delta));
        Some(std::mem::replace(&mut self.map, map))
    }

    /// The removed nodes identify a cluster: two survivors of one control group have removed each other.
    fn is_successor(&self, map: &ClusterMap) -> bool {
        map.version > self.map.version && map.removed_nodes.is_superset(&self.map.removed_nodes)
    }

    fn push_delta(&mut self, delta: MapDelta) {
        if self.deltas.len() == MAX_DELTA_COUNT {
            self.deltas.pop_front();
        }
        self.deltas.push_back(delta);
    }

    /// The message that updates a peer whose map has `version`.
    pub fn create_update(&self, version: u64) -> Option<PeerMessage> {
        match self.deltas.iter().position(|delta| delta.base_version == version) {
            Some(index) => {
                Some(PeerMessage::MapDeltas(self.deltas.range(index..).cloned().collect()))
            }
            None => (version < self.map.version).then(|| PeerMessage::Map(self.map.clone())),
        }
    }

    /// The nodes that this node notifies of a new version, and probes occasionally.
    ///
    /// The node at index `i` among the live ones has the neighbours `i + 1`, `2i` and `2i + 1`: a
    /// ring and a de Bruijn graph. The degree is constant and the diameter logarithmic.
    pub fn list_gossip_neighbours(&self) -> BTreeSet<NodeId> {
        let is_included = |node: &NodeId| *node == self.node || !self.map.down_nodes.contains(node);
        let nodes: Vec<_> = self.map.nodes.keys().copied().filter(is_included).collect();
        let Ok(index) = nodes.binary_search(&self.node) else { return BTreeSet::new() };
        let neighbours =
            [index + 1, 2 * index, 2 * index + 1].map(|index| nodes[index % nodes.len()]);
        neighbours.into_iter().filter(|&node| node != self.node).collect()
    }
}

fn decode_map(config: &HostConfig, value: &[u8]) -> Result<ClusterMap, StartError> {
    let (version, remainder) = postcard::take_from_bytes(value)?;
    config.formats.check_version(version)?;
    let (stored, remainder) = postcard::take_from_bytes(remainder)?;
    if stored != config.node {
        return Err(StartError::WrongNode { stored, configured: config.node });
    }
    let mut rows = match version {
        FormatVersion::V1 => postcard::from_bytes::<MapV1>(remainder)?.into_rows(),
        _ => postcard::from_bytes(remainder)?,
    };
    if version >= config.formats.oldest_version {
        let translation = config.formats.create_translation(ShardId::CONTROL, version);
        for (key, value) in &mut rows {
            *value = translation.convert_to_native(key, value).into_owned();
        }
    }
    let map = decode_map_rows(rows)?;
    config.formats.check_version(map.format.version)?;
    Ok(map)
}
