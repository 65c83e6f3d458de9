//! Records beside the store that a sole founder's cluster has grown.
//!
//! The founder then waits for its peers if it starts on an older store, even if its configuration
//! lists no seeds. See `journal/replica-count.md`.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Error, Result};
use vatwork_types::{NodeId, cluster_map::ClusterMap};

use crate::{ClusterFile, NodeConfig, SeedList};

const FILE_NAME: &str = "learned-seeds";
/// A founder whose store shows no growth waits until one of them answers with a newer map.
const MAX_SEED_COUNT: usize = 4;

pub(crate) struct LearnedSeeds {
    data_directory: PathBuf,
    /// `None` unless this node is the only founder.
    founder: Option<NodeId>,
    seeds: SeedList,
}

impl LearnedSeeds {
    pub(crate) fn load(config: &NodeConfig, cluster: &ClusterFile) -> Result<Self> {
        let path = config.data_dir.join(FILE_NAME);
        let seeds = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(SeedList::default()),
            result => {
                result.map_err(Error::from).and_then(|text| text.trim().parse().map_err(Error::msg))
            }
        };
        let seeds = seeds.with_context(|| format!("cannot read file={path:?}; delete it"))?;
        let founders = Vec::from_iter(cluster.nodes.iter().map(|member| member.id));
        let founder = Some(config.get_node()).filter(|&node| founders == [node]);
        Ok(Self { data_directory: config.data_dir.clone(), founder, seeds })
    }

    pub(crate) fn get_seeds(&self) -> &SeedList {
        &self.seeds
    }

    /// A map without other nodes changes nothing, because it may come from an old store.
    pub(crate) fn record_map(&mut self, map: &ClusterMap) {
        let Some(founder) = self.founder else { return };
        let peers = map.nodes.iter().filter(|(node, _)| **node != founder).take(MAX_SEED_COUNT);
        let seeds =
            SeedList(peers.map(|(&node, peer)| (node, peer.peer_address.clone())).collect());
        if seeds.0.is_empty() || seeds == self.seeds {
            return;
        }
        match write_seeds(&self.data_directory, seeds.clone()) {
            Ok(()) => self.seeds = seeds,
            Err(error) => tracing::warn!(%error, file = FILE_NAME, "cannot record the seeds"),
        }
    }
}

fn write_seeds(directory: &Path, seeds: SeedList) -> io::Result<()> {
    let temporary_path = directory.join(format!("{FILE_NAME}.new"));
    let mut file = File::create(&temporary_path)?;
    writeln!(file, "{}", String::from(seeds))?;
    file.sync_all()?;
    fs::rename(temporary_path, directory.join(FILE_NAME))?;
    File::open(directory)?.sync_all()
}
