//! Records beside the store every node that has been added to the cluster.
//!
//! A sole voter on an older store then queries them, even if its configuration lists no seeds. See
//! `journal/bugs/old-sole-voter.md`.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Error, Result};
use vatwork_types::{NodeId, cluster_map::ClusterMap};

use crate::{ClusterFile, NodeConfig, SeedList};

const FILE_NAME: &str = "learned-seeds";

pub(crate) struct LearnedSeeds {
    data_directory: PathBuf,
    founders: Vec<NodeId>,
    seeds: SeedList,
}

impl LearnedSeeds {
    pub(crate) fn load(config: &NodeConfig, cluster: &ClusterFile) -> Result<Self> {
        let path = config.data_dir.join(FILE_NAME);
        let seeds = match vatwork_api::read_text_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(SeedList::default()),
            result => {
                result.map_err(Error::from).and_then(|text| text.trim().parse().map_err(Error::msg))
            }
        };
        let seeds = seeds.with_context(|| format!("cannot read file={path:?}; delete it"))?;
        let founders = Vec::from_iter(cluster.nodes.iter().map(|member| member.id));
        Ok(Self { data_directory: config.data_dir.clone(), founders, seeds })
    }

    pub(crate) fn get_seeds(&self) -> &SeedList {
        &self.seeds
    }

    /// Forgets only the nodes that `map` has removed, because it may come from an old store.
    /// Returns whether the seeds changed.
    pub(crate) fn record_map(&mut self, map: &ClusterMap) -> bool {
        let added_nodes = map.nodes.iter().filter(|(node, _)| !self.founders.contains(node));
        let mut seeds = self.seeds.clone();
        seeds.0.extend(added_nodes.map(|(&node, peer)| (node, peer.peer_address.clone())));
        seeds.0.retain(|node, _| !map.removed_nodes.contains(node));
        if seeds == self.seeds {
            return false;
        }
        match write_seeds(&self.data_directory, seeds.clone()) {
            Ok(()) => self.seeds = seeds,
            Err(error) => tracing::warn!(%error, file = FILE_NAME, "cannot record the seeds"),
        }
        true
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
