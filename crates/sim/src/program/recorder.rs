//! What the guests have seen and done, in deliveries that committed and in those that did not.

use rustc_hash::{FxHashMap, FxHashSet};
use vatwork_abi::{Event, LocalName, Syscall, SyscallResult, Value};
use vatwork_checker::{Actor, Version};
use vatwork_types::state::{Write, WriteSet};

use super::{Marker, Step};

/// The table in which a move commits its hold.
const ROUTES_TAG: u8 = 70;

/// One delivery that ran to its end.
#[derive(Clone, Debug)]
pub struct Execution {
    pub id: u32,
    pub component: Actor,
    /// The execution of the component's first `start`. Unlike `component`, it differs between two
    /// attempts at one spawn, which can be placed in different shards.
    pub spawn_id: u32,
    pub version: Version,
    pub root: LocalName,
    pub event: Event,
    pub syscalls: Vec<(Syscall, SyscallResult)>,
    pub names: Vec<LocalName>,
    pub result: Value,
}

impl Execution {
    /// The value that holds the delivery's [`Step`]. A migration has none.
    pub fn get_input(&self) -> Option<&Value> {
        match &self.event {
            Event::Start { arguments } | Event::Message { arguments, .. } => Some(arguments),
            Event::Notification { context, .. } => Some(&context.value),
            Event::Migration { .. } => None,
        }
    }
}

#[derive(Default)]
pub struct Recorder {
    /// Once set, no guest causes its own suspension.
    pub are_faults_stopped: bool,
    /// A move has begun, as automatic placement can in any run. It writes the markers in its component's log again.
    pub has_moves: bool,
    /// Each execution appends an event.
    pub has_streams: bool,
    /// Uses of forged names, which are never part of a committed delivery.
    pub forgeries: Vec<vatwork_checker::Event>,
    /// The step of each execution that the model has yet to be told of.
    pub finished_steps: Vec<u32>,
    /// In the order in which they ended. `None` once committed.
    executions: Vec<Option<Execution>>,
    /// The component of each element of `executions`.
    components: Vec<Actor>,
    /// The executions before this index ran on an earlier cluster. A restore copies their markers.
    first_own_index: u32,
    committed_ids: FxHashSet<u32>,
    /// By spawn ID, epoch and counter: the first execution that saw each name.
    first_observers: FxHashMap<(u32, u64, u64), u32>,
}

impl Recorder {
    pub(super) fn has_seen_name(&self, spawn_id: u32, name: LocalName) -> bool {
        self.first_observers.contains_key(&(spawn_id, name.epoch, name.counter))
    }

    pub(super) fn observe_name(&mut self, spawn_id: u32, execution_id: u32, name: LocalName) {
        self.first_observers.entry((spawn_id, name.epoch, name.counter)).or_insert(execution_id);
    }

    /// Returns the text that the guest must log as its last syscall.
    pub(super) fn add_execution(&mut self, execution: Execution) -> String {
        self.finished_steps.extend(execution.get_input().map(|input| Step::from_value(input).id));
        self.components.push(execution.component);
        self.executions.push(Some(execution));
        Marker::EXECUTION.format_id(self.executions.len() as u32 - 1)
    }

    /// The component that has written the log record with `message`.
    pub fn get_logging_component(&self, message: &str) -> Actor {
        let index = Marker::EXECUTION.find_ids(message.as_bytes()).next();
        self.components[index.expect("each log record names its execution") as usize]
    }

    pub fn count_uncommitted_executions(&self) -> usize {
        self.executions.iter().flatten().count()
    }

    /// Continues on a cluster to which only `restored_ids` are committed. The names of the other
    /// executions stay used.
    pub fn begin_restore(&mut self, restored_ids: FxHashSet<u32>) {
        self.first_own_index = self.executions.len() as u32;
        (self.committed_ids, self.are_faults_stopped) = (restored_ids, false);
    }

    /// Returns the executions that the committed `write_set` holds, in order.
    pub fn take_executions(&mut self, write_set: &[u8]) -> Vec<Execution> {
        WriteSet::visit_writes(write_set, |write| {
            self.has_moves |= matches!(
                write,
                Write::Put { key: [ROUTES_TAG, ..], .. }
                    | Write::Insert { key: [ROUTES_TAG, ..], .. }
            );
        })
        .expect("a committed write set is well-formed");
        let mut indexes: Vec<_> = Marker::EXECUTION
            .find_ids(write_set)
            .filter(|index| *index >= self.first_own_index)
            .collect();
        indexes.sort_unstable();
        if self.has_moves {
            indexes.dedup();
            indexes.retain(|index| self.executions[*index as usize].is_some());
        }
        indexes.into_iter().map(|index| self.take_execution(index as usize)).collect()
    }

    fn take_execution(&mut self, index: usize) -> Execution {
        let execution = self.executions[index].take().expect("an execution commits at most once");
        self.committed_ids.insert(execution.id);
        for name in &execution.names {
            let first_id = self.first_observers[&(execution.spawn_id, name.epoch, name.counter)];
            assert!(
                self.committed_ids.contains(&first_id),
                "G2: name={name} was issued to the uncommitted execution={first_id}, and again to \
                 execution={}",
                execution.id
            );
        }
        execution
    }
}
