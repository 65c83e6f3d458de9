//! Refuses the conversion of a store while that would suspend components.

use std::path::Path;

use anyhow::{Result, ensure};
use vatwork_kernel::list_obsolete_components;
use vatwork_storage::{
    StateStore,
    rocks::{OpenMode, RocksState, StateOptions},
};
use vatwork_types::{ShardId, format::FormatVersion, state::StateReader};

use super::{STORE_DIRECTORY_NAME, read_header};

/// Call it before [`super::Store::open`], after which the earlier release cannot open the store.
/// A store that is missing or damaged passes, because `open` replaces it. So does one whose
/// release verifies its modules with the staged binary, because a switch cannot be refused afterwards.
pub(crate) fn check_old_modules(data_directory: &Path, options: StateOptions) -> Result<()> {
    let directory = data_directory.join(STORE_DIRECTORY_NAME);
    if !read_header(&directory)
        .is_ok_and(|header| header.format_version < FormatVersion::FIRST_SWITCHABLE)
    {
        return Ok(());
    }
    let Ok(state) = RocksState::open(&directory.join("state"), OpenMode::Existing, options) else {
        return Ok(());
    };
    let shards = state.list_shards().into_iter().filter(|shard| *shard != ShardId::CONTROL);
    let readers = Vec::from_iter(shards.map(|shard| (shard, state.create_reader(shard))));
    let readers = readers.iter().map(|(shard, reader)| (*shard, &**reader as &dyn StateReader));
    let lines = list_obsolete_components(&Vec::from_iter(readers));
    ensure!(
        lines.is_empty(),
        "this release cannot run some components in data_dir={data_directory:?}, so the store is not \
         converted:\n  {}\nUpgrade them under the previous release. Or, and always if another node has \
         converted its store, start with --suspend-old-modules: they then keep their state and queue, \
         and are suspended until their upgrade",
        lines.join("\n  ")
    );
    Ok(())
}
