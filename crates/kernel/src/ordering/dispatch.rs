//! The entry points that concern several of the modules here: a new leader, channel items, tasks and terminations.

use vatwork_types::ShardId;

use crate::{
    Kernel,
    channels::frame::Item,
    identity::HolderId,
    scheduler::{Task, TaskKind, TaskState},
};

impl Kernel {
    /// Follows the loading of settlements.
    pub(crate) fn load_ordering(&mut self) {
        self.load_sender_queries();
        self.resume_switch_scan();
    }

    /// Sends what has to precede `item` in the channel to `peer`.
    pub(crate) fn announce_item(&mut self, peer: ShardId, item: &Item) {
        self.introduce_references(peer, item);
        self.report_sent_resolvers(peer, item);
    }

    pub(crate) fn receive_ordering_item(&mut self, peer: ShardId, item: Item) {
        match item {
            Item::WatchProbe(probe) => self.advance_probe(probe),
            Item::ProbeGroup(group) => self.advance_probe_group(group),
            Item::RecordQuery(query) => self.answer_record_query(peer, *query),
            Item::RecordAnswer(answer) => self.receive_record_answer(peer, *answer),
            Item::ProbesLost => self.repeat_probes(),
            Item::Tree(component, change) => self.receive_tree_change(peer, component, change),
            Item::Round(signal) => self.receive_round_signal(peer, signal),
            Item::SenderQuery(component, id) => self.receive_sender_query(component, id),
            Item::SenderAnswer(component, id, children) => {
                self.receive_sender_answer(peer, component, id, children)
            }
            item => unreachable!("item={item:?} belongs to another module"),
        }
    }

    pub(crate) fn run_ordering_step(&mut self, task: Task) -> TaskState {
        match task.kind {
            TaskKind::Flushes => self.run_flush_step(task.owner),
            TaskKind::ReferenceTrees => self.run_reference_tree_step(),
            TaskKind::SenderQueries => self.run_sender_query_step(),
            TaskKind::SwitchScan => self.run_switch_scan_step(),
            kind => unreachable!("kind={kind:?} belongs to another module"),
        }
    }

    /// Ends the tree and every wait of a component that has terminated, or that has got its proof since.
    pub(crate) fn end_ordering(&mut self, component: HolderId, has_proof: bool) {
        if !has_proof {
            self.dissolve_reference_tree(self.get_component_id(component));
        }
        self.discard_flushes(component);
    }

    /// Whether this shard has every tree node, location and dependency, which a move relies on.
    pub(crate) fn has_complete_ordering(&mut self) -> bool {
        self.ordering.switch_scan.is_none() && self.is_registration_finished()
    }

    /// Forgets the volatile state of the flushes and timers of `component`, whose rows are about to be exported.
    pub(crate) fn unload_ordering(&mut self, component: HolderId) {
        self.release_quota_waits(component);
        self.unload_timers(component);
        self.end_timer_flushes(component);
        self.discard_flushes(component);
        self.ordering.proofs.remove_component(component);
        self.ordering.held_results.remove_component(component);
    }

    /// Follows the import of the rows of `component`, and the loading of its lanes. Its waiting events begin further
    /// flushes, as they do under a new leader. Repeating the call is harmless.
    pub(crate) fn load_imported_ordering(&mut self, component: HolderId) {
        self.record_imported_dependencies(component);
        self.load_imported_results(component);
        self.load_imported_timers(component);
    }

    /// Says what an event, a proof, an ordered timer or the exit of `component` waits for.
    pub(crate) fn describe_wait(&mut self, component: HolderId) -> Option<String> {
        (self.find_quota_blocked_lane(component).map(|(_, wait)| wait))
            .or_else(|| self.describe_sender_flush(component))
            .or_else(|| self.describe_flush(component))
            .or_else(|| self.describe_awaited_join(component))
    }
}
