//! A forced replica whose cursors agree with those of its peers must not serve if it has diverged.
//! Shard 1, which has the client's session, is forced, and its only peer is shard 2.

use std::{rc::Rc, time::Duration};

use vatwork_abi::codec::Slot;
use vatwork_kernel::ShardLoader;
use vatwork_types::{
    ComponentId, ShardId,
    backup::RestoreStep,
    request::Response,
    session::SessionOperation,
    state_machine::{LeaderStateMachine, Output},
};

use crate::{lost_shards::replace_shard, support::*};

struct Scenario {
    client: Client,
    sender: Slot,
    target: Slot,
    /// Of `sender` and `target`.
    owners: [ComponentId; 2],
}

impl Scenario {
    fn new() -> Self {
        let mut client = Client::new(2);
        let [sender, target] = [1, 2].map(|shard| client.spawn_service(shard).root);
        let owners = [sender, target].map(|object| client.identify_owner(object));
        client.run_until_idle();
        Self { client, sender, target, owners }
    }

    /// Sends one segment with `message_count` messages from shard 1 to shard 2.
    fn send_segment(&mut self, message_count: u64) {
        self.client.call_method::<()>(self.sender, "flood", (self.target, message_count));
    }

    /// Returns a replica of shard 1 with a segment that shard 2 never received. The shard continues
    /// without that segment, under a new leader.
    fn fork_replica(&mut self) -> Rc<ShardState> {
        let common_state = self.client.copy_state(1);
        self.send_segment(3);
        let forked_state = self.client.copy_state(1);
        self.client.frames.clear();
        self.client.get_shard(1).state = common_state;
        self.client.next_sequence -= 1;
        self.client.restart_leader(1);
        forked_state
    }

    fn force_replica(&mut self, shard: u32, state: Rc<ShardState>) {
        self.client.force_recovery(shard, state);
        self.client.run_for(Duration::from_secs(1));
    }

    /// Forces shard 1 from `state`, which must be consistent, and opens a new session there.
    fn recover_first_shard(&mut self, state: Rc<ShardState>) {
        self.force_replica(1, state);
        assert_eq!(self.client.list_lost_shards(), [].into());
        self.client.open_session();
        [self.sender, self.target] = self.owners.map(|owner| self.client.import_root(owner));
    }

    /// Forces shard 1 from `state` while its cluster map lacks shard 2.
    fn force_with_stale_map(&mut self, state: Rc<ShardState>) {
        self.client.force_recovery(1, state);
        self.client.get_shard(1).kernel.set_shards([(ShardId(1), false)]);
        self.client.run_for(Duration::from_secs(1));
    }

    #[track_caller]
    fn assert_conflict(&mut self, expected: &str) {
        assert_eq!(self.client.list_lost_shards(), [ShardId(1)].into());
        let conflict = self.client.get_shard(1).kernel.describe_forced_recovery().unwrap();
        assert!(conflict.contains(expected), "{conflict}");
        // A command that was in flight may have taken effect in the lost commits.
        let response = self.client.run_command(create_call(self.target, "add", 0));
        assert!(matches!(response, Response::Refused(error) if error.is_outcome_unknown()));
        replace_shard(&mut self.client);
        assert_eq!(self.client.get_shard(1).kernel.describe_forced_recovery(), None);
    }
}

#[test]
fn deposed_leader_does_not_serve_if_its_successor_reused_a_sequence_number() {
    let mut scenario = Scenario::new();
    let deposed_state = scenario.fork_replica();
    scenario.send_segment(5);
    scenario.client.run_until_idle();

    scenario.force_replica(1, deposed_state);
    scenario.assert_conflict("shard=2 received a segment from the lost epoch");
}

#[test]
fn deposed_leader_does_not_serve_if_it_also_proposed_the_epochs_of_its_successors() {
    for election_count in 1..=3 {
        let mut scenario = Scenario::new();
        let deposed_state = scenario.fork_replica();
        scenario.send_segment(5);
        scenario.client.run_until_idle();
        (0..election_count).for_each(|_| scenario.client.append_epoch_proposal(1, &deposed_state));

        scenario.force_replica(1, deposed_state);
        scenario.assert_conflict("shard=2 received a segment from the lost epoch");
    }
}

#[test]
fn replica_that_only_has_an_uncommitted_epoch_proposal_serves() {
    let mut scenario = Scenario::new();
    scenario.send_segment(5);
    scenario.client.run_until_idle();
    let state = scenario.client.copy_state(1);
    scenario.client.append_epoch_proposal(1, &state);

    scenario.recover_first_shard(state);
    assert_eq!(scenario.client.call_method::<u64>(scenario.target, "add", 0), 5);
}

#[test]
fn replica_does_not_serve_if_another_was_forced_before_it_and_reused_a_sequence_number() {
    let mut scenario = Scenario::new();
    let lagging_state = scenario.client.copy_state(1);
    scenario.client.restart_leader(1);
    let current_state = scenario.fork_replica();
    scenario.recover_first_shard(lagging_state);
    scenario.send_segment(5);
    scenario.client.run_until_idle();

    scenario.force_replica(1, current_state);
    scenario.assert_conflict("shard=2 received a segment from the lost epoch");
}

#[test]
fn frame_of_a_lost_leader_has_no_effect_after_the_comparison() {
    let mut scenario = Scenario::new();
    let state = scenario.client.copy_state(1);
    scenario.send_segment(3);
    let late_frames = std::mem::take(&mut scenario.client.frames);
    assert!(!late_frames.is_empty());
    scenario.recover_first_shard(state);
    scenario.client.restart_leader(2);
    scenario.client.frames.extend(late_frames);
    scenario.client.run_until_idle();

    scenario.send_segment(5);
    scenario.client.run_until_idle();
    assert_eq!(scenario.client.call_method::<u64>(scenario.target, "add", 0), 5);
    scenario.client.audit_state();
}

/// The forced replica has applied a segment that shard 2 lost. Shard 2 has reused its number.
#[test]
fn replica_does_not_serve_if_it_predates_the_forced_recovery_of_its_peer() {
    let mut scenario = Scenario::new();
    let Scenario { client, sender, target, .. } = &mut scenario;
    client.submit_command(create_call(*target, "flood", (*sender, 3)));
    client.run_round();
    let [common_state, peer_state] = [1, 2].map(|shard| client.copy_state(shard));
    client.run_until_idle();
    let deposed_state = client.copy_state(1);

    client.get_shard(1).state = common_state;
    client.restart_leader(1);
    scenario.force_replica(2, peer_state);
    assert_eq!(scenario.client.list_lost_shards(), [].into());
    scenario.client.run_until_idle();

    scenario.force_replica(1, deposed_state);
    scenario.assert_conflict("forced recovery of shard=2");
}

#[test]
fn replica_waits_for_an_unlisted_shard_with_which_it_has_a_channel() {
    let mut scenario = Scenario::new();
    let state = scenario.client.copy_state(1);
    scenario.send_segment(5);
    scenario.client.run_until_idle();

    scenario.force_with_stale_map(state);
    scenario.assert_conflict("the forced replica lacks commits");
}

#[test]
fn forced_shard_sends_to_a_shard_that_is_added_later() {
    let mut client = Client::new(2);
    client.run_until_idle();
    let state = client.copy_state(1);
    client.force_recovery(1, state);
    client.get_shard(1).kernel.set_shards([(ShardId(1), false)]);
    client.run_for(Duration::from_secs(1));
    client.open_session();
    client.get_shard(1).kernel.set_shards([1, 2].map(|shard| (ShardId(shard), false)));
    let target = client.spawn_service(2).root;
    assert_eq!(client.call_method::<u64>(target, "add", 4), 4);

    client.restart_leader(1);
    assert_eq!(client.call_method::<u64>(target, "add", 1), 5);
    assert_eq!(client.list_lost_shards(), [].into());
}

/// A component moves from shard 2 through shard 3 to shard 4, which has never exchanged an item with shard 2.
/// Shards 2 and 3 are then forced from states that precede both moves.
fn lose_relayed_move(client: &mut Client) {
    let service = client.spawn_service(3);
    client.move_component(service.admin, 2).unwrap();
    // Shard 1 has the session, which must see nothing of it.
    let component = client.identify_owner(service.root);
    client.run_operation(SessionOperation::Close);
    client.run_until_idle_for(TREE_IDLE_TIME);
    let states = [2, 3].map(|shard| (shard, client.copy_state(shard)));
    for (source, destination) in [(2, 3), (3, 4)] {
        let (now, max_pause) = (client.now, Duration::from_secs(5));
        let kernel = &mut client.get_shard(source).kernel;
        kernel.start_unrequested_move(now, component, ShardId(destination), max_pause);
        client.run_until_idle_for(TREE_IDLE_TIME);
    }
    states.into_iter().for_each(|(shard, state)| client.force_recovery(shard, state));
}

#[test]
fn replica_does_not_serve_if_its_lost_commits_may_have_passed_through_another_forced_shard() {
    let mut client = Client::new(4);
    lose_relayed_move(&mut client);
    client.broken_links.insert((4, 3));
    client.run_for(Duration::from_secs(2));
    let status = client.get_shard(2).kernel.describe_forced_recovery();
    assert_eq!(status.unwrap(), "the forced recovery needs an answer from shard=3");

    client.broken_links.clear();
    client.run_for(Duration::from_secs(2));
    assert_eq!(client.list_lost_shards(), [2, 3].map(ShardId).into());
    replace_shard(&mut client);
}

#[test]
fn new_leader_needs_a_replacement_too_if_that_of_the_relaying_shard_has_begun() {
    let mut client = Client::new(4);
    lose_relayed_move(&mut client);
    client.run_for(Duration::from_secs(2));
    client.run_replacement_steps(3, vec![RestoreStep::BeginReplacement]);
    client.restart_leader(2);
    client.broken_links.insert((3, 2));
    client.run_slice(2);
    client.commit_batch(2);
    let mut loader = ShardLoader::new(Box::new(StateHandle(client.copy_state(3))));
    for (.., payload) in client.frames.iter().filter(|frame| (frame.0, frame.1) == (2, 3)) {
        loader.handle_frame(ShardId(2), payload);
    }
    for output in loader.take_batch(client.now).unwrap().outputs {
        let (Output::Frame { payload, .. }, now) = (output, client.now) else { continue };
        client.get_shard(2).kernel.handle_frame(now, ShardId(3), payload);
    }
    client.run_for(Duration::from_secs(2));
    assert!(client.list_lost_shards().contains(&ShardId(2)));
}

#[test]
fn forced_shard_serves_if_no_third_shard_has_received_the_lost_commits_of_another() {
    let mut scenario = Scenario::new();
    let stale_state = scenario.client.copy_state(1);
    scenario.send_segment(5);
    scenario.client.run_until_idle();
    let complete_state = scenario.client.copy_state(2);
    scenario.client.force_recovery(2, complete_state);

    scenario.force_replica(1, stale_state);
    assert_eq!(scenario.client.get_shard(2).kernel.describe_forced_recovery(), None);
    scenario.assert_conflict("the forced replica lacks commits");
}
