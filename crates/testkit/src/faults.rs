//! Leader crashes, delayed commits and slow or lossy links.

use vatwork_types::{ShardId, state_machine::Batch};

use crate::{
    TestCluster,
    cluster::{MAX_STEP_COUNT, get_index},
    shard::Shard,
};

/// A kernel that has been replaced and does not know it. Drop it to model a crash, or pass it to
/// [`TestCluster::resume_former_leader`] to model a pause.
pub struct FormerLeader(Shard);

impl TestCluster {
    /// Fails `shard` over: a new kernel starts from the committed state, and the old kernel's
    /// uncommitted batches never commit. Frames that it had already released stay in transit.
    #[track_caller]
    pub fn crash_leader(&mut self, shard: u32) -> FormerLeader {
        let (now, id) = (self.get_now(), self.check_shard(shard));
        let state = self.shards[get_index(id)].copy_state();
        let successor = self.factory.create_shard(id, state, now);
        let former_leader = std::mem::replace(&mut self.shards[get_index(id)], successor);
        self.frames.retain(|frame| frame.link.1 != id);
        for peer in self.shards.iter_mut().filter(|peer| peer.id != id) {
            peer.kernel.handle_route_reset(now, id);
        }
        FormerLeader(former_leader)
    }

    /// Fails every shard over to a leader with `storage_quota_bytes`. With 0, every delivery that
    /// grows its component waits, or traps if it is the test's own call.
    pub fn restart_with_storage_quota(&mut self, storage_quota_bytes: u64) {
        self.factory.config.storage_quota_bytes = storage_quota_bytes;
        for shard in 1..=self.factory.component_shard_count {
            self.crash_leader(shard);
        }
    }

    /// Lets a former leader finish its work. Returns the batches that it proposed, none of which
    /// commits.
    pub fn resume_former_leader(&mut self, FormerLeader(mut shard): FormerLeader) -> Vec<Batch> {
        let has_finished = (0..MAX_STEP_COUNT).any(|_| !shard.run_slice(self.get_now()));
        assert!(has_finished, "the former leader is still busy after step_count={MAX_STEP_COUNT}");
        shard.uncommitted.into()
    }

    /// Stops committing the batches of `shard`, as if it had no quorum. Its leader runs ahead, but
    /// releases no output. A failover ends the hold.
    #[track_caller]
    pub fn hold_commits(&mut self, shard: u32) {
        let index = get_index(self.check_shard(shard));
        self.shards[index].holds_commits = true;
    }

    #[track_caller]
    pub fn release_commits(&mut self, shard: u32) {
        let index = get_index(self.check_shard(shard));
        self.shards[index].holds_commits = false;
    }

    /// Keeps the frames from shard `source` to shard `destination` in transit.
    #[track_caller]
    pub fn hold_link(&mut self, source: u32, destination: u32) {
        self.held_links.insert((self.check_shard(source), self.check_shard(destination)));
    }

    /// Ends a hold. The source also retransmits, so the destination receives duplicates.
    #[track_caller]
    pub fn release_link(&mut self, source: u32, destination: u32) {
        let (now, link) =
            (self.get_now(), (self.check_shard(source), self.check_shard(destination)));
        self.held_links.remove(&link);
        self.shards[get_index(link.0)].kernel.handle_route_reset(now, link.1);
    }

    /// Loses the frames that are in transit from shard `source` to shard `destination`.
    #[track_caller]
    pub fn discard_frames(&mut self, source: u32, destination: u32) {
        let link = (self.check_shard(source), self.check_shard(destination));
        self.frames.retain(|frame| frame.link != link);
    }

    #[track_caller]
    pub(crate) fn check_shard(&self, shard: u32) -> ShardId {
        let shard_count = self.factory.component_shard_count;
        assert!((1..=shard_count).contains(&shard), "shard={shard} is not in 1..={shard_count}");
        ShardId(shard)
    }
}
