//! The change feed below `vatwork backup --continuous`.

use std::{collections::BTreeSet, num::NonZeroU32};

use bytes::Bytes;
use vatwork_backup::{
    ChunkSink, Cluster,
    feed::{ChangeFeed, CutDescription, FeedCheckpoint, is_retryable},
};
use vatwork_client::Operator;
use vatwork_types::ShardId;

use crate::support::{CONDITION_TIMEOUT, TestCluster};

#[derive(Default)]
struct ByteCount(usize);

impl ChunkSink for ByteCount {
    fn add_chunk(&mut self, _shard: ShardId, chunk: Bytes) -> anyhow::Result<()> {
        self.0 += chunk.len();
        Ok(())
    }
}

async fn capture_cut(
    feed: &mut ChangeFeed<'_>,
    previous: Option<&FeedCheckpoint>,
) -> (ByteCount, CutDescription) {
    let attempts = async {
        loop {
            match feed.capture_cut(previous, |_| Ok(ByteCount::default())).await {
                Ok(result) => return result,
                Err(error) => assert!(is_retryable(&error), "{error:#}"),
            }
        }
    };
    tokio::time::timeout(CONDITION_TIMEOUT, attempts).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn only_a_new_shard_and_a_log_without_the_position_need_an_image() {
    let source = TestCluster::start_with(1, |options| {
        options.node_arguments = ["--log-truncation-mib", "1"].map(String::from).into();
    });
    let operator = Operator::new(&source.connect().await);
    let cluster = Cluster {
        operator: &operator,
        request_timeout: CONDITION_TIMEOUT,
        read_mib_per_s: NonZeroU32::MAX,
        report_progress: &|_| {},
    };
    let mut feed = ChangeFeed::open(cluster).await.unwrap();
    let (_, first) = capture_cut(&mut feed, None).await;
    assert_eq!(first.image_groups, [0, 1, 2].map(ShardId).into());

    // These take more than 1 MiB, so only the feed keeps the logs from truncation.
    for role in ["hub", "escrow", "contract", "registry"] {
        source.run(&format!("upload settlement_{role}_v1.wasm"));
    }
    let shard = operator.create_shard("key", false).await.unwrap();
    let (ByteCount(byte_count), second) = capture_cut(&mut feed, Some(&first.checkpoint)).await;
    assert_eq!(second.image_groups, [shard].into());
    assert!(byte_count > 1 << 20, "byte_count={byte_count}");
    let (ByteCount(byte_count), third) = capture_cut(&mut feed, Some(&second.checkpoint)).await;
    assert_eq!(third.image_groups, BTreeSet::new());
    assert!(byte_count < 10_000, "byte_count={byte_count}");

    let mut checkpoint = third.checkpoint;
    checkpoint.positions.get_mut(&ShardId(2)).unwrap().term += 1;
    let (_, fourth) = capture_cut(&mut feed, Some(&checkpoint)).await;
    assert_eq!(fourth.image_groups, [ShardId(2)].into());
    assert!(capture_cut(&mut feed, Some(&fourth.checkpoint)).await.1.image_groups.is_empty());

    // The hour can change during the test.
    let audit_log = source.run("audit");
    assert!((1..=2).contains(&audit_log.matches("read the changes").count()), "{audit_log}");
}
