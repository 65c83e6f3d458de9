//! Checks that an image and the later changes of its group equal a later image.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use vatwork_types::{
    ShardId,
    backup::{BackupRequest::Feed, FeedId, FeedStep},
    state::{Write, WriteSet},
};

use super::{
    TransientError,
    cuts::{Image, add_traffic, generate_id, read_chunks, read_images},
    send_step,
};
use crate::{cluster::Delay, workload::TaskContext};

const CUT_INTERVAL: Delay = Delay::new(Duration::from_millis(10), Duration::from_secs(1));

/// Fails if a fault has prevented the check.
pub(super) async fn check_changes(
    context: &TaskContext,
    shard: ShardId,
    base: &Image,
) -> Result<(), TransientError> {
    let (id, from) = (FeedId(generate_id(context).await), base.capture.position);
    let step = FeedStep::RetainLog { index: from.index };
    send_step(context, shard, Feed(base.capture.holder, id, step)).await?;
    context.access_workload(add_traffic).await;
    context.sleep_for(CUT_INTERVAL).await;
    let image = &read_images(context, &[shard].into(), None).await?[&shard];
    for holder in [image.capture.holder, base.capture.holder] {
        let to = image.capture.position;
        let create_request =
            |chunk_index| Feed(holder, id, FeedStep::Read { from, to, chunk_index });
        let Ok(changes) = read_chunks(context, shard, create_request).await else { continue };
        assert!(
            apply_chunks(base.chunks.iter().chain(&changes)) == apply_chunks(&image.chunks),
            "the changes of shard={shard} from={from:?} to={to:?} at node={holder} are wrong"
        );
        tracing::info!("backup: changes match an image");
    }
    Ok(())
}

/// The rows that the encoded write sets `chunks` leave.
pub fn apply_chunks<'a>(
    chunks: impl IntoIterator<Item = &'a Bytes>,
) -> BTreeMap<&'a [u8], &'a [u8]> {
    let mut rows = BTreeMap::new();
    for chunk in chunks {
        WriteSet::visit_writes(chunk, |write| match write {
            Write::Put { key, value } | Write::Insert { key, value } => _ = rows.insert(key, value),
            Write::Delete { key } => _ = rows.remove(key),
            Write::DeleteRange { start, end } => rows.retain(|key, _| !(start..end).contains(key)),
        })
        .expect("a chunk is well-formed");
    }
    rows
}
